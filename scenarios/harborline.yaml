# The full fleet: 4,000 clusters and 17,000 members on 1,008 machines, for many hosts. A zone and its
# operator die: 600 clusters lose quorum, and the rest a member or two. One cluster in twenty is larger.
fleet:
  world: {preset: reference}
  topology: {zones: 3, racksPerZone: 21, machinesPerRack: 16, operators: 3}
  rebalance: false
  clusters:
    - {name: lost3,    count: 214,  members: 3, layout: [z0, z0, z1]}
    - {name: lost3big, count: 11,   members: 3, layout: [z0, z0, z2]}
    - {name: lost5,    count: 356,  members: 5, layout: [z0, z0, z0, z1, z2]}
    - {name: lost5big, count: 19,   members: 5, layout: [z0, z0, z0, z1, z2]}
    - {name: kept3,    count: 1211, members: 3, layout: [z0, z1, z2]}
    - {name: kept3big, count: 64,   members: 3, layout: [z0, z1, z2]}
    - {name: kept5a,   count: 1619, members: 5, layout: [z0, z1, z1, z2, z2]}
    - {name: kept5b,   count: 200,  members: 5, layout: [z0, z0, z1, z1, z2]}
    - {name: kept5c,   count: 200,  members: 5, layout: [z0, z0, z1, z2, z2]}
    - {name: kept5big, count: 106,  members: 5, layout: [z0, z1, z1, z2, z2]}
traffic: {writesPerSecond: 30000}
groups:
  - {name: lost3,    data: 1MB}
  - {name: lost3big, data: 64MB}
  - {name: lost5,    data: 2MB}
  - {name: lost5big, data: 32MB}
  - {name: kept3,    data: 1MB}
  - {name: kept3big, data: 32MB}
  - {name: kept5a,   data: 1MB}
  - {name: kept5b,   data: 2MB}
  - {name: kept5c,   data: 2MB}
  - {name: kept5big, data: 16MB}
faults:
  - {at: 30s, do: kill, target: z0}
grace: 7m
linger: 20s
