# Each cluster loses the zone of its third voter, while the ledger has no quorum. Nothing can release a
# mirror then, so the other two voters serve on only if their keeper is elsewhere.
fleet:
  topology: {zones: 3, racksPerZone: 2, machinesPerRack: 1}
  rebalance: false
  clusters:
    - {name: shop, count: 10, layout: [z0, z0, z1]}
traffic: {writesPerSecond: 200}
groups:
  - {name: shop, generation: same, outcome: degraded}
grace: 30s
faults:
  - {at: 5s, do: whatif, target: z1}
  - {do: kill, target: op0}
  - {do: kill, target: op2}
  - {do: kill, target: z1}
