# A lost site undid a waiting deletion

**Found by** a model tester of new fixes.

**How it showed.** `delete` exited 0 while one volume was out of reach, and the deletion waited for it. The site was lost, and `restore --all` brought the cluster back.

**Cause.** The store heard of a deletion only when the record went, and `tellSpecs` passed over one that was being deleted.

**Fix.** A deletion is told like a change of the spec, within about half a second.

**Wrong guess.** That it must first wait for the cluster's last writes to be stored. No order undoes a deletion, the store takes those writes either way, and `erase` is refused while the record exists. To wait would have left the bug in just the deletions that wait longest.

**A second half,** which a model tester of that fix found. A rebuild of the ledger did not read that note, so the cluster served again. [It is now blocked](a-claim-leaves-the-former-sites-deletion.md).

**An attempt that was undone.** Commit e465a80c had the rebuild go on with the deletion. Another model tester then had a fleet's copy destroy its live cluster, with 20 acknowledged writes, on a note that the former site had left. A fault test had failed for the same reason, and its set-up was wrongly changed to suit. It is back as it was. Such a note should block the cluster, and not destroy it.

**Test.** `acceptance` `TestALostSiteUndoesNoDeletionThatStillWaits`.
