# A machine dies with its disks, and one other can take its members. Its copies share a disk with small clusters' writes.
# It is for scripts/capped-disk, whose one slow disk then stands for that machine's.
fleet:
  world: {preset: instant}
  topology: {zones: 4, racksPerZone: 1, machinesPerRack: 1, operators: 3}
  rebalance: false
  clusters:
    - {name: small, count: 4, layout: [z0, z1, z2]}
    - {name: large, count: 2, layout: [z3, z1, z2]}
traffic: {writesPerSecond: 200}
agentFlags: [--archive-every=0]
groups:
  - {name: large, data: 750MB}
faults:
  - {at: 20s, do: kill, target: z3, volumes: lose}
steady: 3s
grace: 3m
