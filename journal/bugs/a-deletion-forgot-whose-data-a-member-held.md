# A deletion forgot whose data a member's volume held

**Found by** a model tester of [the fix that spares another cluster's copy](a-deletion-destroyed-anothers-copy.md). Two machines had their volumes of `a` and `b` exchanged, and `explain a` said so.
The machines died with their disks intact, and `delete a` destroyed both copies of `b`.

**Cause.** Whose contents a volume had was noted only once it was retired and due to be deleted. What was seen of a member, or of a volume that an override kept, never reached the record.

**Fix.** Each pass notes it for every volume at hand, and a member takes the note along when it is retired.

**Cost.** A member's record has a new field, `stranger`, which is written only for such a volume. If the volume is put back while its agent stays silent, the deletion waits for the agent or for `--confirm-stopped`.

**Still open.** A volume is destroyed unread if its agent is silent and the record has no note: the contents were never shown, or only while the cluster was paused, or before a rebuild of the ledger.
Reading every volume first was considered and not built. It would make each deletion on a dead machine wait for a move, or for a person.
The expected failure is `TestADeletionSparesAnotherClustersDataThatNoAgentHasShown`.

**Test.** `plan` `TestADeletionSparesWhatWasSeenBeforeItsAgentFellSilent`.
