# Your build of kubernetes/Dockerfile, with its tag.
image: ""
imagePullSecrets: []

# Values of the nodes' label topology.kubernetes.io/zone. Each gets a Deployment of servers.
zones: []

# A Secret whose keys become variables of every process: TAILBLAME_SECRET, and any that `fleet` names.
secret: tailblame

# A Secret whose keys become files in /run/secrets/tailblame, such as certificates and passwords.
files: ""

# The fleet file. The chart adds its name, secret, controllers and relays.
fleet:
  cache: 2GB
  backends: []

servers:
  # In each zone.
  minReplicas: 2
  maxReplicas: 20
  # Two zones can then take the load of a third.
  targetCpuPercent: 50
  # Leave 1.5Gi beyond the cache.
  resources:
    requests: {cpu: 2}
    limits: {memory: 4Gi}
  # With fleet.disk, each server claims a volume, and a zone's servers are a StatefulSet.
  disk:
    # A tenth more than fleet.disk, such as 141Gi for 128GB.
    size: ""
    # A class of local SSDs. Default: the cluster's.
    storageClassName: ""
  # The address at which every app dials the Service, such as cache:6380. Redis and HTTP/2 clients
  # are sent back there now and then, so that new servers get their share.
  balancer: ""
  # Your app's containers. With any, the server is their sidecar, at 127.0.0.1:6380.
  app: []
  volumes: []
  podLabels: {}

controllers:
  replicas: 2
  resources:
    requests: {cpu: 500m}
    limits: {memory: 2Gi}

# With 0 replicas, servers read the feeds themselves.
relays:
  replicas: 2
  resources:
    requests: {cpu: 500m}
    limits: {memory: 2Gi}

# Needs the Prometheus operator.
podMonitor: false
