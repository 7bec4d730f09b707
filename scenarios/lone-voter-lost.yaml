# A zone dies, and each cluster opens on one voter and its mirror. That voter's machine and volume are then
# lost at once. An old volume and the mirror must bring it back, with nothing lost and no override.
fleet:
  world: {preset: reference}
  topology: {zones: 3, racksPerZone: 2, machinesPerRack: 2}
  rebalance: false
  clusters:
    - {name: lone, count: 3, layout: [z0, z0, z1r0]}
traffic: {writesPerSecond: 200}
groups:
  - {name: lone, data: 4MB, generation: new}
faults:
  - {at: 10s, do: kill, target: z0}
  - {when: open, after: 100ms, group: lone, do: kill, target: z1r0, volumes: lose}
