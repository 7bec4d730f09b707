# The storm, in which two of the 32 machines that are left lose 60% of their CPU during the repair. Six of the full
# fleet's 168 did so for up to 50 s, and were stopped for up to half a second at a time.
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
traffic: {writesPerSecond: 900}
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
  - {at: 60s, do: starve, target: z1r0m0, percent: 60, by: 500ms, for: 50s}
  - {at: 80s, do: starve, target: z2r1m1, percent: 60, by: 500ms, for: 50s}
grace: 5m
