# Large clusters recover and copy their data to new members, beside small ones that keep their quorum.
# It is for scripts/capped-disk, which gives them all one slow disk.
fleet:
  world: {preset: instant}
  topology: {zones: 3, racksPerZone: 1, machinesPerRack: 3, operators: 3}
  rebalance: false
  clusters:
    - {name: large, count: 2, members: 3, layout: [z0, z0, z1]}
    - {name: small, count: 4, members: 3, layout: [z0, z1, z2]}
traffic: {writesPerSecond: 200}
groups:
  - {name: large, data: 256MB}
faults:
  - {at: 12s, do: kill, target: z0, volumes: lose}
grace: 3m
