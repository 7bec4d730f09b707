# A leader's machine loses most of its CPU. Leaders, clients and mirrors should leave it.
fleet:
  rebalance: false
  topology: {zones: 3, racksPerZone: 1, machinesPerRack: 2, operators: 3}
  clusters:
    - {name: spread, members: 5, layout: [z0, z0, z1, z2, z2]}
    - {name: exposed, layout: [z1, z1, z2]}
traffic: {writesPerSecond: 80}
faults:
  - {at: 5s, do: starve, group: spread, members: leader, percent: 70, for: 20s}
