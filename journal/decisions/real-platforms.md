# One driver for hosts and Kubernetes

**Problem.** Only the simulator could run a fleet. Real etcd runs on local or zonal disks, which can't leave a dead zone.
With mirrors, a recovery moves no volume, so a platform need only make directories and say where they are.

| option for Kubernetes | result |
| --- | --- |
| A pod and a claim for each member, with a relay on each node | Not built. Each member would have its own limits, but every regrowth would need the API server, and every move a fence. In a trial a volume took 7 to 9 s to move with a taint and a force-delete, 363 s with only the latter, and 200 at once took 48 s |
| **A pod and a disk for each machine, running the hosts driver** | A zone was silenced with the API server stopped, and p99 was 1.4 s. Nothing is ever detached, so nothing needs a fence. Limits are a machine's, and an upgrade restarts its members together |

**The record is in the ledger,** and each operator lists from its own copy. A separate service would have been one more thing to lose with a zone.
The price is a circle: rebuilding a lost ledger needs the list of volumes, which was in the ledger. So machines announce their volumes, and a
rebuild takes a census. A machine that stays silent makes the census incomplete, since its volumes may be the freshest.

**A token is a certificate** that lasts an hour and may only enrol. It needs no table, and carries the authority and the operators' addresses.

**The gateway runs beside the clients.** In the members' zone it would die with them, and reset nothing.

The drills' times are in [the earlier runs](earlier-runs.md#real-platforms). Both share one kernel, so neither loses an unsynced write.

## A watch in place of listings

Each operator listed every volume each second, and less often where that took long. It now takes the changes since a mark, and compares its own copy with the records. The simulated
scheduler charges a watch as a read: 500 changes a reply, a second old. Changes still wait while recoveries are in a hurry, since each would wake a worker that has no use for it.

**No runtime in the interface.** Starting a member, stopping it and proving it dead were to be a platform's job. With a pod for each machine, the agent does all three with a pidfd
on every platform, so the interface would have had one implementation.

**A stale listing hid a bug.** Clusters applied within a second of their machines' joining were seated by a fresh listing, and placed by an older one that had only the first zone. Five of six ended
up wholly in it, and all looked healthy. It showed only when the drill began to ask `whatif` before each fault. A first member now waits 4 s to hear of its seat.

## Revoking

| option | why not, or why |
| --- | --- |
| Short-lived certificates for clients | Every application would have to reload them, and an outage of the operators would become the tenants' |
| A counter in each cluster's tuning | It shuts all clients out at once, and waits for a roll, which a degraded cluster never gets |
| Revoke what a revoked admin fetched | A person's leaving would stop applications |
| **One list of names and keys, sent with each lease** | Chosen. The agent keeps it in a file that its members read at each handshake, so it outlasts restarts and needs no new call |

A member's certificate names the agent that got it, so that removing a machine also closes the peer ports to what was on its disk.
