# A zone stalls for 0.4 s, which is long enough to be taken for dead. Its members must rejoin as they run,
# and every cluster be at full size about a second after it has woken.
fleet:
  world: {preset: reference}
  topology: {zones: 3, racksPerZone: 2, machinesPerRack: 3, operators: 3}
  rebalance: false
  clusters:
    - {name: three, count: 3, members: 3, layout: [z0, z0, z1]}
    - {name: five, count: 3, members: 5, layout: [z0, z0, z0, z1, z2]}
    - {name: large, members: 3, layout: [z0, z0, z2]}
traffic: {writesPerSecond: 300}
groups:
  - {name: three, data: 4MB, generation: any}
  - {name: five, data: 4MB, generation: any}
  - {name: large, data: 256MB, generation: any}
faults:
  - {at: 5s, do: pause, target: z0}
  - {after: 400ms, do: resume, target: z0}
steady: 3s
