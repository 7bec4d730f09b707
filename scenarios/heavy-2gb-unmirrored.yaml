# As heavy-2gb, with no mirrors: a volume must move before a cluster can recover.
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
  - {name: heavy, data: 2GB}
faults:
  - {at: 20s, do: kill, target: z0r0}
grace: 10m
