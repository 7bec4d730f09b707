# Limits for a tenant

**Problem.** Admission shares a member among its own clients, and nothing let a platform cap what one tenant takes of its machines. Connections, streams and watches had no bound at all, so neither had a member's memory.

## One allowance for three members

Clients are spread over a cluster's members, so a limit at each member would be three to five times too generous, or too mean after a failure.

| option | verdict |
| --- | --- |
| The leader refuses proposals | Raft has no way to tell a follower that its proposal was dropped. The client would time out, with an unknown result |
| Members lease shares from the leader | It needs new messages, and a rule for each election |
| **Each member charges for every write that it applies** | Chosen. The log already tells each of them what the whole cluster has taken. In the test's model, three flooded members took the limit to within 3% over a minute |

The price is that each member may spend the saved-up second before it has applied what the others spent. A member that is catching up would also charge for old writes, so it charges nothing until its copy has been compared, and forgives any debt that the members together could not have allowed.

A write over the limit is refused and not delayed. A delayed one would hold its place in the intake, and make the member look overloaded. Writes that only delete are the exception, since etcd's client does not repeat the release of a lock.

Connections and watches are counted at each member. A count for the cluster would include a dead member's clients for some seconds, just when they return, and a watch that is refused as it resumes ends for good.

## Changing them

The other settings of a member take a rolling restart, which waits until the fleet is calm and every member is well. A limit is wanted just when that is not so. So a member reports the limits that it obeys, and the planner sends it the spec's whenever they differ. The agent keeps the latest for a restart after a crash.

## Refusing a watch

Replies to new watches must come in the order of the requests, and etcd sends them from a queue of its own. So the member gives a watch that is over the limit a negative revision, which etcd refuses in its turn, and then replaces the reason. Ending the stream would have been simpler, but would end the client's other watches too.
