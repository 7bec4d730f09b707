# A tenth of storm-real's clusters, each with a tenth of its data, for scripts/real-storm-drill on one machine.
# It needs 40 GB of disk.
fleet:
  topology: {zones: 3, racksPerZone: 2, machinesPerRack: 2, operators: 3}
  rebalance: false
  clusters:
    - {name: lost3,  count: 2, members: 3, layout: [z0, z0, z1]}
    - {name: lost5,  count: 3, members: 5, layout: [z0, z0, z0, z1, z2]}
    - {name: large3, count: 1, members: 3, layout: [z0, z0, z2]}
    - {name: kept3,  count: 2, members: 3, layout: [z0, z1, z2]}
    - {name: kept5,  count: 4, members: 5, layout: [z0, z1, z1, z2, z2]}
traffic: {writesPerSecond: 90}
compactEvery: 5m
machineMemory: {percent: 20, least: 1GiB}
groups:
  - {name: lost3,  data: 200MB, aged: true}
  - {name: lost5,  data: 200MB, aged: true}
  - {name: large3, data: 800MB, aged: true}
  - {name: kept3,  data: 1MB}
  - {name: kept5,  data: 1MB}
faults:
  - {at: 20s, do: kill, target: z0, volumes: lose}
grace: 10m
