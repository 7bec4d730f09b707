# Faults in the control plane

The seeded simulation runs the planner, and not the operator around it: its liveness, its memory of
testimony, its lanes and its view of the scheduler. Those needed real processes.

## Landing a fault on an exact step

| option | why not, or why |
| --- | --- |
| The drill's `when` | It polls every 5 ms, and a step takes 10 to 30 ms, so it can't tell "before" from "after" |
| An operator inside the test process | Cancelling a context is not a crash: the ledger closes cleanly. A killed operator's ports are also held by the simulation |
| Fault flags in the product | Code that ships only to break things |
| **The test binary as the fleet's binary** | Chosen. Its `operator` command runs `operator.Run` with clients that show each call to the test over a socket, before and after. The test can hold a call, lose it, copy it, or SIGKILL anyone. The product gained one field, `Config.Front` |

A side benefit: `go test -race` builds every part with the detector, and each test searches all logs
for its reports. Sixteen tests run that way showed none.

A crash at one step can hide the moment of another that was in flight, so the crash tests repeat
outages until every trap has sprung, and fail if one never does.

## Bugs

| bug | how it was found | fix |
| --- | --- | --- |
| An operator cut off from one zone forced that zone's healthy clusters | Reading. With the fix switched off, 2 of 6 clusters were in a new generation 6.5 s after the cut | Heartbeats ask peers about the machines that the caller has stopped hearing |
| An operator whose requests were lost one way kept its share, and could recover nothing | Reading: reports still came, so no probe ever ran | An unanswered look starts probes. Only the replicas cut off from the fewest machines keep a share |
| Members that the operator could not reach, with agents that it could, were "hung" after 3 s, and a cluster with a quorum was closed | Reading. With the fix off, the test's cluster was forced | An agent's current report that the member serves is a veto |
| Testimony outlived its outage. In a second outage a sound voter was called `rolled-back`, and the plan said that no sound volume had testified | The test of losing one of two voters, which asserts the reason | Testimony is dropped when the generation changes or a quorum is proved |
| The same plan named a joiner that had never been created as a volume worth waiting for | The same run | It is no witness |
| One operator, with no rival, put two of a cluster's members on one machine | Two tests failed in repeated runs at a load average above 150, because a member was being moved before their first fault | An attach that left its queue during a look could not be withdrawn, and the next plan gave its machine away. A worker now holds back an attach to a machine that another of its own is bound for. Of new clusters, 3 of 180 had it before, and 0 of 580 after |
| A refused client certificate could pass for a dead machine | 400 calls with an expired certificate: 25 failed as a broken pipe or closed connection | A probe asks every 75 ms until its time is up |
| A volume that another replica deleted stayed in this one's inventory, so machines looked ever fuller | Reading: the scheduler stops listing it, and only the deleter saw the reply | Drop a volume that no listing has named for 10 s |
| A lost start or rewrite held its lane, and a boot slot, for 30 minutes | Reading | Sent again after 10 s, doubling. Abandoned if its volume moves or leaves the record |
| A member with no agent used up its grace while it answered, so one missed answer detached it | Reading | Each answer restarts the grace |
| An operator's renewed certificate kept only one of its hosts | Reading | It keeps them all |
| `report` understated downtime when the owner changed | Known. With the fix off, the outage seemed to begin 4 s after the cluster was blocked | The time rides on the write that blocks or closes, so it costs no write |
| `list` and `status` hid a NOSPACE alarm | Known | Reports carry it |
| Floors of deleted clusters were kept for ever | Reading | Dropped at the next checkpoint |

The run under the race detector also saw a sound copy replaced because its hash differed. All four
databases hashed alike offline; the paged hash had counted a row twice, and was fixed separately. The
reason had vanished with the member's record, so the operator now logs it, and these tests fail on it.

## A veto that costs a real recovery nothing

Asking peers when a probe fails would add a round trip, or a time-out when the peer died with the zone.
So the question rides on the heartbeat. A peer's word counts only if it heard the machine more than two
report periods after this replica last did. A machine that dies is lost by all within one period, so
no veto arises. Only a replica that can itself work may veto: otherwise an operator stranded in a zone,
with no ledger, would keep the rest from recovering it.

The first draft counted a machine as out of reach after 3 s with no answer, whether or not it was
alive. An overloaded replica, slower to call a dead zone silent, would then have dropped its share in the middle of an
incident. It now needs a sign of life, and gets the same allowance for lateness as silence does.

Verifying client certificates in the handler would name every refusal, but would let strangers reach
the HTTP parser. TLS 1.2 refuses inside the handshake, and is a downgrade. Asking again costs neither.

## Left as it is

Two racing operators can still attach two of a cluster's volumes to one machine. Recording each choice
in the ledger would prevent it, for one more write before every attach. Forced by hand, the cluster was
writable in 1.9 s, and the chore that spreads it again had finished within 14 s.

A lost seal waits 30 s. It can't be sent again sooner, as a start is, because its result is the reply,
and a large log takes long to read. On a real connection, pings end the wait in 10 s.

## A source that ran on deleted files

At e8ac0ee, `TestTheSourceOrFirstLearnerFailsAtEveryStep` left one cluster blocked. Its source had started just before its volume was wiped, so the test
did not kill it, and etcd ran on in deleted files. The member looked for its log only on its beat. Before the next one it had promoted a learner, and
the generation had opened on one real copy. Nothing was lost, but two sound volumes were no majority of that generation.

Making the test kill the late process would have hidden this. The leader and the learner now look for their logs at the promotion itself. A new test of
that failed 5 times of 6 without the change, and the old one is as it was.

## The soak

`scenarios/faults/soak.yaml`, on a 32-core machine at a load average of 60 to 100: 36 zone kills in
354 s, 478 recoveries, 56,036 acknowledged writes, none lost. Every cluster was whole again 4.4 to 7.3 s
after each kill. With racks as the targets, so that the operators live throughout, it made 500 recoveries
and lost none of 60,422 writes. One operator went from 180 goroutines and 32 MB of heap to 216 and 43 MB,
which includes its member of the ledger.
