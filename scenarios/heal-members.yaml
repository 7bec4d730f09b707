# One sick member in each cluster, and a second failure in the middle of a replacement. No cluster
# may change generation, and the altered value must be gone when the data is read back.
fleet:
  world: {preset: reference}
  rebalance: false
  clusters:
    - {name: stalled}
    - {name: lost}
    - {name: diverged}
    - {name: twice, members: 5}
traffic: {writesPerSecond: 400}
groups:
  - {name: stalled, data: 8MB}
  - {name: lost, data: 64MB}
  - {name: diverged, data: 8MB}
  - {name: twice, data: 64MB, generation: same}
faults:
  - {at: 10s, do: signal, signal: STOP, group: stalled, members: leader}
  - {do: wipe, group: lost, members: followers, count: 1}
  - {do: corrupt, damage: wrong-value, group: diverged, members: leader}
  - {do: wipe, group: twice, members: followers, count: 1}
  - {when: replacing, after: 3s, do: wipe, group: twice, members: leader}
linger: 30s
