# A tenth of the storm, for a small or busy host: 12 clusters and 52 members, of which 6 clusters lose
# quorum. The scheduler is ten times slower, so its queues take as long.
fleet:
  world: {preset: reference, opsPerSecond: 0.5, burst: 1}
  topology: {zones: 3, racksPerZone: 2, machinesPerRack: 2, operators: 3}
  rebalance: false
  clusters:
    - {name: lost3, count: 2, members: 3, layout: [z0, z0, z1]}
    - {name: lost5, count: 4, members: 5, layout: [z0, z0, z0, z1, z2]}
    - {name: kept3, count: 2, members: 3, layout: [z0, z1, z2]}
    - {name: kept5, count: 4, members: 5, layout: [z0, z1, z1, z2, z2]}
traffic: {writesPerSecond: 90}
groups:
  - {name: lost3, data: 16MB}
  - {name: lost5, data: 2MB}
  - {name: kept3, data: 1MB}
  - {name: kept5, data: 1MB}
faults:
  - {at: 10s, do: kill, target: z0}
grace: 5m
