# Entries were dropped before they were archived

**Found by** model testers of the hot recovery, of the backup store and of overrides, and a checker's random runs.

**How it showed.** With a sound store and no volume lost, 20 to 50 s of revisions could never be restored. It took a hot recovery just after a replacement, two stalls in a row, or a stall or a drain while the store was away. With two more faults the cluster was blocked, since the one mirror that spanned the gap had been deleted. A dispute kept its last writes out too.

**Cause.** Only the leader's log was archived, and every other copy shed entries without asking. A new member's log begins at its copy, a rejoin cut the log at the database's last commit, and retired volumes and old mirrors went as soon as the cluster was whole. A leader that lacked the archive's end skipped to the present, and said so 22 s later. A leader under the `CORRUPT` alarm archived nothing.

**Fix.** Every operator remembers where each archive ends, and the planner gives that to each rewrite and keeper (`plan/unarchived.go`). A spare copy stays until the archive has passed the last change of the voters and the start of each mirror in use. A leader that lacks the end archives all that it has, so that the store shows both ends of the gap, and the operator has any copy fill it (`operator/archivegaps.go`). A copy that has the gap's last entry has the committed history before it, so nothing else needs proof. What is left gets a snapshot at once.

**Wrong guesses.** Holding a volume until its own last entry is archived would never end for an abandoned tail, or in an idle cluster. Flushing the archive when a learner has its data does nothing while the store is away. The agent's word of the archive's end vanishes with a stalled leader, which is just when a recovery needs it. A filled segment with no timed entry can't be given the time of its upload, or a restore to a time would stop at it.

**Cost.** A rejoin copies the unarchived log, which is seconds' worth unless the store is away. A member that takes too long over that is restarted. A drain does not end while the store is down. A gap costs one listing of the whole archive.

**Still open.** An operator that restarts forgets a gap that a snapshot has closed, so a copy that returns later is not asked for it. The entries between the archive's end and an override are not filled in.

**Tests.** `acceptance` `TestTheArchiveHasNoGapThoughEveryMemberWasReplacedWhileTheStoreWasAway` and `TestADisputedClustersLastWritesAreArchived`; `agent/archivegap_test.go`; `plan/unarchived_test.go`; `etcddir` `TestAJoinerKeepsTheAppliedEntriesThatTheArchiveLacks`; the weakened rule "a retired volume is destroyed before its log is archived".
