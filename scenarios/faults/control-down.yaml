# Every operator is down for two and a half of the default leases, and a zone dies meanwhile.
# The wardens keep the degraded clusters serving.
fleet:
  rebalance: false
  clusters:
    - {name: whole, count: 2, layout: [z1, z1, z2]}
    - {name: degraded, count: 2, layout: [z0, z1, z2]}
    - {name: lost, count: 2, layout: [z0, z0, z1]}
traffic: {writesPerSecond: 100, spyEvery: 250ms}
groups: [{name: lost, generation: new}]
steady: 2s
faults:
  - {at: 3s, do: kill, target: op0}
  - {do: kill, target: op1}
  - {do: kill, target: op2}
  - {do: kill, target: z0}
  - {at: 153s, do: revive, target: op1}
  - {do: revive, target: op2}
