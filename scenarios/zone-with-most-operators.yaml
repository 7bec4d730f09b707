# A site has two zones and the backup store. The zone with two of the three operators dies, and the third takes the ledger over.
fleet:
  world: {preset: reference, volumes: zonal}
  topology: {zones: 2, racksPerZone: 2, machinesPerRack: 4, operators: 3}
  rebalance: false
  clusters:
    - {name: lost, count: 6, layout: [z0, z0, z1]}
    - {name: kept, count: 6, layout: [z0, z1, z1]}
traffic: {writesPerSecond: 300}
groups:
  - {name: lost, data: 1MB, generation: new}
  - {name: kept, data: 1MB}
faults:
  - {at: 10s, do: whatif, target: z0}
  - {do: kill, target: z0}
