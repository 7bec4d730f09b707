# Getting floors off the machine

**Problem.** A floor catches a rolled-back disk only if it survives the failure that rolled the disk
back, and that may take the machine and an operator too. So each floor goes to every operator and to
the cluster's other agents, in about a second, on a budget of 3% of a core for the whole agent. In a
large fleet an agent's 17 members have some 55 fellows, nearly all on different machines, so batching
per agent saves almost nothing. That was the wrong guess.

`BenchmarkSteadyState` has that shape, with 7.5 writes/s a member. The host was busy with other work
throughout, so small differences mean little.

| version | % of a core | own memory |
| --- | --- | --- |
| One call to each agent every second, 32 Go processors | 7.35 | 30 MB |
| The same, 2 processors | 6.85 | 21 MB |
| The same, 1 processor | 5.05 to 5.40 | 21 to 24 MB |
| One stream from each agent, 2 or 4 processors | 3.55 | 24 to 25 MB |
| The same, 1 processor | 2.95 | 24 MB |
| **Streams, 1 processor and one more for each volume being worked on, `GOGC=50`** | 2.90 to 3.45 | 21 to 22 MB |
| The same, started with a 1 ms timer slack | 2.85, beside 3.30 without | 21 MB |

The profile of the calls was system calls and HTTP/2's goroutines, with no hot spot. A stream is one
write and one read for each second's news. The receiver opens it and names its clusters, which has two
more benefits: an agent that restarts is told everything again, and none can be sent floors that it
didn't ask for. The timer slack would need the agent to re-execute itself, and was left out.

Sending each floor to fewer agents was not tried: the one that survives a zone can't be known in advance.

## The window

`BenchmarkFloorAge` measures from a write's acknowledgement until a floor that covers it is held elsewhere.

| holder | median | most |
| --- | --- | --- |
| an operator | 0.61 s | 0.87 s |
| another agent | 1.10 s | 1.59 s |

The member reports to its agent twice a second. Its floor covers the last write before a pause too:
see [the cost of a quiet member](quiet-members.md).

## Forgetting

A cluster's floors can't go when its volume leaves, since that is when they matter. An agent keeps those
of the last 64 clusters that left. It drops a generation's floors only when a lease shows that a later
one has opened: a later generation that merely exists may be abandoned. The list of agents to follow
is saved too, so sharing goes on through an agent's restart with no operator alive.
