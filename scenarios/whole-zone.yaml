# Some clusters have every member in the zone that burns. Those with the default mirrors are rebuilt from
# them and the archive, with nothing lost.
fleet:
  world: {preset: reference, volumes: zonal}
  topology: {zones: 3, racksPerZone: 3, machinesPerRack: 2}
  rebalance: false
  clusters:
    - {name: three, count: 3, layout: [z0, z0, z0]}
    - {name: five, members: 5, layout: [z0, z0, z0, z0, z0]}
    - {name: unmirrored, mirror: none, layout: [z0, z0, z0]}
traffic: {writesPerSecond: 200}
groups:
  - {name: three, data: 4MB, generation: new}
  - {name: five, data: 4MB, generation: new}
  - {name: unmirrored, outcome: blocked}
faults:
  - {at: 10s, do: whatif, target: z0, volumes: lose}
  - {do: kill, target: z0, volumes: lose}
