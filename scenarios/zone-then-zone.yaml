# Two zones of three die, one after the other, each with its operator. The volumes can move, so every log stays in reach.
fleet:
  world: {preset: reference, volumes: regional}
  topology: {zones: 3, racksPerZone: 2, machinesPerRack: 3, operators: 3}
  rebalance: false
  clusters:
    - {name: spread, count: 6, layout: [z0, z1, z2]}
    - {name: last, count: 6, layout: [z2, z2, z0]}
traffic: {writesPerSecond: 300}
groups:
  - {name: spread, data: 1MB}
  - {name: last, data: 1MB}
faults:
  - {at: 10s, do: kill, target: z0}
  - {at: 30s, do: whatif, target: z1}
  - {do: kill, target: z1}
