# storm-real's fleet loses all power for 10 s. Every machine and operator loses its unsynced writes, and starts again
# with an empty page cache. docs/internals/many-hosts.md has the steps.
fleet:
  topology: {zones: 3, racksPerZone: 5, machinesPerRack: 8, operators: 3}
  rebalance: false
  clusters:
    - {name: large3,  count: 3,  members: 3, layout: [z0r0, z0r1, z2r0]}
    - {name: large5a, count: 2,  members: 5, layout: [z0r0, z0r0, z0r1, z1r0, z2r1]}
    - {name: large5b, count: 1,  members: 5, layout: [z0r0, z0r1, z0r1, z1r1, z2r2]}
    - {name: lost3a,  count: 7,  members: 3, layout: [z0r2, z0r3, z1]}
    - {name: lost3b,  count: 7,  members: 3, layout: [z0r3, z0r4, z1]}
    - {name: lost3c,  count: 6,  members: 3, layout: [z0r4, z0r2, z2]}
    - {name: lost5a,  count: 11, members: 5, layout: [z0r2, z0r3, z0r4, z1, z2]}
    - {name: lost5b,  count: 11, members: 5, layout: [z0r3, z0r4, z0r2, z1, z2]}
    - {name: lost5c,  count: 12, members: 5, layout: [z0r4, z0r2, z0r3, z1, z2]}
    - {name: kept3,   count: 22, members: 3, layout: [z0, z1, z2]}
    - {name: kept5a,  count: 22, members: 5, layout: [z0, z1, z1, z2, z2]}
    - {name: kept5b,  count: 8,  members: 5, layout: [z0, z0, z1, z1, z2]}
    - {name: kept5c,  count: 8,  members: 5, layout: [z0, z0, z1, z2, z2]}
traffic: {writesPerSecond: 900}
compactEvery: 5m
machineMemory: {percent: 20, least: 4GiB}
groups:
  - {name: large3,  data: 8GB, aged: true}
  - {name: large5a, data: 8GB, aged: true}
  - {name: large5b, data: 8GB, aged: true}
  - {name: lost3a,  data: 2GB, aged: true}
  - {name: lost3b,  data: 2GB, aged: true}
  - {name: lost3c,  data: 2GB, aged: true}
  - {name: lost5a,  data: 2GB, aged: true}
  - {name: lost5b,  data: 2GB, aged: true}
  - {name: lost5c,  data: 2GB, aged: true}
  - {name: kept3,   data: 1MB}
  - {name: kept5a,  data: 1MB}
  - {name: kept5b,  data: 4MB}
  - {name: kept5c,  data: 4MB}
faults:
  - {at: 20s, do: kill, target: all}
  - {at: 30s, do: revive, target: all}
grace: 40m
linger: 20s
