# One machine loses 30% of its packets, both ways, and then mends. Leaders, clients and mirrors leave it.
fleet:
  rebalance: false
  topology: {zones: 3, racksPerZone: 1, machinesPerRack: 4, operators: 3}
  clusters:
    - {name: led, count: 4, layout: [z0, z1, z2]}
    - {name: mirrored, count: 4, layout: [z1, z1, z2]}
traffic: {writesPerSecond: 240, spyEvery: 500ms}
groups:
  - {name: led, generation: same}
  - {name: mirrored, generation: same}
faults:
  - {at: 5s, do: lose-packets, target: z0r0m1, percent: 30, for: 30s}
  - {at: 35s, do: whole}
