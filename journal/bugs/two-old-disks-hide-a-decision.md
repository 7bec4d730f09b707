# Two old disks hide a decision

**Found by** reading [the fix for one old disk](one-old-disk-let-an-old-ledger-run.md). No fix is possible while two promises stand: a ledger with its quorum decides with one zone and the store away, and a site that loses power restarts with one zone off.

**Proof for one host.** Take three hosts a, b and c, each a zone with an operator and a machine.

1. Host c and the store go away. Host a's disk is copied.
2. Hosts a and b make a decision, as the first promise requires.
3. Both lose power. Host a is put back from the copy. It returns with c and the store, and b stays off.

All that runs now holds, bit for bit, what it would if the power had failed right after step 1. A clock shows only that time has passed, as in any power cut. The second promise has that site go on, so this one goes on too. Larger zones only raise the number of disks that must go back or stay off.

**Proof for a whole site.** Let a cluster be recovered in zone b, and take writes. Then put back every operator, every machine outside b, and the store, and leave b off. That is the site as it was before the recovery, after a power cut with b off. The cluster's old majority must serve there, so it serves here. This needs only the second promise.

| option | verdict |
| --- | --- |
| Doubt restarted holders two at a time, or a host at a time, at a start too | Step 3 waits, and so does every small site that restarts with a zone off |
| Have each decision wait for the store | It closes the first case, but the loss of a zone that has the store would stop all recovery. The second case stays |
| Note a file's inode or time of birth | It shows a copy of files, but not a disk's snapshot, and it takes a sound move for a fault |
| A counter outside the disks, such as a TPM's | It would work, but no platform here gives one |

The old ledger stops as soon as two machines that remember answer.

**Tests.** `TestTwoDisksThatGoBackTogetherHideNoDecision` and `TestASiteThatIsPutBackBesideAZoneThatIsNotDecidesNothing` are expected failures.
