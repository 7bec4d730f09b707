# Every voter is mirrored. All the machines that keep those mirrors die, so the mirrors move to the members' own
# machines. The keepers return, and then each cluster is cut to one running member. No volume can leave its
# machine, so the mirrors must have moved back.
fleet:
  world: {preset: reference, volumes: local}
  topology: {zones: 3, racksPerZone: 2, machinesPerRack: 2}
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
  - {at: 5s, do: kill, target: z1r1}
  - {at: 5s, do: kill, target: z2r1}
  - {at: 10s, do: revive, target: z0r1}
  - {at: 10s, do: revive, target: z1r1}
  - {at: 10s, do: revive, target: z2r1}
  - {at: 20s, do: kill, target: z0r0}
  - {do: kill, target: z1r0}
