# An override with the default lease of 60 s. The majority runs on while it waits, and an operator
# dies half way through, so that its clusters wait again.
fleet:
  rebalance: false
  mirror: none
  world: {preset: reference}
  topology: {zones: 4, racksPerZone: 1, machinesPerRack: 4, operators: 3}
  clusters:
    - {name: three, count: 4, layout: [z3, z3, z1]}
    - {name: five, count: 2, members: 5, layout: [z3, z3, z3, z1, z2]}
traffic: {writesPerSecond: 300, spyEvery: 500ms}
groups:
  - {name: three, data: 1MB, outcome: overridden}
  - {name: five, data: 1MB, outcome: overridden}
faults:
  - {at: 5s, do: pause, target: z3, volumes: unreachable}
  - {do: override}
  - {do: signal, signal: CONT, target: z3, process: member}
  - {after: 30s, do: kill, target: op0}
  - {do: whole}
  - {do: resume, target: z3}
