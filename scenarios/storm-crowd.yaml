# The storm, with a crowd of 8,400 clients on its 48 busiest clusters. Each client has a connection, a watch and a lease.
# That is two fifths of the customer's crowd, since the one gateway needs two file descriptors for each client, and
# must fit a limit of 20,000. With more, give ten clusters 1,000 clients each, and all the rest 100.
fleet:
  world: {preset: reference, opsPerSecond: 5, burst: 10}
  topology: {zones: 3, racksPerZone: 4, machinesPerRack: 4, operators: 3}
  rebalance: false
  clusters:
    - {name: lost3a, count: 15, members: 3, layout: [z0, z0, z1]}
    - {name: lost3b, count: 8,  members: 3, layout: [z0, z0, z2]}
    - {name: lost5a, count: 30, members: 5, layout: [z0, z0, z0, z1, z2]}
    - {name: lost5b, count: 7,  members: 5, layout: [z0, z0, z0, z1, z2]}
    - {name: kept3,  count: 22, members: 3, layout: [z0, z1, z2]}
    - {name: kept5a, count: 22, members: 5, layout: [z0, z1, z1, z2, z2]}
    - {name: kept5b, count: 8,  members: 5, layout: [z0, z0, z1, z1, z2]}
    - {name: kept5c, count: 8,  members: 5, layout: [z0, z0, z1, z2, z2]}
traffic:
  writesPerSecond: 900
  crowds:
    - {clusters: 4, clients: 1000}
    - {clusters: 44, clients: 100}
groups:
  - {name: lost3a, data: 1MB}
  - {name: lost3b, data: 16MB}
  - {name: lost5a, data: 2MB}
  - {name: lost5b, data: 8MB}
  - {name: kept3,  data: 1MB}
  - {name: kept5a, data: 1MB}
  - {name: kept5b, data: 4MB}
  - {name: kept5c, data: 4MB}
faults:
  - {at: 20s, do: kill, target: z0}
grace: 5m
