# A dead machine must be silent

**Problem.** SIGKILL makes the kernel reset every connection and refuse new ones. The operator, the
gateways and etcd's peers would all learn of a death in microseconds, and every time-out in the
product would go untested. A real machine that loses power says nothing. Yet the dead machine's locks
must be released and its volumes must move, and none of this may need root.

| option | why not |
| --- | --- |
| SIGSTOP and never kill | Silent, but 230 members keep their memory and their volume locks. Every move would need a copy, and `sim ps` couldn't tell dead from paused |
| Network namespaces and firewall rules | Need root, or unprivileged user namespaces, which some distributions restrict |
| A proxy in front of every port | Puts a user-space hop on every Raft message, in every measurement |
| **Stop, take the sockets with `pidfd_getfd`, kill** | Chosen |

Only the last was built. The host is a subreaper, so it stays the ancestor of members whose agent has
gone, which is what Yama's default policy asks of `pidfd_getfd`. The test machine has no Yama, so that
part is from the kernel's documentation; the tests do pass as an unprivileged user. A held listening
socket completes handshakes into its backlog, so new connections hang as well.

The sockets go to one small holder process for each machine, not to the host. Killing all of a
510-member fleet would bring the host close to the 20,000 descriptors that the test machine allows,
and the silence should outlast a crash of the host.

All the processes are stopped before any is killed, so none sees another die. For 230 stand-in members
with about 6,000 sockets, on a busy 32-core host, stopping took 72 ms and the whole kill 435 ms.

**What remains unreal.** The kernel still acknowledges segments for a held socket, so TCP's own
retransmission time-out never fires. That is harder on the product, not easier.

**Partitions** could use the same sockets, with a filter attached to each. But every local connection
comes from 127.0.0.1, so a listener can't tell which machine is dialling, and a filter would be
attached only after a new connection had carried data. We left partitions to separate hosts.

**Late reports.** The first plan was a relay that delays bytes. Reading the transport's settings ended
it: a 3 s handshake time-out and a 10 s ping mean that a 120 s delay delivers one report and loses all
the others, which tests silence and not staleness. The relay now passes TCP through while idle, and
during a delay it accepts each report itself and delivers it late. The first run also showed that
agents refused the relay, because the operators' certificates did not name its address.

## Word from an operator that gets no reports

Two operators were cut off from a zone just after the third had been, and they moved the volumes of six sound clusters. That happened in one run of the
fault test in four, at a load of 120. The third's lines were probably not back yet, so it heard those machines only by asking, once a report was
overdue: every 525 ms plus the call. Its word counts only if it is 500 ms newer than the asker's own, and the asker gives up at 1,150 ms. That leaves
125 ms for the call and the heartbeat. The logs fit this, and don't prove it; a test of the pure detector shows it.

A machine that was last heard by a probe is now asked again after one beat, which leaves 375 ms. A longer wait for all was the other way, and would
slow every recovery with no survivor.
