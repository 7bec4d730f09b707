# An order to replace hid behind the operator's own mark

**Found by** a model tester of the core, in a run with random faults.

**How it showed.** `replace` exited 0 for a member that a drain had marked. A recovery then dropped the mark, and the member stayed for good.

**Cause.** A person's order is kept apart from the mark so that it outlives a recovery. But a marked member was taken for one whose order was already given.

**Fix.** Only an earlier order makes the call a repeat. The mark keeps its reason and its place.

**The same kind.** The tester then lost an order another way: the volume was retired, and later called back as a base. A retired volume now keeps the order.

**Tests.** `admin` `TestAnOrderToReplaceIsRecordedThoughTheMemberIsMarkedAlready`, `plan` `TestAnOrderToReplaceOutlastsAVolumesRecall`.
