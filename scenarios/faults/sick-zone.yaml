# A zone loses 30% of its packets, both ways, and then mends. Leaders, clients and mirrors leave it, and a majority
# inside it is recovered hot. The cluster that has nothing outside must first copy a member out.
fleet:
  rebalance: false
  topology: {zones: 3, racksPerZone: 2, machinesPerRack: 2, operators: 3}
  clusters:
    - {name: led, count: 2, layout: [z0, z1, z2]}
    - {name: followed, layout: [z1, z2, z0]}
    - {name: most, layout: [z0, z0, z1]}
    - {name: five, members: 5, layout: [z0, z0, z0, z1, z2]}
    - {name: mirrored, layout: [z1, z1, z2]}
    - {name: wholly, layout: [z0, z0, z0]}
traffic: {writesPerSecond: 280, spyEvery: 500ms}
groups:
  - {name: led, data: 1MB, generation: same}
  - {name: most, data: 1MB, generation: new}
  - {name: five, data: 1MB, generation: new}
  - {name: mirrored, data: 1MB, generation: same}
  - {name: wholly, generation: any}
faults:
  - {do: whatif, target: z0}
  - {at: 5s, do: lose-packets, target: z0, percent: 30, for: 25s}
  - {at: 30s, do: whole}
