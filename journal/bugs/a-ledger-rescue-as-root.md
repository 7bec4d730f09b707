# A ledger rescue as root left no operator

**Found by** a model tester of the manual, which has the person work as root and the operators run as another user. The rescue succeeded, and each operator then failed with "permission denied".

**Cause.** The rescue wrote its files as its caller.

**Fix.** It gives them to each directory's owner, also when it fails. To refuse root would not do, since disks from several hosts may have several owners.

**Cost.** None.

**Test.** `TestARescueByRootLeavesEachDirectoryToItsOwner`.
