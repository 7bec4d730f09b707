# A snapshot that waited for TCP

**Found by** a model tester of the core, with real processes in network namespaces.

**How it showed.** The link between a leader and its learner was cut for 29 s during a copy of 80 MB. After the heal nothing was sent
for 25 s, and the learner voted after 37 s.

**Cause.** Snapshots kept etcd's dialler ([why](../decisions/after-a-partition.md)), which never gives up on unacknowledged bytes. The receiver had
dropped its end after 5 s, but the sender learned of that only at TCP's next retransmission. Raft sends nothing else until then.

**Fix.** `rpc.DialForSnapshot` reads the socket's `TCP_INFO` twice a second, and closes it once data or a second probe has been unanswered for 5 s.
In the same run the learner now votes 10.5 s after the heal, of which the copy takes about 9.

| option | |
| --- | --- |
| `TCP_USER_TIMEOUT` of 5 s | Also ends a copy whose receiver waits 5 s for its disk |
| A longer one | Leaves up to 12 s of waiting at 30 s, and still ends a slow receiver's copy |
| Cancel when etcd calls the peer inactive | Any failed message does that, so a long copy to a busy peer might never end |

**Cost.** A snapshot's dial has 2 s, as the other dials to peers have. If the receiver had already stopped reading when the link was cut,
the 5 s begin at TCP's second probe, which may be three times as far off as that wait has been long.

**The fix had a bug,** which a model tester of it found. One lost probe, while the receiver's disk stalled for 24 s, ended the copy: TCP repeats a probe only at its next back-off, so the peer
was judged silent while nothing was sent to it. It now takes two (`TestOneLostProbeIsNoSilence`).

**Tests.** `TestASnapshotsSenderGivesUpOnAPeerThatIsCutOff` fails without the fix. `TestASnapshotsSenderWaitsForAPeerThatIsSlowToRead` guards
the other side, and `TestSnapshotsUseTheirOwnDialler` the hook.
