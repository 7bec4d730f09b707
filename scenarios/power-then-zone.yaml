# All power is cut, and z0 never returns. So each cluster recovers from a volume whose member is not running.
# It is for scripts/real-storm-drill on one machine.
fleet:
  topology: {zones: 3, racksPerZone: 1, machinesPerRack: 2, operators: 3}
  rebalance: false
  clusters: [{name: lost3, count: 2, members: 3, layout: [z0, z0, z1]}]
traffic: {writesPerSecond: 15}
compactEvery: 5m
machineMemory: {percent: 20, least: 1GiB}
groups: [{name: lost3, data: 500MB, aged: true}]
faults:
  - {at: 20s, do: kill, target: all}
  - {at: 30s, do: revive, target: z1}
  - {at: 30s, do: revive, target: z2}
grace: 10m
