# The image that you built from the release's Dockerfile. Required.
image: ""
imagePullSecrets: []

# A Secret with the keys cluster.secret and token.secret. Required.
secretName: ""
# The aud claim of this cluster's tokens, which no other cluster may share. Required.
tokenAudience: ""
# A Secret with tls.crt, tls.key and ca.crt. Required unless trustedNetwork is true.
tlsSecretName: ""
trustedNetwork: false

# Whether the installation creates a cluster. Set it to false if your tool applies the output of "helm template" repeatedly.
createCluster: true
# More options of "cluster init", such as from.
initOptions: {}

nodeCount: 3
replicationFactor: 3
port: 4437
# More options of "server", without their leading dashes, such as object-store.
options: {}
env: []
serviceAccountName: default
nodeSelector: {}
tolerations: []
resources:
  requests: { cpu: "2", memory: 8Gi }
  limits: { memory: 8Gi }
storage:
  size: 100Gi
  className: ""

resolver:
  # Temporal's frontend. Without it no resolver is deployed.
  temporalAddress: ""
  # A Secret whose key resolver.token has an admin grant on the prefix "".
  secretName: ""
  count: 2
  # More options of "resolver", such as namespace.
  options: {}
  env: []
  resources:
    requests: { cpu: 250m, memory: 2Gi }
    limits: { memory: 2Gi }
