# All power is cut, with 17 members on each disk. It is for scripts/real-storm-drill on one machine.
fleet:
  topology: {zones: 3, racksPerZone: 1, machinesPerRack: 1, operators: 3}
  rebalance: false
  clusters: [{name: dense, count: 17, members: 3, layout: [z0, z1, z2]}]
traffic: {writesPerSecond: 130}
compactEvery: 5m
machineMemory: {percent: 20, least: 4GiB}
groups: [{name: dense, data: 100MB, aged: true}]
faults:
  - {at: 20s, do: kill, target: all}
  - {at: 30s, do: revive, target: all}
grace: 10m
