# What intermittent failures were hiding

## The problem

Hot recovery added hundreds of tests on real processes, and each step of `.ci/run` had passed by itself. The first whole run failed, on one test that had
passed a dozen times. A suite of 1,000 tests needs each to fail less than once in 10,000 runs, and one green run shows nothing like that.

## Options

| way | why not, or what it gave |
| --- | --- |
| Retry a failed test | It would have hidden five faults of the product, below |
| Repeat the quick packages twelve times | Ten minutes on six cores, and two failures |
| Run everything in a loop beside other work, at a load of 100 to 400, and trace each failure from its logs | About twenty minutes a round. Six rounds gave the rest |

## What each was

| test | cause | in |
| --- | --- | --- |
| Every kind of command and reply is lost | A broken line took all the replies, so a trap had none to lose | the test |
| A blank reply is no upload | Trials shared a store, in a map's order | the test |
| Only an override uses a damaged log | A forking child held the lock of a closed log | the test |
| Every part writes through the backend | etcd answers before it raises its applied index | the test |
| Slow disks | A delay meant for the copy also hit the comparison, which took 177 s of 180 | the test |
| Streams outlive a hot recovery | [An idle stream had 3.5 s](gate-tail.md#an-idle-watch-ended-after-35-s), not 10 | the product |
| An operator that is cut off forces nothing | [Its peer's word was too old](a-silent-death.md#word-from-an-operator-that-gets-no-reports) | the product |
| Machines die just after a membership change | A recovery dropped a person's `replace` for good | the product |
| The same | A removed member panicked in a report, since a stopped Raft has no hard state | the product |
| Every volume is lost and no write is | Mirrors were placed before the other members had joined, and two of three landed on their machines. That is about one run in nine | the product |

The first guess, that a failure at such a load is the load's fault, was right once: a drill called itself invalid because its own traffic was late. One more has no
known cause: a restore that did not return in time, at a load of 300 to 400. Its logs were not kept, and a failed acceptance test now keeps them.

The last rounds still found something, so there are probably more.

Moving the keepers shifted the seeded simulation's draws, and its fixed seeds then met two more faults. An override waited for `--confirm-stopped` with every member
sealed, since a lone voter marked for eviction made an empty membership (seed 5731). And a disputed cluster never told its leader where a member had moved, so the right copy
stayed behind and choosing it meant accepting a loss (seed 83 of the dispute trials). Any change to the planner is a fresh sample of 20,000 runs, and most such samples find something.
