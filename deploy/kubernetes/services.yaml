# Bind this account to the role that may use the bucket.
apiVersion: v1
kind: ServiceAccount
metadata: { name: rootline }
automountServiceAccountToken: false
---
# For clients: any ready ingest or query node.
apiVersion: v1
kind: Service
metadata: { name: rootline }
spec:
  selector: { app: rootline, serves: clients }
  ports: [{ name: https, port: 7401 }]
---
# A name for each node, which other nodes must be able to call while it starts and drains.
apiVersion: v1
kind: Service
metadata: { name: rootline-nodes }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: rootline }
  ports: [{ name: https, port: 7401 }]
---
# One for each role, so that a node that is down holds up the evictions of its own role only.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: rootline-ingest-evictions }
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: { app: rootline, role: ingest }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: rootline-query-evictions }
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: { app: rootline, role: query }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: rootline-compact-evictions }
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: { app: rootline, role: compact }
