# 480 clusters and 2,040 members on one host, in the proportions of the full fleet. A zone and its operator die,
# and 72 clusters lose quorum. It needs 50 GB of memory and 25,000 threads, and it overloads a host of 32 cores.
fleet:
  world: {preset: reference}
  topology: {zones: 3, racksPerZone: 4, machinesPerRack: 10, operators: 3}
  rebalance: false
  clusters:
    - {name: lost3,  count: 28,  members: 3, layout: [z0, z0, z1]}
    - {name: lost5,  count: 44,  members: 5, layout: [z0, z0, z0, z1, z2]}
    - {name: kept3,  count: 152, members: 3, layout: [z0, z1, z2]}
    - {name: kept5a, count: 208, members: 5, layout: [z0, z1, z1, z2, z2]}
    - {name: kept5b, count: 24,  members: 5, layout: [z0, z0, z1, z1, z2]}
    - {name: kept5c, count: 24,  members: 5, layout: [z0, z0, z1, z2, z2]}
traffic: {writesPerSecond: 3600}
groups:
  - {name: lost3,  data: 1MB}
  - {name: lost5,  data: 2MB}
  - {name: kept3,  data: 1MB}
  - {name: kept5a, data: 1MB}
  - {name: kept5b, data: 2MB}
  - {name: kept5c, data: 2MB}
faults:
  - {at: 20s, do: kill, target: z0}
grace: 5m
