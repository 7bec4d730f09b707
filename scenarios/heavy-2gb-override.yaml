# One cluster of three with 2 GB of values. Two members' machines die with their volumes, and a person overrides at once.
# The fault waits for etcd to purge the log of the bulk load, which it does every 30 s.
fleet:
  world: {preset: reference}
  topology: {zones: 3, racksPerZone: 1, machinesPerRack: 2, operators: 3}
  rebalance: false
  backups: {every: 24h}
  clusters:
    - {name: heavy, members: 3, layout: [z0r0m0, z0r0m1, z1], quota: 4GiB}
traffic: {writesPerSecond: 200}
groups:
  - {name: heavy, data: 2GB, outcome: overridden}
faults:
  - {at: 40s, do: kill, target: z0r0, volumes: lose}
  - {do: override, group: heavy, confirmedStopped: true}
grace: 10m
