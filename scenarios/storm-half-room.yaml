# The storm, with room for only half the replacements: 29 more clusters fill z1 and z2 to 364 of their
# 480 places, which leaves 116 for the 233 members of z0. Every cluster must still become writable.
fleet:
  world: {preset: reference, opsPerSecond: 5, burst: 10}
  topology: {zones: 3, racksPerZone: 4, machinesPerRack: 4, operators: 3, volumesPerMachine: 15}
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
    - {name: awaya,  count: 14, members: 3, layout: [z1, z1, z2]}
    - {name: awayb,  count: 15, members: 3, layout: [z1, z2, z2]}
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
  - {name: awaya,  data: 1MB}
  - {name: awayb,  data: 1MB}
faults:
  - {at: 20s, do: kill, target: z0}
grace: 5m
linger: 60s
