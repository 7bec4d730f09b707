# Each leader is stopped for 400 ms in every 500. That is too short for an election, so the operator must move the lead.
fleet:
  rebalance: false
  topology: {zones: 3, racksPerZone: 1, machinesPerRack: 2, operators: 3}
  clusters:
    - {name: three, count: 3}
    - {name: five, members: 5}
traffic: {writesPerSecond: 160, spyEvery: 500ms}
faults:
  - {at: 5s, do: stutter, members: leader, by: 400ms, for: 15s}
