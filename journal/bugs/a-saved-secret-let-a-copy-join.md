# A saved Secret let a copy's operators join the original

**Found by** a model tester of the fix in [a copy of the namespace took over](a-copy-of-the-namespace-took-over.md). The chart was installed in a second namespace, and the original's Secret `requorum-fleet` was put in before the
operators had disks. They ran with the original's keys and names, and had two of its three ledger replicas removed within 10 s. Those rejoined, and no data was lost.

**Cause.** The copy's controller had founded a fleet of its own, so `requorum-join` named the right namespace, and an empty disk passed `check-home`. The first start then took its identity from the other Secret unchecked.

**Fix.** A first start refuses, before it spends a ticket, unless the two Secrets have the same authority. The operators' Role may read `requorum-join` for that.

**Test.** A case in `TestNothingRunsInACopyOfTheNamespace`, against a fake API server. The tester's script was not run again.
