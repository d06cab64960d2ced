# Set the image, the bucket and its credentials here. docs/operating/deploying.md says which two secrets to create.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: rootline
resources: [nodes.yaml, services.yaml]

# AKS gives its workload identity only to pods with this label. Other clusters ignore it.
labels:
  - pairs: { azure.workload.identity/use: "true" }
    includeTemplates: true

images:
  - name: rootline
    newName: registry.example.com/rootline
    newTag: 0.10.0

configMapGenerator:
  - name: rootline
    literals:
      - ROOTLINE_STORE=s3://my-bucket/rootline
      - ROOTLINE_CREDENTIALS=web-identity
      - AWS_REGION=eu-west-1
