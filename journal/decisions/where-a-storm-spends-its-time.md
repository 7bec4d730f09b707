# Where a storm spends its time

## The problem

Once a zone was judged in 150 ms, a few clusters recovered in 0.25 s. Four storms on a quiet host read 0.78, 3.6, 3.5 and 3.5 s, and so did the clusters that had
kept their quorum. The operators' own logs showed every recovery over within 0.9 s.

## The drill was wrong first

The drill sends extra probes from a fault until the cluster answers, and counts an answer that takes over 250 ms as an outage. It took the fault to last until the
simulation had ended the zone's processes. That work had just been put off by a second, and then spread out, to keep it away from the recovery. So the fault
"lasted" 3 s. The extra probes more than doubled the load for all that time, and the slowest probe in it marked the end of the first outage.

The drill now stops the zone, times from then, and ends the processes afterwards. The next three storms had no later outage. The 3.5 s was never repeated with its history kept, so
this cause is inferred from the length of the injection, and from its absence since.

The same change showed a race. The drill noted a cluster's generation after the injection, and a recovery can now end before that does.

## Which survivor goes on

A cluster of five has two survivors, nearly always with equal logs. The first on record became the source, and the other rejoined afterwards. The gateway had
chosen between them at random.

| from the operator's last step to the client's answer, 37 clusters of five, one busy host | ms |
| --- | --- |
| Clients on the source | 0 to 75 |
| Clients on the other, about half | 120 to 300 |
| All, once the survivor that holds most calls is the source | 0 to 57 |

The p99 of 60 is the slowest, so that half set it. The options:

- **Have the gateway prefer the one that the planner would choose.** It would put all of a cluster's clients on one member, and do nothing for a gateway that prefers its own zone.
- **Put the count of calls into the testimony.** That changes the certificates' format, for a hint.
- **Order the witnesses by it.** Among equal logs the first already wins, so no rule or format changes. This won. A fresher log still goes first.

## What is left is CPU

`perf record -a` over the 0.6 s after the verdict, on a host where other work took several cores and 5 to 10% was idle:

| | core-seconds | the largest parts |
| --- | --- | --- |
| 290 members | 5.9 | Calls from agents and operators 0.8, TLS handshakes 0.6, Go's scheduler 0.6, allocation 0.6, saves 0.4 |
| 32 agents | 2.4 | Decoding JSON 0.2, keepers 0.2, small files 0.2 |
| Two operators | 1.4 | The ledger's holders 0.25, planning 0.15 |

The profile is flat, and a sync took under 20 ms throughout. Ten core-seconds can't be done in 0.14 s on 32 cores, so 0.3 s on one host needs under half of that work before the
last gate opens. Not tried: putting off the rejoining of a survivor that holds no call, resuming TLS sessions, and dialling the next keepers beforehand.

## A storm on an overloaded host

An independent runner killed a zone under the same 120 clusters, and saw waits of over 3 s, clusters that never got back to full size, and generations that closed a minute later.
It sends a cluster an extra write every 25 ms while any write has waited that long, which can add 4,800 a second to the 900 that it plans.

The first guess was the 3 s that `sim kill` takes, since the runner sends its extra writes for all that time. But the overload began 15 s before the fault. A small sync by a
bystander went from 1 ms to about 60 ms, the members went from 7 cores to 20, and neither came back. Slow writes bring more writes, which keep the one disk slow. What first slows it was [found later](a-storm-on-one-disk.md).

The rest was the operators' doing. A look gave a cluster about 0.65 s to prove its quorum with a commit. Only a cluster that was opening, or had one voter, got longer. A cluster that served its clients
more slowly than that was never proved, and nothing is repaired without a proof. It was also open to the rule that leaves slow members behind for a quick copy, where a volume that has yet to rejoin counts as quick.
That this rule closed the late generations is inferred from the code and the logs' order, since the log does not name it.

A look now also waits eight times the latency of the quickest voter, up to 3 s in all. A voter may be four times as slow as another before it counts as slower, and a lone voter already got twice its own latency.
Going by the leader's latency, or the slowest voter's, was rejected: a cluster that has a quick copy would then stay on its slow members.

| one run each, on 32 cores | before | after |
| --- | --- | --- |
| Acknowledged writes lost | 0 of 970,763 | 0 of 944,019 |
| Generations closed after the storm | 7 | 0 |
| Clusters not at full size after 160 s | at least 5 | 0 |
| p99 of the longest wait, quorum lost and kept | 3.1 and 3.3 s | 1.7 and 1.8 s |
| Failed requests | 244 | 194 |

The runner's limits of 0.5 s and 110 failed requests are still missed. In both runs the operators had ended all 60 recoveries within about 1 s. All 194 failures were in clusters that kept their quorum, and were not traced.

A third run kept the data in memory, to rule the disk out. Other tenants took so much of its host's CPU that the runner lagged by 2 s and called the run invalid, with waits of up to 6.9 s and 2,720 failures.
Its extra writes did die down, to 278,104 writes in all, and no generation closed after the storm.
