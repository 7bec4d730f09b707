# A second survivor rejoins as a learner

**Problem.** A cluster of five that loses three members has two running survivors. One is carried on as the source. The other is killed,
rewritten and booted, which reads its whole database. It could instead be carried too, and stay a voter.

Both were tried on real members, with five of them, a keeper and no operator. The second was a trial of 15 lines in the carry, and is not in the product.
Times are from the freeze, on a shared machine at a load of 100 to 250, so they are rough.

| | data | first write | two voters | runs |
| --- | --- | --- | --- | --- |
| **Rejoins as a learner** | 1 MB | 64 to 77 ms | 200 to 243 ms | 6 |
| | 200 MB | 1.0 to 2.3 s | 3.1 to 8.0 s | 3 |
| Stays a voter | 1 MB | 1.1 to 1.3 s | the same | 6 |
| | 200 MB | 1.1 to 1.4 s | the same | 3 |

The trial attached each new mirror at the log's first entry, so at 200 MB the source's first write waited for all of it to be copied. The planner starts one
at most 5,000 entries back.

Staying makes the second voter's time independent of the data, as expected. It also cost a second before the first write, which was not expected: an earlier prototype
with no TLS and no closed links took 42 to 188 ms. A freeze closes the peers' links, and the second is about one election time-out, so the first campaign is probably lost.
Waiting 150 ms before it did not help, and the cause was not found.

**Decision: it rejoins as a learner.** Even with that second removed:

- The quorum would be two of two. The first write would wait for the slower survivor's top-up, and either one's death would stop it. A lone voter waits only for a keeper, which can be replaced in a moment.
- Two voters are each mirrored anyway, so it saves no mirror.
- The time on one database is already covered by the mirror and the old volumes. What staying would shorten is the window in which a second fault costs a cold boot, and not one in which it costs data.
- It helps only clusters of five with two survivors, and needs a second kind of carry in the member, the agent and the seeded simulation.

That survivor is still a learner, but [no longer restarts](every-member-is-carried.md).
