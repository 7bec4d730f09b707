# For a dozen hosts, with --dir and --outside-faults: something else kills zones, cuts power and
# partitions the hosts from 10 s on, and has put everything right by the last step.
fleet:
  world: {preset: reference, opsPerSecond: 10, burst: 10}
  topology: {zones: 3, racksPerZone: 3, machinesPerRack: 3, operators: 3}
  rebalance: false
  clusters:
    - {name: three, count: 45, members: 3, layout: [z0, z0, z1]}
    - {name: five,  count: 25, members: 5, layout: [z0, z0, z0, z1, z2]}
traffic: {writesPerSecond: 600}
groups:
  - {name: three, data: 1MB, generation: any}
  - {name: five,  data: 1MB, generation: any}
faults:
  - {at: 10s, do: kill, target: z0}
  - {at: 330s, do: revive, target: all}
grace: 3m
