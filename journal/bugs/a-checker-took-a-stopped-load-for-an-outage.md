# A checker took a stopped load for an outage

This is a fault of the independent checker. The product kept its promise, and nothing in it was changed.

**Found by** a model developer, in one run of the checker's storm on fa634de9.

**How it showed.** "A lease ran out in an outage", for four leases of 5 s on two clusters. Each was granted 3 s after every host had its power back.

| seconds from the first grant | what the record shows |
| --- | --- |
| -3.1 | The power returns |
| 0 to 0.1 | The four leases are granted. Each holder campaigns in an election whose last winner could not resign in the power cut |
| 0.3 | The fleet is whole, so the storm stops its load. That stops the renewals too, and none was ever sent for these leases |
| 1.4, 3.6, 5.3 | `list` says `Healthy`, with every voter |
| 4.4 | `verify` has written to both clusters and read from them |
| 6.2 to 6.4 | The leases end, in the Raft term of their grants. The campaigns, which were still waiting, try again and get `requested lease not found` |

**Cause.** The checker takes any 3 s without a successful reply to its load for an outage. It excepts the spells in which it keeps the load quiet, but not the time after the load stops. Only a call that outlives the stop by a whole TTL can see a lease end there, so the finding is rare.

**Evidence.** In four more runs, an `etcdctl` client took a lease of 5 s on each cluster as the load stopped, and kept renewing it.

| faults | runs with the finding | the other client |
| --- | --- | --- |
| A power cut just before the stop | 2 of 3 | No call failed, and replies were at most 0.65 s apart |
| None, while `etcdctl elect` holds the election | 1 of 1, on all three clusters | No call failed, and replies were at most 0.34 s apart |

With the time from the stop to the final reads marked as a quiet spell, the unchanged checker finds nothing in the first record.

**Wrong guess.** That the leader's count of leases was wrong just after a boot. The power cut only left an old winner for the campaigns to wait behind.

**Fix.** None here, since the checker is not part of this repository. Its load should keep probing until its last call has returned. That is stricter than excusing the time after the stop, which would hide a real outage there.
