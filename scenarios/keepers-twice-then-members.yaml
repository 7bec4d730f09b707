# Every voter is mirrored. Most of the machines that keep those mirrors die, and then each cluster is cut
# to one running member.
fleet:
  world: {preset: reference}
  topology: {zones: 3, racksPerZone: 4, machinesPerRack: 2}
  mirror: all
  rebalance: false
  clusters:
    - {name: three, count: 8, layout: [z0r0, z1r0, z2r0]}
    - {name: five, count: 4, members: 5, layout: [z0r0, z0r0, z1r0, z1r0, z2r0]}
traffic: {writesPerSecond: 200}
groups:
  - {name: three, data: 1MB, generation: new}
  - {name: five, data: 1MB, generation: new}
faults:
  - {at: 5s, do: kill, target: z0r1}
  - {do: kill, target: z1r1}
  - {do: kill, target: z2r1}
  - {at: 10s, do: kill, target: z0r2}
  - {do: kill, target: z1r2}
  - {do: kill, target: z2r2}
  - {at: 13s, do: kill, target: z0r0}
  - {do: kill, target: z1r0}
