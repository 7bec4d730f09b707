# A zone dies with disks that can't move, and each cluster opens on one voter. That voter's machine and
# disk are then lost. The archive and the mirrors must bring it back.
fleet:
  world: {volumes: local}
  topology: {zones: 3, racksPerZone: 2, machinesPerRack: 2}
  rebalance: false
  clusters:
    - {name: lone, count: 3, layout: [z0, z0, z1r0]}
traffic: {writesPerSecond: 200}
groups:
  - {name: lone, data: 4MB, generation: new}
faults:
  - {at: 10s, do: kill, target: z0}
  - {when: open, after: 300ms, group: lone, do: whatif, target: z1r0, volumes: lose}
  - {do: kill, target: z1r0, volumes: lose}
