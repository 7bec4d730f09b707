# loss-1: an old ledger emptied a live cluster

**Found by** a model reviewer of the ledger's recovery, and a model tester of grey failures.

**How it showed.** The operators' disks were restored from a copy. If the copy predated a cluster, `apply` made an empty one of that name. If it dated from the
cluster's creation, the next loss of quorum began the creation again. Either way the real volumes were deleted.

**Cause.** Only a newer member of a cluster that was on record could show the ledger to be old. A cluster with no record, or one recorded as never opened, was
taken to have no data.

**Fix.** Machines hold [a floor for the ledger](../decisions/the-ledgers-floor.md), and a copy that lacks it stops. Each volume has a copy of its record, a listed volume
with no record is read and put on record, and [a first generation is not begun again unread](../decisions/what-a-rebuild-may-assume.md).
[One case is left](the-window-in-the-ledgers-floor.md).

**Tests.** `TestAnOldCopyOfEveryDiskIsNotTrusted`, `TestAnOldCopyStopsWithNoVolumeToShowIt`, `TestRule16AFirstGenerationIsNotBegunAgainUnread` and
`TestRule16WritesOfAGenerationTakenForUnopenedAreKept`.
