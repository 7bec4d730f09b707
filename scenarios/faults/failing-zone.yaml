# The racks of a zone die one after another, as when its cooling fails, and then its operator does.
fleet:
  rebalance: false
  world: {preset: reference, volumes: zonal}
  topology: {zones: 3, racksPerZone: 4, machinesPerRack: 1, operators: 3}
  clusters:
    - {name: spread, count: 2, layout: [z0r0, z1, z2]}
    - {name: most, count: 2, layout: [z0r0, z0r1, z1]}
    - {name: last, layout: [z0r3, z1, z2]}
    - {name: five, members: 5, layout: [z0r0, z0r1, z0r2, z1, z2]}
    - {name: wholly, layout: [z0r0, z0r1, z0r2]}
traffic: {writesPerSecond: 280, spyEvery: 500ms}
groups:
  - {name: spread, data: 1MB, generation: same}
  - {name: most, data: 1MB, generation: any}
  - {name: five, data: 1MB, generation: any}
  - {name: wholly, data: 1MB, generation: any}
faults:
  - {do: whatif, target: z0}
  - {at: 5s, do: kill, target: z0r0}
  - {at: 20s, do: kill, target: z0r1}
  - {at: 35s, do: kill, target: z0r2}
  - {at: 50s, do: kill, target: z0r3}
  - {at: 55s, do: kill, target: z0}
