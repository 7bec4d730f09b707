# A gateway on every host

**Problem.** The benchmarks have one gateway, and a real fleet has one on each client's host. Every gateway followed every member. With stand-ins for the members, one gateway
took 286 MiB and 0.48 cores for 4,250 of them, and passed the chart's 1 GiB before it had 12,750. A thousand gateways took an idle member from 12 to 106 MiB, and to 0.27 cores.

All figures here are from a shared 32-core VM at a load of 35 to 50, and from one run unless they say otherwise.

## Whom to follow

| option | why not, or why |
| --- | --- |
| Follow machines, which speak for their members | Not built. It is still a million streams, and an agent that restarts would speak for nobody |
| Have the operators tell of health | Not built. Clusters that keep their quorum would need the ledger to get their clients back |
| Follow only the member that a client is on | Not built. A failover would begin with handshakes, and "another member is better" needs the others' past |
| **Follow a cluster's members while it has clients here, and for a minute more** | 14 MiB for 1,000 idle clusters, 27 for 3,000 and 35 for 4,000, besides the program's shared 30, at 0.006 cores. A failover uses the same code as before |

**The price is on a cluster's first connection,** which waits for one mutual handshake: three round trips to the nearest member. On loopback, a connection and its first reply took a median of 15.9 ms when cold
and 12.0 ms after that, against 13.4 ms through the last release's gateway, 40 times each. It waits for no dead member, since all are asked at once. Two ways to save that were not built.
Guessing a member fails the client's first call whenever the guess is a learner, or is frozen. Asking in plain text on the client port saves only the cryptography, and lets anybody ask.

The first member to answer would have got a whole crowd of clients for good, as after a gateway's restart. So the second client waits until all have spoken, or for 10 ms.
A gateway that begins to follow just after two members have woken can't know that they slept. Their gates keep that safe, and their clients move when a write stalls.

**A wrong guess** was that 4,000 listening goroutines would need replacing with one poller. A route costs 7 KB in all.

## What gateways cost the operators

Each change sent all routes, 1.6 MB, to every gateway, after a read of the ledger for each. Each gateway then synced them to its disk.

| option | why not, or why |
| --- | --- |
| Each operator keeps a log of changes | When one dies, its third of the gateways need everything, in the middle of the recovery |
| Fetch a route at the first connection | That would need an operator, and wait for it |
| **Send the routes whose rows are later than the gateway's version of the ledger** | Any operator can answer. A sum over all routes checks the result, and a mismatch, as after a rebuild, fetches them all |

One operator's driver with 4,250 clusters and its callers, in one process with no TLS, for 9 s:

| | every route | only changes |
| --- | --- | --- |
| 1,000 gateways and no change: their reads of the ledger | 3,000 | 0 |
| A change every 20 to 40 ms | 320 MB/s and 2.3 cores for 30 gateways | 20 MB/s and 0.8 cores for 1,000 |

Sending only changes left 1.4 cores, since the routes were still worked out at each change, for 25 ms. They now are four times a second, and at most 500 gateways a second are told.

## One Service for all

Each cluster's Service selected every gateway. Kubernetes changes 20 objects a second, so when a gateway was replaced, 3,827 of 4,000 had no endpoint on its node, for up to 195 s.

| option | why not, or why |
| --- | --- |
| Keep the old gateway for longer | A roll of 1,000 nodes is 4 million changes. It is used only for the upgrade from such Services |
| Gateways on the host's network, with fixed endpoints | Still 4 million endpoints, and the pods would not be `restricted` |
| Endpoints that name a shared Service's address | kube-proxy translates an address only once |
| **Each Service is another name for a shared one, and the gateway reads the name in the TLS hello** | One Service has endpoints. Members' certificates were valid only for that name, so clients sent it already |

A Service that becomes a name loses its IP address, which caches of DNS still give out. So a second Service takes that address for ten minutes. The drill's upgrade from 9e8158b failed 0 of 8,012 requests.
The new gateway also had no probe, and was taken for ready before it had a route.

## A restart on a plain host

Nothing listened between two gateways, so HTTP clients failed and gRPC's waited a second. `SO_REUSEPORT` needs both to run at once, which a unit's restart does not allow, and it resets what the old one had queued.
systemd can store descriptors, but only systemd. So the gateway passes its sockets to a small process, which passes them to the next. In three restarts 0 of 689 puts were refused,
and the drill's longest wait in that step fell from 1.03 to 0.18 s.

## One tenant's connections

Ten thousand connections of one cluster used every descriptor. A fixed share would be five connections for each of 4,000 clusters. So a cluster may have four times what is still free,
as a switch shares its buffers: one alone gets four fifths, and no number of them gets it all.

## Clients that overload their member

A whole fleet ran on one core, and twelve clients sent 50,000 transactions of 100 puts in 20 s. Nearly all time out whatever the gateway does. These are the calls that it cut off as well:

| gateway | moves | calls cut off |
| --- | --- | --- |
| The last release, twice | 2 to 3 | 10,101 to 14,359 |
| Answers count as a sign of life, and a member that slows after a move gets patience, twice | 1 to 3 | 3,430 to 13,702 |
| That patience covers a member that waits, and a connection stays while its answers come, three times | 1 to 4 | 0 to 6,809 |
| **And clients move only to a member that has not been slow for 5 s,** five times | 1 to 2 | 0 to 1,266 |

**The wrong guess** was that load passes from one member to the next, as it did in the model that the first rule was tested on. In a real overload all are slow at once, each is ready for a moment
now and then, and followers miss their leader's heartbeats.

Counting silence from the last answer would have made every real failover up to 0.25 s slower. So only an answer that comes after the word was overdue counts.
A member that sends nothing at all for 1 s still loses its clients, however often: it can't be told from a dead one.
