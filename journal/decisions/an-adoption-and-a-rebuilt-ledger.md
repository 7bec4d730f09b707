# An adoption and a rebuilt ledger

**Problem.** The manual said that a rebuild of the ledger forgets adoptions, so that no old record can lift a fence. No code did that. A rebuild keeps whatever the freshest surviving disk has, committed or not. I found it by searching for the uses of the records' prefix, and the seeded simulation then showed two writable copies on its first seed. A record from before the cutover answers for its seat again, which gives the old cluster its quorum back. The opposite case is as bad: a decision that was never committed opens a copy whose old cluster has gone on.

| option | verdict |
| --- | --- |
| Really forget them | It is safe. But an old cluster that was caught with the fleet's votes in it has no quorum for good, and every client that has moved needs a new certificate |
| Keep the decision in the backup store too | A cutover would wait for the store while writes are paused |
| **Doubt the record, and ask the clusters** | The copy knows whether it has opened. An old cluster that has a quorum without the seats was never fenced for good |

Two things were needed to make the answer last. An opening may still be on its way when the copy says that it is shut. So an opening now names the copy's last entry like any other fed request, and the question itself feeds one. Without that, the simulation finds two writable copies within 200 seeds. It costs one more write to the ledger in the pause, which measured 0.03 s on a busy machine, against 0.02 s before on a quiet one.

The record may also lack some seats. Those now carry the copy's UID in their names, which they get before they vote. The same names let `adopt start` resume an adoption whose record is gone.

**A wrong guess.** At first any attempt answered for any seat with such a name. That failed on the first seed, with no rebuild at all: an attempt that had slept since its beginning woke after the cutover, and answered for its successor's seats. A seat must be put on record first, since only the latest attempt can write that.

**An older fault that the new seeds found.** Seed 521 fed the copy an entry that was never committed. An attempt that had been superseded still listened on its seat, while its successor acknowledged everything for that seat. So a new leader's heartbeat named a commit index past what the first had been sent, and it committed a deposed leader's entry. Only the comparison before the cutover stood between that and a lost write. A heartbeat now commits no further than its own leader's entries have reached.

**Tests.** `TestSeededAdoptionsWithRebuiltLedgers`, with two weakened rules, and `TestAdoptionsOnPlainHostsOutliveTheLedger`.
