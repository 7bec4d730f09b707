# A gateway of two processes

**Problem.** A gateway is the only way in for the clients on its host. When it crashed, all of its clusters took no write for 2.9 s, although systemd had it back after 1 s. The clients' first dials were refused, and gRPC then backs off for a second and more. A gateway that hung was never noticed.

So the ports must stay open, which matters more than a quick restart. A connection that waits in the kernel's queue costs its client no back-off.

**Options.**

| option | why not, or result |
| --- | --- |
| systemd's store of descriptors, and its watchdog | Only under systemd, and the restart still waits `RestartSec`. The watchdog would also end a gateway that is only short of CPU |
| Two full gateways on one port, by `SO_REUSEPORT` | The kernel goes on giving half of the connections to the one that hangs. Each also follows the routes, which doubles that load on the operators |
| An active and a standby gateway that swap roles by a lock | It saves the start of a process. But the one that systemd knows of may be either, so stops and upgrades must handle both |
| **A minder that holds the sockets, and a carrier that does the work** | The process that faces clients, and so is the likelier to fail, is not the one that the supervisor knows |

The minder's own death needed no new protocol. A gateway that stops already leaves its ports with a holder, at a meeting socket. A carrier that has lost its minder just takes the holder's part, and serves meanwhile. Release 0.1 takes ports from it in the same way.

**Busy is not hung.** Ending a carrier cuts off every client, and their handshakes are the last thing that a busy host needs. So the minder looks at the threads of a silent carrier, and waits 5 s if any is runnable or waits for the disk. It counts its own looks and not the time, so a pause of the whole host ends nothing. The sign of life takes the gateway's main lock, so a deadlock on that counts as a hang. A deadlock that holds up only one connection is not seen.

**Measured** with 12 clusters on plain hosts, each taking 20 writes a second through one gateway. The host was very busy with other work, and there is one run of each. No acknowledged write was lost.

| longest write | release 0.1 | now | aim |
| --- | --- | --- | --- |
| The process that systemd started is killed, and restarted after 1 s | 2.9 s | 0.16 s | 0.1 s |
| That process is stopped | Over 15 s | 0.02 s | 0.5 s |
| The carrier is killed | | 0.21 s | 0.1 s |
| The carrier is stopped | | 0.46 s | 0.5 s |

**Where a crash's time went.** We blamed the busy host, but a quiet one gave the same. A log of each step showed 21 ms for the new carrier's start, 42 ms in which it did nothing, and 85 ms for its 36 handshakes with members, on one core. The 42 ms were a blocking read of its standard input, which kept its only core until Go's slowed monitor took that back. The handshakes can't be skipped, since a client must go to a member that is ready. But a carrier that has lost only its minder still serves, so it now calls at each busy port of its successor, and sends its clients on half a second later. [Performance](../../docs/reference/performance.md#one-failure-at-a-time) has the results.

**A standby for containers.** On Kubernetes the carrier can't outlive the minder, which is its container's first process, and a container that runs out of memory is killed whole. A trivial first process would not help with that. Two pods on each node would, but the Service goes on leading to a dead one for a second or more, and a refused dial costs the back-off again. So the pod has a second container, which shares its network. Both run the same command, and a lock in the directory decides which is in charge, so a restarted container simply becomes the standby. The standby copies the ports again whenever they change, which needs no second protocol for changes.

Kubernetes still calls the pod unready until the container is back. Connected clients have dialled again by then. `publishNotReadyAddresses` would cover the others, but would also lead clients to a new gateway before it has its routes, in every upgrade.

**What is left.** Nothing watches a minder that hangs. A takeover with 4,000 ports has not been timed.
