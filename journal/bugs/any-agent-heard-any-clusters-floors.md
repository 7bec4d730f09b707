# Any agent heard any cluster's floors

This bug is open. The fix below is in commit 118f0430, and was undone.

**Found by** the model that [tied calls to machines](../decisions/namesakes.md), by reasoning.

**How it showed.** An agent with no member of a cluster named its UID to another agent, and got its index and revision each second.

**Cause.** The call checked only the caller's role.

**The attempt.** An agent gives a cluster's floors only to a caller whose certificate is good for the address of one of that cluster's agents. It decides that anew each second, so an open stream starts and stops with the membership.
When a caller that it does not know asks, it asks an operator for the cluster's agents at once. So a new member's machine does not wait for the next lease.

**Wrong guess.** Members' agents are not the only callers. With no ledger, a keeper asks the other members' agents how far it may trim, and those don't know it. It now also asks the agent of the member that it mirrors,
which has noted it on disk, and which gives it every floor that it has heard.

**Cost.** A new member costs each of its fellows' agents up to one more call for a lease, and hears their floors up to a second later. An agent that reaches no operator gives none to a member that joined meanwhile.
With no ledger, a keeper does not trim if its member's agent is dead, or is of release ddde32ba while the others are newer. Agents that share a host name can't be told apart.

**Why it was undone.** Floors are what shows that a disk has undone a write. Withholding them from a new member's agent widens that window, for as long as no operator is in reach. A lost write is worse than two numbers that the fleet's own agents can read. A fix must learn of a new member from the membership, and not from an operator.

**Two more designs,** which were read against the code and not built:

| design | why not |
| --- | --- |
| Go by the hosts in the local member's membership | A member that is down has not seen the newcomer join, and its floor is the one that most needs a copy |
| The caller signs with its own member's key, which takes no operator | An agent of ddde32ba or fa634de9 signs nothing, and any agent can call as one. To refuse those is the same loss of floors, throughout an upgrade. A keeper has no such key either |

The second becomes possible once no fleet can have agents of those releases.

**Test.** `agent` `TestOnlyAClustersOwnAgentsHearItsFloors` is an expected failure.
