# A pause kept a dead keeper's mirror

**Found by** a model tester of the core. With the fleet paused, a zone that held one of three voters died. The other two ran, and answered nobody until `resume`. It repeated with `mirror: all`, and with the
default in two zones. With `mirror: none` the cluster served on, as the runbook promises of any with a quorum.

**Cause.** A member waits for its mirror until the ledger releases it. Only a cluster's worker did that, and a paused cluster has none.

**Fix.** An operator looks at a paused cluster that has had a stalled voter for two rounds of a second. `plan.Unstall` then runs only the planner's rules for mirrors, as they are without a quorum.
So a mirror that may hold more than its volume is still kept, and no other is made except for a lone voter, which can't go on without one. The cost is that the cluster stays without that mirror until the pause ends.

Filtering the whole planner's decision was considered first. It would have skipped the release whenever the planner preferred to close the generation, which a pause forbids.

The first fix also waited for the reports to show the cluster down. In two zones that took 28 s, since a stalled follower still answers its leader and reads as serving. A rerun of the tester's script showed it. Writes now resume after 4 s.

**Test.** `TestAPausedClusterWithAQuorumOutlivesItsKeepers`, which waits in vain without the fix. Its first draft killed only one keeper's machine by mistake, and that alone shut the cluster: it kept two of the three mirrors.
