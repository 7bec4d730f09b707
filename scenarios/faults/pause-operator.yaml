# An operator sleeps for 120 s from the middle of its recoveries, and wakes with what it knew then.
fleet:
  rebalance: false
  world: {preset: reference}
  topology: {zones: 4, racksPerZone: 1, machinesPerRack: 4, operators: 3}
  clusters:
    - {name: three, count: 6, layout: [z3, z3, z1]}
    - {name: five, count: 3, members: 5, layout: [z3, z3, z3, z1, z2]}
traffic: {writesPerSecond: 300, spyEvery: 500ms}
groups:
  - {name: three, generation: new}
  - {name: five, generation: new}
faults:
  - {at: 5s, do: pause, target: z3}
  - {when: decided, do: pause, target: op0}
  - {after: 120s, do: resume, target: all}
