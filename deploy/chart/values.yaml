# As scripts/image builds it.
image: localhost/requorum:dev
imagePullPolicy: IfNotPresent
imagePullSecrets: []

# Set it to "0.2" to finish an upgrade from 0.1, as `requorum upgrade finish` does. The fleet's version is then raised as
# soon as every part runs that release, and there is no way back. A new fleet begins at the newest version, and needs none.
fleetVersion: ""

authority:
  # A Secret whose tls.crt and tls.key are your company's intermediate for this fleet, as cert-manager writes one.
  # A new key in it begins a rotation. With none, the fleet makes a key of its own.
  secret: ""
  # With no such Secret, raise this by one to begin a rotation to a new key of the fleet's own.
  rotations: 0

# For every pod. With none, the chart makes a class of its own, of 1000000.
priorityClassName: ""

# Values of topology.kubernetes.io/zone. Each gets machines.
zones: []
# Each of these gets an operator: 3 or 5, and by default the zones. They can't change later.
operatorZones: []

# run, if the nodes' clocks go on through a pause. A paused VM's may-stop.
clocks: may-stop

# With true the fleet also serves each namespace with the label requorum.dev/fleet=THIS_NAMESPACE. For that,
# the controller may read and write the Secrets and Services of every namespace.
tenantNamespaces: false

# It is made if the Prometheus operator's resources are installed. Set `enabled` to decide that yourself.
serviceMonitor:
  # Whichever your Prometheus selects by.
  labels: {}
  interval: 15s

backups:
  # s3://BUCKET?region=..., or a claim that every node can mount.
  url: ""
  claim: ""
  # A Secret with the store's AWS_ variables.
  secret: ""
  # A Secret whose backup.key is an age key, to encrypt the backups with. Only the operators mount it.
  keySecret: ""

# A machine is a pod with one disk, which runs many members.
machines:
  perZone: 2
  capacity: 39
  storage: 400Gi
  storageClass: ""
  # For `requorum agent`, such as --archive-every=5s.
  flags: []
  # Machines and operators both use the backup store, so give both its cloud role.
  serviceAccountAnnotations: {}
  # These are added to the chart's own.
  nodeSelector: {}
  affinity: {}
  tolerations: []
  podLabels: {}
  podAnnotations: {}
  resources:
    requests: {cpu: "4", memory: 16Gi}
    limits: {memory: 16Gi}

# Further machines, which run only the clusters that name their pool. Each pool takes any of the values of machines above,
# except serviceAccountAnnotations, and has those for the ones that it leaves out. For example:
#   gold: {perZone: 1, nodeSelector: {tier: gold}}
pools: {}

operators:
  storage: 20Gi
  storageClass: ""
  # For `requorum operator`.
  flags: []
  serviceAccountAnnotations: {}
  nodeSelector: {}
  affinity: {}
  tolerations: []
  podLabels: {}
  podAnnotations: {}
  resources:
    requests: {cpu: "1", memory: 2Gi}
    limits: {memory: 2Gi}

# One runs on every node, for the clients there.
gateway:
  # How long a new one runs before the old one is told to stop.
  minReadySeconds: 2
  # A fleet that was installed before release 0.1 may give each cluster's Service an IP address. This turns them into names, so that gateways are replaced faster.
  # Set it once no client uses those addresses.
  releaseClusterIPs: false
  nodeSelector: {}
  affinity: {}
  podLabels: {}
  podAnnotations: {}
  resources:
    requests: {cpu: 100m, memory: 128Mi}
    limits: {memory: 1Gi}

controller:
  serviceAccountAnnotations: {}
  nodeSelector: {}
  affinity: {}
  tolerations: []
  podLabels: {}
  podAnnotations: {}
  resources:
    requests: {cpu: 100m, memory: 128Mi}
    limits: {memory: 1Gi}
