# Pauses on local volumes, so each recovery rests on mirrors. The members wake with their clients
# still connected, and before the agents that would stop them.
fleet:
  rebalance: false
  world: {preset: reference, volumes: local}
  topology: {zones: 3, racksPerZone: 3, machinesPerRack: 1, operators: 3}
  clusters:
    - {name: leader, layout: [z0, z1, z2]}
    - {name: majority, layout: [z0, z0, z1]}
    - {name: whole, layout: [z0, z0, z0]}
    - {name: five, members: 5, layout: [z0, z0, z0, z1, z2]}
traffic: {writesPerSecond: 200, spyEvery: 200ms}
groups:
  - {name: leader, data: 1MB}
  - {name: majority, data: 1MB, generation: new}
  - {name: whole, data: 1MB, generation: new}
  - {name: five, data: 1MB, generation: new}
faults:
  - {at: 5s, do: signal, signal: STOP, group: leader, members: leader}
  - {at: 9s, do: signal, signal: CONT, group: leader, members: previous}
  - {at: 20s, do: pause, target: z0}
  - {at: 40s, do: signal, signal: CONT, target: z0, process: member}
  - {at: 48s, do: resume, target: z0}
