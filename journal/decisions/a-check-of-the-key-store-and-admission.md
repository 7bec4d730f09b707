# A check of the key store and of admission

Release 0.2 gave members their own store of keys, and a queue in front of their clients' calls. A model that wrote none of the code recorded what etcd clients sent and got back while parts failed, and judged that record against [the promises](../../docs/concepts/promises.md). The judgements here are model-labelled.

**No acknowledged write was lost without an override, no two generations took writes, and no answer was wrong.** The check found two faults that the project's tests had missed, and one in `report`.

## Method

Ten runs used plain hosts, each a network namespace. Every machine had its own ext4 file system, and a power cut dropped whatever had not been synced. One more run used a local fleet, and forced overrides. There were three recorders:

- **A mix of most of etcd's calls,** replayed on a model, as in [the earlier checks](independent-check.md).
- **A twin.** It sent the same transactions, leases and compactions to a cluster and to stock etcd 3.7.4, with 50,000 or 250,000 keys. It compared the replies, reads at past revisions, slow watches from far back, and hashes. Each transaction first compared a counter, so one with an unknown outcome could be sent again and both histories stayed the same.
- **A flood** of 3,000 gRPC writers and 200 JSON writers with short time-outs, beside six clients of one lock. Each write had its own key, so the last listing showed whether a refused one had been applied.

The faults were kills, power cuts, and zones that died or were cut off. Index files were flipped, cut short, deleted, put back, or taken from another member or cluster. Databases had bits flipped, were put back, or had a page in use listed as free. Machines went back and forth between 0.1 and 0.2.

| runs | commit | faults | acknowledged writes |
| --- | --- | --- | --- |
| Spoiled files, a flood, and mixed releases | 89cc8a29, with the first finding worked around | 114 | 115,343 |
| The same three | c64ad313 | 120 | 60,599 |
| `upgrade finish` amid faults | 6ef4ea54 | 47 | 7,280 |
| Most faults at once, overrides, 250,000 keys, and a flood | 7073cf63 | 89 | 80,773 |

None of the 106,808 writes that were told `too many requests` was applied. Eleven overrides gave up 88 writes, all past their guarantees.

Single scripts also passed. A cutover stayed shut while an old member was cut off or paused. `delete --confirm-stopped` left the volumes that returned, also after a rebuild of the ledger. A paused cluster waited until it was resumed. A lone survivor with a rotten row gave way to the archive, and no write was lost.

## Findings

**Agents killed the members of any cluster with many small keys.** A large part of the index was kept in a file that had been deleted and was still open for writing. That is how an agent knows that a volume has been taken away. One cluster went through 44 members in three minutes. The store's tests had no agent, and the fleet tests had too few keys, since they make a large database from large values. It was fixed in b5275279. The lesson is to test with many keys as well as many bytes.

**A cancelled HTTP/2 request could cut its whole connection.** Admission set a connection's window to the largest that the protocol allows. Go's server gives back a cancelled request's bytes twice if its handler reads them afterwards, and then panics because the window is too large. The member lives on, but every call on that connection fails. A plain Go server panicked for 19 of 20 such requests, and for none with a window of 2³⁰. So the cure is that smaller window, in `liveintake.HTTP2`.

**`report` omitted outages of 8 to 10 s in two runs,** each while two zones were failing. Two of the three came just after a recovery, and may be the known issue of a later break. The third did not. The cause was not traced, and it is open.

These only looked like faults:

- A listing of keys alone names each key's lease, and a sort with no order ascends. Stock etcd differs in both, and so did 0.1. With those allowed for, the four later runs of the twin showed no difference.
- One write past an override's guarantee came back under a new revision, as the limits say it may.
- Agents logged gaps in the archive after overrides, as in the earlier checks.
- One `Lock` call said that its session had expired, although its lease had not. The likely cause is the late deletion of an earlier attempt's key. That was not confirmed.

## The tests that were changed

Every test that was changed or deleted since 0.1 was read again. None had been loosened to make it pass. Two had lost a case by accident, and got it back. One expected failure, for an index that a bug has made wrong, had been replaced by a test of a flipped bit, which is a narrower case. It is a known issue again.

## What was not covered

No database was over about 130 MB, and each recorded fleet had four clusters. Three busy cores carried each run, so no time here means anything. Kubernetes, a rack of many machines for the relayed word, and full disks under the key store were not tried.
