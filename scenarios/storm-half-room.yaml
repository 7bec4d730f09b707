# The storm, with room for only half the replacements: z1 and z2 hold 322 members and have 416 places,
# which leaves 94 for the 188 members of z0. Every cluster must still become writable.
fleet:
  world: {preset: reference, opsPerSecond: 5, burst: 10}
  topology: {zones: 3, racksPerZone: 4, machinesPerRack: 4, operators: 3, volumesPerMachine: 13}
  rebalance: false
  clusters:
    - {name: lost3a, count: 15, members: 3, layout: [z0, z0, z1]}
    - {name: lost3b, count: 8,  members: 3, layout: [z0, z0, z2]}
    - {name: lost5a, count: 30, members: 5, layout: [z0, z0, z0, z1, z2]}
    - {name: lost5b, count: 7,  members: 5, layout: [z0, z0, z0, z1, z2]}
    - {name: kept3,  count: 22, members: 3, layout: [z0, z1, z2]}
    - {name: kept5a, count: 9,  members: 5, layout: [z0, z1, z1, z2, z2]}
    - {name: kept5b, count: 14, members: 5, layout: [z1, z1, z1, z2, z2]}
    - {name: kept5c, count: 15, members: 5, layout: [z1, z1, z2, z2, z2]}
traffic: {writesPerSecond: 900}
groups:
  - {name: lost3a, data: 1MB, outcome: degraded}
  - {name: lost3b, data: 16MB, outcome: degraded}
  - {name: lost5a, data: 2MB, outcome: degraded}
  - {name: lost5b, data: 8MB, outcome: degraded}
  - {name: kept3,  data: 1MB, outcome: degraded}
  - {name: kept5a, data: 1MB, outcome: degraded}
  - {name: kept5b, data: 4MB, outcome: degraded}
  - {name: kept5c, data: 4MB, outcome: degraded}
faults:
  - {at: 20s, do: kill, target: z0}
grace: 5m
linger: 60s
