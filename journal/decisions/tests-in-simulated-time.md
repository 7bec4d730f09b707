# Tests in simulated time

**Problem.** CI had refused four of the last seven submissions. About 970 tests ran real parts against the wall clock, while up to 16 stages loaded the host. The README's test command
also took a quarter of an hour on two cores. Our first run of that command at 35b5c1e1 showed both faults: it took 13 minutes 31 s, and one test of the ledger failed, because a
goroutine wrote a file while the test's directory was being removed.

Every time here is from a 32-core VM that other work kept at a load average of 50 to 400, with the command pinned to two cores and Go's build cache warm.

## A network and a clock that tests replace

`testing/synctest` gives a group of goroutines, called a bubble, a clock that moves only when all of them are blocked. It does not replace sockets or `CLOCK_BOOTTIME`.

| option | verdict |
| --- | --- |
| A global switch that each caller tests, as in the first trial | It leaves test branches in the product, and tests of both kinds can't run side by side |
| Pass a network and a clock to every part | The cleanest form, but etcd's transport gets its dialler from a hook, and `api.Now` has callers throughout the tree. It would have changed files that every other change was editing |
| One interface in `wire/kernel`, which only a test binary replaces | Chosen. The product pays one indirect call for each dial and each reading of the boot clock. The replacement asks whether its caller is in a bubble, and which one, so each test has its own ports |

Three choices in `lab/bubble` follow from how that clock works.

- **A write never waits, and bytes arrive at once.** A goroutine that waits for a `sync.Mutex` counts as running. TLS and HTTP/2 hold mutexes while they write, so a full buffer or a delay could stop the clock for good.
  Three of the ledger's own locks are held across waits, and became `longlock.Mutex`. A test that needs a slow link puts a proxy in the way.
- **A bubble first sleeps until the real date.** It begins in the year 2000, but files and package variables carry the real time. With this, `wire/beat` needed no change at all.
- **A test's files are removed only after its goroutines have ended.** That ends the kind of failure that the first run met.

| tests | before | in bubbles |
| --- | --- | --- |
| The ledger's, on two cores | 160 s | 75 s |
| `control/admin`, one test after another | 67 s | about 7 s |
| `cli`, the same | 56 s | about 7 s |
| `control/kubernetes`, the same | 52 s | about 9 s |

The first row is one run of each. The others ran on three cores with their files in memory, so they flatter the bubbles somewhat. No check was changed. These tests stay on the real clock:

| test | why |
| --- | --- |
| `TestTheLeaderGivesUpItsConnectionsToASilentHost` | It tests the kernel's TCP |
| `TestAFloorThatHangsHidesNoOther` | A read that hangs in the kernel stops a bubble's clock |
| `TestALedgerThatIsTrulyFullSaysSoAndIsStillRead` | The file grows only at a timed commit. In a bubble writes take no time, so any number come before one |
| `TestRacingCopiesOfAnOverrideAreRecordedOnce`, `TestASpecIsAppliedAgainOnceAfterEachRebuildOfTheLedger` | They tell two events apart by their times, which are equal in a bubble |
| The agent's and the member's | They start, pause and kill real processes |
| The keeper's | They wait for no timer, but for one that already used `synctest`, and take 2 s in all |

What is lost is that work takes no time, so no timer can fire in the middle of it. The fleets of real processes still cover that.

## The 15 s that went missing

The first trial sometimes lost 15 s, with either clock. In a bubble a test's simulated time is nearly constant, so the loss stood out: 2 of 180 runs took 16 s in place of 1 s. A timer that dumped every
stack after 8 simulated seconds caught it at the twelfth try. It was a bug in the product. A replica that had found no places set out to choose the first. The leader had meanwhile chosen them and begun a
change, so the replica waited for the holders to take that change. But the loop that follows the holders starts only once the replica is open, so the wait always ran out: after 3 s in a new fleet, and
after 15 s in a rebuilt one or in the tests. A replica that is not yet open now leaves the change to the leader (`TestAStartDoesNotWaitForAChangeOfPlacesThatAnotherReplicaBegan`).

## Five minutes on two cores

**Our wrong guess was that simulated time would do it.** The command used 1,012 CPU-seconds, and two cores have 600 in five minutes. A bubble removes waiting, but not work: the ledger's tests still use
about 100 CPU-seconds, on files, handshakes and elections. So some tests had to leave `-short`.

| part | CPU-seconds before | after | change |
| --- | --- | --- | --- |
| Linking and vetting about 90 test programs | 132 | 147 | None. New packages were added meanwhile |
| The member's tests | 325 | 70 | The 102 costliest of 347 are marked slow |
| The seeded simulation | 126 | 37 | 200 seeds in place of 500, 2 in place of 5 for each ailment, and 2 replays in place of 100 |
| The agent's | 96 | 30 | 39 of 125 are marked |
| The ledger's | 108 | 55 | 21 of 155 are marked |
| All others | about 225 | 117 | About 40 are marked |

The first column joins several runs, so it is approximate. The command also runs eight packages at once in place of two, so that those which only wait overlap. At 6637cac4 it passed in **4 minutes 11 s**,
with 456 CPU-seconds. That is one run, at a load of 90 to 190, and it leaves out the first compilation. A first round of marks, at 1.2 CPU-seconds, had given 5 minutes 42 s, and the new tests of half an
hour's work took that to 6 minutes 34 s. So the figure drifts unless new tests are marked, and a third of it is linking, which no mark removes.

We considered skipping every test that starts a member, in the shared helper. That needs no marks and never drifts, but the README's command would then have run no real member. `slow.Test` is a mark of its
own, and not `testing.Short`, because the race detector's stage uses `-short` to leave out fleets and large data, and must still see these tests.

## CI's stages

Fleets ask for room before they start, and other tests don't. The two kinds ran side by side for most of a run, with the tests of other programs and a drill as well. Now they take turns: first the quick
and slow tests, then the race detector, and then the fleets. One drill at a time runs beside the first two, and lint and the seeds take idle cycles throughout. Each stage runs more at once than it did,
since it has the machine to itself.

In the first two runs, other work kept the host's load between 100 and 300. The quick and slow tests ended after 6 minutes, and the race detector's after 12 to 13. In the first run the fleets then took
12 minutes, and all passed. The seeds had not ended after 26 minutes, since that work left few idle cycles, and were stopped by hand. The layout has yet to be timed on a quiet host.

## Random sequences

`TestRandomFaultsLoseNoWrite` is the first step toward a whole fleet in one process. Three real replicas, with holders and a store, suffer twelve random blows while each keeps raising a counter.

Its first form proved nothing. With the wait for the holders taken out of the product, 40 sequences still passed. Faults piled up until the ledger answered nobody, and a ledger that is silent can't be
wrong. It now often mends everything, and has a blow that stops the running operators and starts the stopped ones. The same weakened product then lost writes in 2 of 30 sequences. The real one passed 220, with about 300 takeovers among them.

A whole fleet needs three more things. The agent must start members through an interface, in place of `exec` and a pidfd. The member must lose its process-wide state and its calls of `os.Exit`. And a
member must be killable in the middle of a write, which a goroutine is not: its files and ports would have to be cut off instead.
