# One cluster of three with 2 GB of values and no mirror. Two members' machines die with their volumes, and a person overrides at once.
fleet:
  world: {preset: reference}
  topology: {zones: 3, racksPerZone: 1, machinesPerRack: 2, operators: 3}
  rebalance: false
  mirror: none
  backups: {every: 24h}
  clusters:
    - {name: heavy, members: 3, layout: [z0r0m0, z0r0m1, z1], quota: 4GiB}
traffic: {writesPerSecond: 200}
groups:
  - {name: heavy, data: 2GB, outcome: overridden}
faults:
  - {at: 20s, do: kill, target: z0r0, volumes: lose}
  - {do: override, group: heavy, confirmedStopped: true}
grace: 10m
