# A sound upgrade stopped for good

**Found by** CI's Kubernetes drill, under a load average of 400. It was never released.

**How it showed.** One new machine's pod stayed unready for ten minutes, while clients were served. The drill kept no logs, so it now prints conditions, logs, `status` and `explain` when it fails. Cutting that pod's node off for 25 s during its trial gave the same output. Rolls with one core and nodes that stall had up to three recoveries of a cluster. Which path CI took is not known.

**Cause.** The trial blamed the release for any member that lost its vote or left the record, and that verdict is final. But members also leave a silent or sick place, or move by choice, and a recovery makes learners of all but its source. The trial also waited for every mark to go, and one whose successor has no place never does. [The earlier fix](a-mended-release-never-rolled-on.md) covered only marks from before the trial.

**Fix.** Blame needs evidence: a mark or a retired volume that says unwell or names a defect, or a setback, which outlasts the volume. Any other member is awaited only while its cluster is short.

**The opposite mistake.** The earlier fix left out the members that were marked when their machine was first seen to answer. A crash loop is marked within seconds, so a slow pass let a broken release roll on. Members are now listed as soon as the pod exists, by its machine's name.

**Cost.** A machine that loses all its members for being out of reach proves nothing of the release, and the next is tried. A damaged volume leaves no setback, so it is missed if it is replaced and deleted between two passes. A member that is far slower than the others for a minute still stops the roll, with its event.

**Open.** In those starved rolls one sound volume was replaced as `rolled-back`, for still showing its member of the generation before. The cause was not traced, and that reason stops no roll.

**Wrong guess.** That a slow start gets the members given up. A machine that says that it is leaving has three minutes.

**Tests.** `kubernetes` `TestOnlyAMembersOwnFaultStopsARoll` and `TestAMemberThatCrashesBeforeItsMachineIsSeenStopsARoll`.
