# The tests on two cores

**Problem.** The suite should pass on a small machine, and had only run on 32 cores. Each run below was
`taskset -c N,N+1 go test -timeout 60m ./...` on a 32-core VM whose load was 30 to 200, so other work
took some of the two cores.

| commit | fleets at once | result |
| --- | --- | --- |
| 370854b | 4: two packages, two tests each | 17 fault tests failed before two packages were cut short. Processes stalled for seconds, so healthy clusters were recovered. No write was lost |
| d727d29 | 1 | 42 minutes. Every test on real processes passed |
| 8420aed | 1, and callers share a pass over `/proc` | 43 minutes. `TestMembershipChangesInFlight` sent 15% of its requests late. A test of login tokens found [a race in etcd](assumptions.md), now closed |

The last two runs each also failed seeded healing cases, which don't depend on the machine and pass now.

**Chosen.** `drilltest.AwaitRoom` admits one fleet for every four cores, across all the packages of a
`go test`. No test's fleet, traffic or limits change with the machine.

**What is left.** A drill fails if over 5% of its requests go out 250 ms late. When 24 members boot at once
on two cores, the drill is one of about 45 sessions that Linux gives equal shares, and falls up to 2 s behind.
`TestMembershipChangesInFlight` failed that way in 2 of 7 runs as the only fleet on its cores. One of the tests of bad volumes did
too, in 1 of 3 runs, until a profile showed a third of the drill's CPU in passes over `/proc`; it then passed 4 of 4.

| not done | why |
| --- | --- |
| Allow more lateness, or send less, on a small machine | The same test would prove less there, and not say so |
| Raise the drill's priority | It needs root |
| Keep the fleet in one session | A paused member whose agent dies would be woken: Linux sends SIGCONT to a stopped process group that loses its parent |

**Since then** the README's command runs no drill, and `AwaitRoom` measures the machine: see [a faster CI](a-faster-ci.md).
