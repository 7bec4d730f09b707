# Every report arrives two minutes late, through two recoveries, and the last ones long after them.
fleet:
  rebalance: false
  clusters:
    - {name: lost, count: 4, layout: [z0, z0, z1]}
    - {name: kept, count: 2, layout: [z0, z1, z2]}
traffic: {writesPerSecond: 100, spyEvery: 250ms}
groups: [{name: lost, generation: new}]
steady: 2s
faults:
  - {at: 3s, do: delay-status, target: all, by: 120s, for: 150s}
  - {at: 10s, do: kill, target: z0}
  - {do: whole}
  - {do: revive, target: z0}
  - {at: 125s, do: kill, target: z1}
  - {at: 275s, do: whole}
