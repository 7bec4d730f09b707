# A zone dies, and each cluster opens on one voter. The ledger then loses its quorum, that voter's disk is
# lost, and so is one of the two machines that can keep its mirrors. The other has every write.
fleet:
  world: {preset: reference}
  topology: {zones: 3, racksPerZone: 2, machinesPerRack: 1}
  rebalance: false
  clusters:
    - {name: lone, count: 4, layout: [z0, z0, z1r0]}
traffic: {writesPerSecond: 200}
groups:
  - {name: lone, data: 1MB, generation: new, outcome: degraded}
faults:
  - {at: 10s, do: kill, target: z0}
  - {when: open, after: 500ms, group: lone, do: whatif, target: z1r0, volumes: lose}
  - {do: kill, target: op1}
  - {do: kill, target: op2}
  - {after: 1s, do: kill, target: z1r0, volumes: lose}
  - {do: kill, target: z2r0, volumes: lose}
  - {after: 2s, do: revive, target: op1}
  - {do: revive, target: op2}
