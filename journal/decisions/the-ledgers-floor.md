# The ledger's floor

**Problem.** With every replica put back from a copy, the ledger acted on what it could reach. At b96a542, 7 of 15,000 seeds that do this broke a promise, and 901 more
were ended unjudged, as cases that nobody could tell from the truth. On real processes the first try lost 402 acknowledged writes: a paused majority was replaced, the new
generation was hidden, the ledger went back, the keepers' mirrors were wiped, and the old majority woke. Other machines held members that showed the ledger to be old, and it acted before it had heard them.

| option | verdict |
| --- | --- |
| A keeper never makes anew a mirror that is in force | Needed, and not enough. The member stalls, and the old ledger then releases the mirror as a broken one. The three failing seeds passed, and 899 of 15,000 were still unjudged |
| Keep a seal for ever after its mirror is deleted | It is on the disk that was lost |
| After a start, treat every cluster as a rebuild does | Safe. But a power cut followed by a dead zone would block each cluster that has one volume and a mirror, which is the main job |
| A position on every agent, synced with each decision | Rejected [earlier](what-a-rebuild-may-assume.md) for its cost. The mistake was "every" and "each" |
| **A floor on four machines a zone, raised in the background** | Chosen. It is rule 7 for the ledger. No recovery waits for it, and it costs at most 48 calls a second from each operator in three zones, at any size |

**A revision is not enough.** An old copy goes on checkpointing floors, and soon passes the revision that a late machine remembers. Raft's term does not help, since
both histories elect the next one. Going back takes a restart, so each start writes a random ID, and a floor names the last start before it.

**Who confirms.** The first draft took any two machines after a second. Reading it showed that this lets the zone that slept through the lost writes confirm alone, whenever the
others are slow to start, as they are after a power cut. Most zones are needed now. That can't be for ever, or a site with two zones would never recover after a restart with one dead, so it lasts 30 s.
Only a new generation and a release wait. Reads and other writes can't, since on plain hosts the list of machines is itself in the ledger.

**The price.** A copy that lacks nothing of importance is stopped too, and needs a rebuild. That restarts no healthy cluster.

**The other four seeds.**

| seeds | cause | fix |
| --- | --- | --- |
| 7363, 9920 | First read as joiners that had become voters, which was wrong. The old record called released mirrors in force. The product refused them for their floors, and the checker counted them | The checker knows what was released. A volume that notes such a release now holds the record, since with no floor the mirror would have counted |
| 14150 | The record had retired a volume that a later generation took back as its source | A rebuild reads it again |
| 9248 | A seal reached the agent's memory and not the volume, and the ledger forgot the order | A start that is refused for it finishes the mark |

The new rules hid two older weakened ones, which nothing caught any more. They have a blow of their own now, in which a keeper loses only the seal.

**What is left.** The floor rises after a write, not with it. If the only writes that a copy lacks are from the last quarter of a second before every replica stopped, no machine knows.
The simulation puts a copy back in no time, so 598 of 25,500 runs ended there unjudged. Seed 2011322 at b520020 shows a real loss of that kind: a release was lost 55 ms after it was written, its members
were cut off, and the stale mirrors counted. The checker now ends such runs too. To close the window, an opening and a release would have to wait for the holders, one more synced round trip in each recovery. That came [later](../bugs/the-window-in-the-ledgers-floor.md).

**Found by reading the limits.** A rebuild took an override's generation for opened, and so skipped the wait for revoked leases. The seeds missed it because their tenants' leases are shorter than a rebuild.
Such a generation is now closed, and the next waits again.

## What more seeds found

| seed | what happened | fix |
| --- | --- | --- |
| 2012756 at 8f9c130 | A lone voter answered just as its partition ended. Its machine still seemed silent, so no mirror was wanted, and its only one was released as spare | Only a member in reach has a spare mirror |
| 21257 at b520020 | A carried source's volume went back to before the carry. Its agent refused each permit as a mistaken one, for ever | The generation closes after 10 s |
| 882, with no floors | A generation that only the old record called unopened was replaced from the archive, with no volume read | It waits while a volume exists. With none left, nothing can tell |
| 1193, 2328 | A rebuild's leap counted as 1,000 tries, so a source's first failure waited the longest turn | Skipped generations are no tries |

## The ledger's own database

It runs on the tenants' [checked backend](each-copy-proves-itself.md). A sum in each value would have been less code, but would miss a lost row or a changed key, and leave old values bare.
etcd's interfaces have no room for an error, so an operator that meets damage exits, and its next start reads the whole file.
