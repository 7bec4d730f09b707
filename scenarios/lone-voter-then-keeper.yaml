# A zone burns, and each cluster opens on one voter. At once that voter's disk is lost, and every operator
# dies. Then one of the keepers burns too. Another must have every write that the archive lacks.
fleet:
  world: {preset: reference, volumes: local}
  topology: {zones: 3, racksPerZone: 3, machinesPerRack: 1}
  rebalance: false
  clusters:
    - {name: lone, count: 9, layout: [z0, z0, z1r0]}
traffic: {writesPerSecond: 200}
groups:
  - {name: lone, data: 1MB, generation: new}
faults:
  - {at: 10s, do: kill, target: z0, volumes: lose}
  - {when: open, group: lone, do: signal, signal: STOP, members: source}
  - {do: kill, target: op1}
  - {do: kill, target: op2}
  - {do: kill, target: z1r0, volumes: lose}
  - {after: 2s, do: kill, target: z2r0, volumes: lose}
  - {do: revive, target: op1}
  - {do: revive, target: op2}
