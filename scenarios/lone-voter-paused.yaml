# A zone dies, and each cluster opens on one voter. That voter's process is then stopped for good.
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
  - {when: open, after: 300ms, group: lone, do: signal, signal: STOP, members: source}
