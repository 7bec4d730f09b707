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
