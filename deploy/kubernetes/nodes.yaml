# Nodes keep nothing on disk. They are StatefulSets so that each has a name that a certificate can cover.
apiVersion: v1
kind: List
items:
  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: { name: rootline-ingest }
    spec:
      replicas: 3
      serviceName: rootline-nodes
      podManagementPolicy: Parallel
      selector:
        matchLabels: { app: rootline, role: ingest }
      template:
        metadata:
          labels: { app: rootline, role: ingest, serves: clients }
        spec: &pod
          serviceAccountName: rootline
          enableServiceLinks: false
          # The drain takes 8 to 10 s, and the last replies up to 8 s more.
          terminationGracePeriodSeconds: 30
          securityContext:
            runAsNonRoot: true
            fsGroup: 65532
            seccompProfile: { type: RuntimeDefault }
          topologySpreadConstraints:
            - topologyKey: kubernetes.io/hostname
              maxSkew: 1
              whenUnsatisfiable: ScheduleAnyway
              labelSelector:
                matchLabels: { app: rootline }
              matchLabelKeys: [role]
          containers:
            - name: rootline
              image: rootline
              args:
                - serve
                - --listen=0.0.0.0:7401
                - --advertise=https://$(POD).rootline-nodes.$(NAMESPACE).svc:7401
                - --drain=8
                - --log-format=json
                - --read-token-file=/etc/rootline/tokens/read
                - --append-token-file=/etc/rootline/tokens/append
                - --admin-token-file=/etc/rootline/tokens/admin
                - --cluster-token-file=/etc/rootline/tokens/cluster
                - --tls-cert=/etc/rootline/tls/tls.crt
                - --tls-key=/etc/rootline/tls/tls.key
                - --tls-ca=/etc/rootline/tls/ca.crt
              envFrom:
                - configMapRef: { name: rootline }
              env:
                - name: ROOTLINE_ROLE
                  valueFrom: { fieldRef: { fieldPath: "metadata.labels['role']" } }
                - name: POD
                  valueFrom: { fieldRef: { fieldPath: metadata.name } }
                - name: NAMESPACE
                  valueFrom: { fieldRef: { fieldPath: metadata.namespace } }
              ports: [{ name: https, containerPort: 7401 }]
              readinessProbe:
                httpGet: { scheme: HTTPS, port: https, path: /healthz }
                periodSeconds: 2
                timeoutSeconds: 2
                failureThreshold: 2
              # Not /healthz: restarting every node would not mend a failing store.
              livenessProbe:
                tcpSocket: { port: https }
              # The node takes four fifths of the memory limit as its --memory.
              resources:
                requests: { cpu: "4", memory: 10Gi }
                limits: { cpu: "4", memory: 10Gi }
              securityContext:
                allowPrivilegeEscalation: false
                readOnlyRootFilesystem: true
                capabilities: { drop: [ALL] }
              # Whole folders, since Kubernetes does not update a file that is mounted by subPath.
              volumeMounts:
                - { name: tokens, mountPath: /etc/rootline/tokens, readOnly: true }
                - { name: tls, mountPath: /etc/rootline/tls, readOnly: true }
          volumes:
            - name: tokens
              secret: { secretName: rootline-tokens, defaultMode: 0440 }
            - name: tls
              secret: { secretName: rootline-tls, defaultMode: 0440 }

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: { name: rootline-query }
    spec:
      replicas: 3
      serviceName: rootline-nodes
      podManagementPolicy: Parallel
      selector:
        matchLabels: { app: rootline, role: query }
      template:
        metadata:
          labels: { app: rootline, role: query, serves: clients }
        spec: *pod

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: { name: rootline-compact }
    spec:
      replicas: 3
      serviceName: rootline-nodes
      podManagementPolicy: Parallel
      selector:
        matchLabels: { app: rootline, role: compact }
      template:
        metadata:
          labels: { app: rootline, role: compact }
        spec: *pod
