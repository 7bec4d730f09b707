# A faster CI

**Problem.** `.ci/run` took 38 minutes, in stages that ran one after another. The aim was 15 minutes on 32 cores with the same checks, and with no fleet
starved, since that has [failed drills before](../bugs/four-drills-that-starved.md).

Every figure here is from a 32-core VM that other work kept at a load average of 100 to 330, and that took about half of its cores.

## Where the time went

| part | measured |
| --- | --- |
| Fleets | 175 of them ran for 5,350 s in all. The longest took 130 s. Sixteen at once used 12 to 17 cores, so each uses about one, and reserved four |
| `test/faults/control` | 426 s with room to spare, of which 318 s were tests whose parents did not call `t.Parallel` |
| A cold build of the product | Several hundred CPU-seconds. CI needs it with cgo, without, with the race detector and as a release |
| Weakened rules | 138 builds, each for one seed of 48 ms |
| Tests with other programs | 596 s in one package, one test after another |

## How many fleets at once

| option | result |
| --- | --- |
| Six, as before | 5,350 s of fleets need 15 minutes by themselves |
| 24, beside every other package at full parallelism | A load of 510 within two minutes. Tasks waited for the disk 99% of the time, and drills failed with "too little traffic" |
| 16, with no other tests beside them | All passed, in 7 minutes |
| A weight in cores for each test and stage | Not built. Some 400 tests start members or ledgers and no fleet, and weights would go stale. They would also have missed the disk |
| Measure the machine | Chosen |

One fleet starts every half second at most, and only if in that half second under 75% of the cores were busy and tasks waited for the disk under half of the time.
Four always run, so that a busy machine can't stop a run, and 21 at most. The measurement counts builds, drills and other people's work with no help from them.

Lint, seeds and weakened rules run at idle priority, and their time does not count as busy. Each stage has a session of its own, since Linux shares the cores between sessions first.
No table says which tests are longest: none takes much over two minutes, so the order costs at most that. The race stage starts the packages with the most test files first.

## The other changes

| change | what it gains by itself |
| --- | --- |
| One build for the weakened rules. Each changed body of a function goes behind a test of an environment variable | An estimated 4 minutes on 32 cores became 60 s on under two. All 138 were caught by their recorded seeds |
| `t.Parallel` in eight parents | The 318 s above overlap |
| `-short` runs no fleet, no older etcd and few seeds | From empty caches on two cores, which other work shared: 16 minutes, and 19 CPU-minutes. The seeds' package was stopped after 45 s in that run, and takes 80 CPU-seconds now |
| Link the binary once for all packages | Not done. All the links took 19 CPU-seconds |

## Result

A run from empty Go caches took 17 minutes 19 s on the shared machine, and 162 CPU-minutes, or five minutes of all 32 cores, not counting the fleets' detached processes.
It now includes the race detector and an upgrade from 9e8158b. Each of the 1,545 tests in the sources ran in some stage, and no subtest was only skipped.
That run failed: on two races, two tests that a slow machine broke, and changes of the same day. No drill failed for lateness. It has not been timed on a quiet machine.

The new checks paid at once. The race detector found three races in the product, of which [one let Raft's messages past a member's port](../bugs/a-peer-heard-before-the-hooks.md),
and one in a test. The upgrade drill found a new field in a request, which kept older agents from making volumes.

## Wrong guesses

- That cores were the limit. The disk gave way first: at about 15,000 writes a second, with builds writing beside the fleets, its flushes fell from 4,500 a second to 450.
- That a twentieth of the random seeds would make the simulation's tests short. The scripted ones still took 680 CPU-seconds.
- That the race detector's build could wait for idle cycles. On a busy machine it got few, and its stage ended last.
