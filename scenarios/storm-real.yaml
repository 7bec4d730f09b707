# The storm at real sizes, for separate hosts whose disks are capped at 125 MB/s. Of the 60 clusters that
# lose quorum, six hold 8 GB and the rest 2 GB.
fleet:
  world: {preset: reference, opsPerSecond: 5, burst: 10}
  topology: {zones: 3, racksPerZone: 4, machinesPerRack: 4, operators: 3}
  rebalance: false
  backups: {every: 24h}
  clusters:
    - {name: lost3a, count: 15, members: 3, layout: [z0, z0, z1]}
    - {name: lost3b, count: 5,  members: 3, layout: [z0, z0, z2]}
    - {name: large3, count: 3,  members: 3, layout: [z0, z0, z2]}
    - {name: lost5a, count: 30, members: 5, layout: [z0, z0, z0, z1, z2]}
    - {name: lost5b, count: 4,  members: 5, layout: [z0, z0, z0, z1, z2]}
    - {name: large5, count: 3,  members: 5, layout: [z0, z0, z0, z1, z2]}
    - {name: kept3,  count: 22, members: 3, layout: [z0, z1, z2]}
    - {name: kept5a, count: 22, members: 5, layout: [z0, z1, z1, z2, z2]}
    - {name: kept5b, count: 8,  members: 5, layout: [z0, z0, z1, z1, z2]}
    - {name: kept5c, count: 8,  members: 5, layout: [z0, z0, z1, z2, z2]}
traffic: {writesPerSecond: 900}
groups:
  - {name: lost3a, data: 2GB}
  - {name: lost3b, data: 2GB}
  - {name: lost5a, data: 2GB}
  - {name: lost5b, data: 2GB}
  - {name: large3, data: 8GB}
  - {name: large5, data: 8GB}
  - {name: kept3,  data: 1MB}
  - {name: kept5a, data: 1MB}
  - {name: kept5b, data: 4MB}
  - {name: kept5c, data: 4MB}
faults:
  - {at: 20s, do: kill, target: z0}
grace: 40m
