# Volumes are swapped between tenants, copied, wiped and rolled back under running members, and a
# zone dies before the repairs are done. Every cluster keeps a majority of sound volumes.
fleet:
  rebalance: false
  world: {preset: reference}
  topology: {zones: 3, racksPerZone: 2, machinesPerRack: 2, operators: 3}
  clusters:
    - {name: swapped, count: 4, layout: [z0, z0, z1]}
    - {name: copied, count: 2, layout: [z0, z0, z1]}
    - {name: wiped, count: 2, layout: [z0, z0, z1]}
    - {name: old, count: 2, layout: [z0, z0, z1]}
    - {name: five, count: 2, members: 5, layout: [z0, z0, z0, z1, z2]}
traffic: {writesPerSecond: 400, spyEvery: 500ms}
groups:
  - {name: swapped, data: 2MB, generation: new}
  - {name: copied, data: 2MB, generation: new}
  - {name: wiped, data: 2MB, generation: new}
  - {name: old, data: 2MB, generation: new}
  - {name: five, data: 2MB, generation: new}
faults:
  - {at: 3s, do: save, group: old, members: z1}
  - {at: 10s, do: swap, group: swapped, members: z1, live: true}
  - {do: copy, group: copied, members: z1, live: true}
  - {do: wipe, group: wiped, members: z1, live: true}
  - {do: rollback, group: old, members: z1, live: true}
  - {do: corrupt, damage: flip-log, group: five, members: z0, count: 2}
  - {after: 2s, do: kill, target: z0}
