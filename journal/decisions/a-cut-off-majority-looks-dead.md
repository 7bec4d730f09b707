# A majority that is cut off looks dead

**The problem.** A majority may serve on behind a partition, out of every operator's reach. The operators recover its cluster, which costs a generation, and the
clients on that side lose their service. It stood among the known issues as something to fix.

**No system can tell the two cases apart.** Take two runs that are alike until time T. In one, a zone dies at T. In the other, every link out of it is cut at T, and its
members go on. From T on, nothing outside the zone receives anything from it in either run, so everything outside is in the same state in both, and does the same. If it
recovers the dead zone's clusters by some time, it recovers the cut-off zone's by that time too. If it leaves the second alone, it never recovers the first.

A message through the backup store would be a link out of the zone. It would only move the argument to partitions that cut that link too.

| option | result |
| --- | --- |
| Wait for word from the platform that the machines are off | Plain hosts have no such word, and Kubernetes never says whether a node is dead or cut off |
| Wait longer | Delays every real recovery by as much, and a longer partition still looks the same |
| **Recover, and make that safe** | The sealed mirror stops the old majority from committing, so no write is lost and there is one writer |

So this is a limit. `TestAMajorityThatServesBehindAPartitionIsLeftAlone` shows it.

## Two limits that are other programs' behaviour

- `etcd grpc-proxy` answers `serializable` reads from its own cache, and sends renewals with no token. The first reach no member, and the second can't be told from a stranger's.
- etcd's Go client resumes a watch "from now" that has had no event at the revision in its first reply, and so can get the last write before it began. It does the same with stock etcd.
