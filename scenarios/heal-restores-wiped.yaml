# As heal-restores, but the sixty keep their machines, and their volumes are emptied where they are.
fleet:
  world: {preset: reference, opsPerSecond: 5, burst: 10}
  topology: {zones: 3, racksPerZone: 2, machinesPerRack: 3}
  rebalance: false
  lease: 10s
  backups: {every: 15s, keep: 2}
  clusters:
    - {name: dear, count: 20, priority: 10, layout: [z0r0, z1r0, z2r0]}
    - {name: cheap, count: 40, layout: [z0r0, z1r0, z2r0]}
    - {name: lossless, priority: -1, layout: [z0r1m0, z0r1m1, z1r1m0]}
traffic: {writesPerSecond: 300}
groups:
  - {name: dear, data: 2MB, outcome: overridden}
  - {name: cheap, data: 2MB, outcome: overridden}
  - {name: lossless, data: 2MB}
faults:
  # A wipe holds the agents still. An operator would take them for dead, and move volumes from under it.
  - {at: 30s, do: signal, signal: STOP, process: operator, target: all}
  - {do: wipe, group: cheap}
  - {do: wipe, group: dear}
  - {do: signal, signal: CONT, process: operator, target: all}
  - {do: blocked, group: cheap}
  - {do: blocked, group: dear}
  - {do: override, group: cheap, confirmedStopped: true}
  - {do: override, group: dear, confirmedStopped: true}
  - {after: 5s, do: kill, group: lossless, members: z0}
grace: 10m
