# As zone-returns, with volumes that move out of the zone and back. Nothing is copied for its return.
fleet:
  world: {preset: reference, volumes: regional}
  topology: {zones: 3, racksPerZone: 2, machinesPerRack: 2, operators: 3}
  rebalance: false
  clusters:
    - {name: busy, layout: [z0, z1, z2]}
    - {name: lost, count: 2, layout: [z0, z0, z1]}
    - {name: kept3, count: 3, layout: [z0, z1, z2]}
    - {name: kept5, count: 2, members: 5, layout: [z0, z0, z1, z1, z2]}
traffic: {writesPerSecond: 500}
groups:
  - {name: busy, data: 128MB, generation: same}
  - {name: lost, data: 32MB, generation: new}
  - {name: kept3, data: 32MB, generation: same}
  - {name: kept5, data: 32MB, generation: same}
faults:
  - {at: 10s, do: kill, target: z0}
  - {after: 10s, do: whole}
  - {at: 90s, do: revive, target: z0}
  - {do: rebalance}
grace: 4m
