# One cluster of three with 8 GB of values. Two members' machines die, and one of their volumes is lost.
# It names the rack, because a large member takes so long to end that two kills would be seconds apart.
fleet:
  world: {preset: reference}
  topology: {zones: 3, racksPerZone: 1, machinesPerRack: 2, operators: 3}
  rebalance: false
  backups: {every: 24h}
  clusters:
    - {name: heavy, members: 3, layout: [z0r0m0, z0r0m1, z1], quota: 16GiB}
traffic: {writesPerSecond: 200}
groups:
  - {name: heavy, data: 8GB}
faults:
  - {at: 20s, do: kill, target: z0r0}
  - {at: 20s, do: kill, target: z0r0m1, volumes: lose}
grace: 10m
