# Ten times the fleet

**Problem.** 40,000 modelled clusters on 10,032 machines should recover within 1.25 times the 19 s of 4,000, with the operators on 8 cores. They
did not even start. They now recover, in 106 s at best, so the target is missed.

**The model.** Its machines need 110,000 open files, and a process may have 20,000. Dividing the fleet among processes fails because a volume can
move to any machine. So one process keeps the state and does the TLS, and others hold the sockets and pass it their bytes.

| what stopped a run | what was done |
| --- | --- |
| Probes of late machines took every open file, and the ledger could not open its log | Connections and probes are bounded |
| Reports were over 2 s late, fell back on single calls, and stayed late | A lock for each machine; a late report costs less. Not tried apart |
| Listing 170,000 volumes outlasted the 30 s for which a listing is trusted, it seems, and operators gave up their shares | A listing under way counts |
| Shares went back and forth, and one cluster recovered in 50 s | A takeover waits as long as suspicion does |
| At 20,000, a cluster that went down while it waited for a routine look stayed in that line: p99 68 s | It leaves the line: 32 s |

**Results**, at dca7572 (before a rebase), seeds 1 to 3, on a 32-core VM that other work shared. No cluster that kept quorum was forced, and no call refused.

    taskset -c 0-23 requorum sim model --clusters 40000 --operator-cpus 24-31 --steady 10s --patience 190s --seed 2

| clusters | p99, s | cores in the recovery | at rest, each: cores | MB |
| --- | --- | --- | --- | --- |
| 4,000 | 19.1, 19.0, 18.6 | 2.9 to 3.4 | 0.35 to 0.40 | 272 to 280 |
| 10,000 | 19.1, 19.2, 19.0 | 4.9 to 5.0 | 0.63 to 0.71 | 508 to 540 |
| 20,000 | 31.7 and 19.7, 24.8, 28.2 | 5.6 to 6.9 | 1.02 to 1.10 | 980 to 1,754 |
| 40,000 | over 130, 105.8, 119.6 | 6.6 to 6.9 | 1.62 to 1.87 | 1,939 to 2,392 |

At 20,000 the time follows the other work: 19.7 s with 29 threads runnable on average, and 31.7 s with 52. At 40,000, seed 1 had 76 clusters left
when it was stopped, and an earlier try of it was stopped with most still down. In two runs that were counted, 169 and 369 generations were abandoned
because a member's machine seemed silent.

**The limit is CPU, and over half of it is a feedback.** Looks were expected to fill the profile, and their own code is under a tenth of it. The largest
item on the busier operator is granting leases, at 20% before its share of HTTP/2 and garbage. An agent asks twice a second, for all its members, while
any has none. Once thousands of generations wait to open, most agents do that, and so they wait longer. Handshakes are next, at 10 to 16%.

In one trial the modelled agents asked every 5 s instead, and seed 2 took **47.4 s**. Two forms that a real agent could use did not repeat that, with
the same seed, though the VM's load was 65 to 68 and the operators got only 5.9 of their cores:

| agents | commit | p99, s |
| --- | --- | --- |
| Ask when a member starts, and every 5 s while it is refused | d4d072a | 98.4 |
| And back off to 5 s when a request fails (the model only) | 37b0c55 | 91.3 |

Both were taken out again, since the gain is within the spread between runs. They need a quiet machine. The model also flatters the real agent,
which asks a second operator after 250 ms, and so would add to an overload.

The trial's gain would not be enough. The trial used about 340 core-seconds, where 8 cores have 190 in the 24 s allowed. Half the fleet took 160 at best. Meeting
the target needs that fix and then half the cost again, or about twice the cores.
