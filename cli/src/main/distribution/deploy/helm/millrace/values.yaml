# The image that deploy/Containerfile builds. Required.
image: ""
# The directory of the coordinators' log, such as s3://bucket/millrace. Required.
stateUri: ""
# A Secret with the four files of `millrace keys generate`. Required.
keysSecret: ""

# Further settings of all nodes; docs/reference/settings.md lists them.
settings: {}

coordinator:
  replicas: 2
  # Settings that workers must not see, such as a catalog's.
  settings: {}
  # Give only the coordinators access to stateUri, by a service account or by variables.
  serviceAccountName: ""
  env: []
  envFrom: []
  resources:
    requests: {cpu: 2, memory: 6Gi}
    limits: {memory: 6Gi}
  nodeSelector: {}
  tolerations: []

# The defaults of each pool.
worker:
  # null leaves the number to an autoscaler.
  replicas: null
  slots: 4
  taskMemoryMib: 1024
  # For map output and spills. The pod requests it as ephemeral storage.
  diskGib: 50
  reclaimable: false
  # The time between SIGTERM and SIGKILL. The worker leaves up to 5 s earlier.
  noticeSeconds: 30
  # Restricts the pool to nodes of that zone, and keeps replicas of its map output in another.
  zone: ""
  serviceAccountName: ""
  env: []
  envFrom: []
  nodeSelector: {}
  tolerations: []

# One Deployment for each entry, which overrides keys of `worker`.
pools:
  spot:
    reclaimable: true
