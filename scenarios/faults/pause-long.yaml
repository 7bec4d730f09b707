# Pauses of 30 to 120 s, on both sides of the lease and of the wait before a member is replaced.
# z3 has no operator, and its volumes can't be taken.
fleet:
  rebalance: false
  mirror: none
  world: {preset: reference}
  topology: {zones: 4, racksPerZone: 1, machinesPerRack: 4, operators: 3}
  clusters:
    - {name: leader, count: 2, layout: [z1, z1, z2]}
    - {name: majority, count: 2, layout: [z1, z2, z2]}
    - {name: machines, count: 2, layout: [z0, z0, z1]}
    - {name: five, members: 5, layout: [z0, z0, z0, z1, z2]}
    - {name: stranded, count: 2, layout: [z3, z3, z2]}
traffic: {writesPerSecond: 300, spyEvery: 500ms}
groups:
  - {name: leader, data: 1MB, generation: same}
  - {name: machines, data: 1MB, generation: new}
  - {name: five, data: 1MB, generation: new}
faults:
  - {at: 5s, do: signal, signal: STOP, group: leader, members: leader}
  - {do: signal, signal: STOP, group: majority, members: majority}
  - {do: pause, target: z0}
  - {do: pause, target: z3, volumes: unreachable}
  - {do: blocked, group: stranded}
  - {at: 35s, do: signal, signal: CONT, group: leader, members: previous}
  - {at: 65s, do: signal, signal: CONT, group: majority, members: previous}
  # The members wake before the agents that will kill them.
  - {at: 115s, do: signal, signal: CONT, target: z0, process: member}
  - {at: 125s, do: resume, target: z0}
  - {do: resume, target: z3}
