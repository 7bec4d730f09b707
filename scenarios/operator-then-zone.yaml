# An operator is down when another's zone dies. The third takes the ledger over, and recovers the clusters.
fleet:
  world: {preset: reference, volumes: zonal}
  topology: {zones: 3, racksPerZone: 2, machinesPerRack: 3, operators: 3}
  rebalance: false
  clusters:
    - {name: lost, count: 6, layout: [z0, z0, z1]}
    - {name: kept, count: 6, layout: [z0, z1, z2]}
traffic: {writesPerSecond: 300}
groups:
  - {name: lost, data: 1MB, generation: new}
  - {name: kept, data: 1MB}
faults:
  - {at: 5s, do: kill, target: op1}
  - {at: 15s, do: whatif, target: z0}
  - {do: kill, target: z0}
