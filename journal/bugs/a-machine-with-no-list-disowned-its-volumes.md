# A machine that lacked its list of volumes said that it had none

**Found by** a model that read [the fix for one unread volume](a-rebuild-buried-a-cluster-with-one-unread-volume.md), and shown on real processes by a model fixer.

**How it showed.** On plain hosts, a revived cluster lost two volumes and the ledger. The third machine started with its `volumes` and `placements` directories not mounted. The rebuild took the cluster for deleted, for good.

**A wrong guess.** That any missing mount would do it. With only `volumes` missing, the machine still lists the volume, which counts as unread. With its whole directory missing, it does not start.

**Cause.** A machine made its `placements` anew if they were missing, and a volume that its machine leaves out counts as destroyed.

**Fix.** Its first start leaves a mark among the placements, and a note of that beside them. It does not start with the note and no mark, so its volumes are out of reach.

**Not chosen.** Counting a volume that is left out as unread. Every deleted cluster that an old list of volumes names would come back, blocked.

**Cost.** Two empty files. A machine that has lost its placements for good needs a person, and the error says what to do.

**What remains.** A machine that starts from an older copy of its whole directory also leaves out the volumes that were made since. Nothing on it can show that.

**Tests.** `acceptance` `TestARebuildBuriesNoClusterWhoseLastVolumeIsAway`, whose second case failed without the fix, and `hosts` `TestAMachineDoesNotStartWithoutItsListOfVolumes`.
