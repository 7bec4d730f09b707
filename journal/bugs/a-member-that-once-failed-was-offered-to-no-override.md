# A member that had once failed was offered to no override

**Found by** a model that read [the same fix for retired volumes](retired-sources-took-turns-for-ever.md), and shown on real processes by a model fixer.

**How it showed.** Two survivors had no room to be rewritten, and each was marked as failed. The fresher was then lost, and the other was given room. For two minutes
`plan` said that no sound volume had testified, and offered nothing, though that volume was sound and in reach. With a backup, it would have offered that and lost more.

**Cause.** A failed member is left out of every plan until it has had another turn as the source. Without the tail or a majority no turn can come. Only retired volumes lost their marks then.

**Fix.** Members lose theirs too, in the pass that blocks the cluster, so that its first plan has them. If the override's source then fails again, the next plan offers another.

**Not chosen.** Dropping the marks whenever no origin is proved, as for retired volumes. That is also so while a majority's volumes are on their way, and the failed member would be the source again.

**Cost.** A member that still can't run may cost a person a second override, or a recovery one more turn if the missing volumes return.

**Tests.** `plan` `TestAnOverrideMayUseAMemberThatCanHaveNoMoreTurns` and `disks` `TestAnOverrideGoesOnFromAMemberThatOnceFailed`. Both failed without the fix.
