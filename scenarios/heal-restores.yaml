# Sixty clusters lose every volume, and are overridden from their backups at once. Meanwhile another
# loses a majority of its machines, and must recover without waiting for them.
fleet:
  world: {preset: reference, opsPerSecond: 5, burst: 10}
  topology: {zones: 3, racksPerZone: 3, machinesPerRack: 3}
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
  - {at: 30s, do: kill, group: cheap, volumes: lose} # their machines hold all of dear too
  - {do: blocked, group: cheap}
  - {do: blocked, group: dear}
  - {do: override, group: cheap, confirmedStopped: true}
  - {do: override, group: dear, confirmedStopped: true}
  - {after: 5s, do: kill, group: lossless, members: z0}
grace: 10m
