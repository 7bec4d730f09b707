# A restore that was replaced said that it was done

**Found by** a model tester of backup and restore.

**How it showed.** The snapshot of a restore in place was damaged in the store, so the cluster blocked. Three answers were then wrong.

1. `plan` said that no survivor was in reach, and `override` refused, though the three old volumes were sound and at hand.
2. A second restore opened the cluster. The first command, still waiting, exited 0 and named its own revision.
3. `overrides` listed both as `carried-out`, with a loss for the first that never happened.

**Cause.**

1. A failing source had the other volumes read only if it was not made from a backup. The plan was made from no testimony. A failing override
   from a backup and a failing rebuild from the archive did the same.
2. The command took its own certificate and any later opening as proof. `restore --as` and `import` likewise took the opening of any cluster of that name.
3. The ledger marks an override as carried out with its certificate, before its generation opens.

**Fix.**

1. The retired volumes are read before the plan is made, so an override can go back to them.
2. The command fails if another override follows its own before a generation has opened. A new cluster must still have the command's snapshot as its seed.
3. The transaction of the later certificate marks the earlier override `replaced`. That is only for one that chose a backup, when the new source owes nothing
   to it. An override whose source is carried on by the next has lost what it said.

**Tests.** `TestARestoreThatFailsCanGoBackToTheVolumesThatItGaveUp`, `TestARestoreThatAnotherReplacedFails` and `TestARestoreThatNeverOpenedIsListedAsReplaced`.

**Tried first.** A field in the later override that names the earlier. The ledger refuses unknown fields, so it would have been a new format.

**Cost.** Such a cluster shows as `Blocked` only once its old volumes are read. `outcome` has a fifth value. An override that an earlier release replaced stays `carried-out`.
