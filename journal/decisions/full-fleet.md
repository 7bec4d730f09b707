# Running the full fleet

**Problem.** Everything known of 4,000 clusters was modelled, and a model has no TLS handshakes, no backups and no
slow hosts. A real run takes some 1,500 cores, so it has to work the first time.

**Sizing.** On 13 small VMs a member cost about 0.05 cores at 7.5 writes/s a cluster, half of it the network: each packet
there passes through a tunnel. That is 850 cores for the fleet, all of which end up on two thirds of the hosts.

| option | |
| --- | --- |
| Four machines a host, 252 hosts | With gateways and clients that is over 256 hosts, where this test bed delays the first packet between two of them by up to seconds. Every recovery makes new pairs, so that would have been measured. Not run |
| **Three hosts a rack, with five or six machines each** | Chosen: 189 hosts of 7 cores |
| More hosts in the zones that survive | Cheaper, but shaped to the fault. Not run |

**Rehearsal.** A seventh of everything, with the same members a host and the same length of queue.

| | a seventh, 17a5dac | whole, 306f0b9 |
| --- | --- | --- |
| Hosts | 35 | 221 |
| Clusters, and those that lost quorum | 573, 87 | 4,000, 600 |
| Creating them | 15 s | 47 s |
| Time to writable: p50, p99, maximum | 12.0, 20.4, 20.4 s | 12.3, 19.2, 20.6 s |
| All at full size | 116 s | 135 s |
| An operator before the fault | 0.16 to 0.24 cores, 290 MB | 0.95 to 1.37 cores, 1.1 GB |
| An operator during the repair | 0.38 cores | 2 to 3.3 cores |

The queue sets the time at both sizes. Once a volume had arrived, the median seal took 16 ms, the rewrite 14 ms, the boot 94 ms,
and adding and promoting a learner 31 ms. Some calls for clusters that were down drew the 30 s tail, and ended as late as
43.6 s. None shows in the maximum, because another volume had overtaken each.

**Wrong guesses.**

- The scheduler's single host, with a sync for each move, was expected to fall behind. It added 7 ms to a call.
- Carrying 44 GB of volumes between hosts was expected to show. It outlasted the attaches by 13 s in all, over 5,375 moves.
- The model put an operator at 300 MB. The real one took 1.1 GB, and the rehearsal's 290 MB should have warned of it.
  The likely causes, from a small fleet and the count of open files, were some 2,500 idle connections to members and late garbage collection. With both changed, a second run at d7812dc took 0.7 GB.

**Fixed beforehand.** The drill read a cluster's log back in six attempts of 20 s, and etcd sends an old watch only
1,000 revisions at a time. The busiest clusters have 90,000, so it now goes on while it makes progress.

**Cost.** The first two full runs took about 210 and 260 core-hours, most of it outside the three minutes of traffic.

## After the changes to leases

A second rehearsal at a seventh, at eace827 with seed 311, passed every check: 12.5, 19.9 and 19.9 s to writable, all at full size
after 126 s, and none of 705,942 acknowledged writes lost. An operator took 0.10 to 0.16 cores and 180 MB before the fault,
and at most 0.48 cores during the repair. It cost 20 core-hours.

The third full run, at f025ede with seed 303, passed every check, and `audit` accepted all 4,600 certificates. Its p99 of 19.3 s is the slowest
of the three by 0.1 s. The queue still sets it: 15 s after the fault, `status` showed 887 calls waiting for a detach.

| an operator | d7812dc | f025ede |
| --- | --- | --- |
| At rest with no clients | 0.68 to 0.90 cores, 630 to 700 MB | 0.51 to 0.73 cores, 610 to 700 MB |
| At rest under traffic | 0.83 to 1.13 cores, 660 to 720 MB | 0.61 to 0.84 cores, 590 to 710 MB |
| During the repair | 1.6 to 3.4 cores, 950 MB at most | 1.1 to 2.8 cores, 1,280 MB at most |

The VMs' processors vary, so one run each does not show that the code saved the CPU. Memory was over 1 GB only in the first 30 s
after the fault. The likely cause is ad776db, which collects garbage less often while an operator is behind; this run also sampled more often.

- Creating the fleet took 34 s, with an operator at up to 3.3 cores. Loading its data took 11 s.
- Its first comparisons took 92 to 107 s, since an operator begins 64 every 5 s. The traffic waited for them.
- The median disk host was 37% busy before the fault and 51% at most during the repair. The busiest reached 82%.
- It cost 270 core-hours, of which 90 went on starting the VMs.
