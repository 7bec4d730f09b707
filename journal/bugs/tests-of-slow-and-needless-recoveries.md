# Tests of slow and needless recoveries

**Found by** a review of the known issues. Twelve rows on speed and resources had no test. All of these bugs stay open.

| test | cause | a trial change that made it pass, and why that was not kept |
| --- | --- | --- |
| `TestOperatorsThatKeepStallingStopTakingTheLedgerOver` | A takeover waits for 0.7 s of quiet, however many there have just been | Doubling that wait. It delays the takeover after a real death, which every recovery waits for |
| `TestVotersOnOneJammedDiskAreNotRecovered` | Voters that commit nothing for 10 s are recovered, even if all are as slow | Adding a multiple of their latency. That of a hung disk grows without end, so it needs a cap, which only moves the limit |
| `TestStreamsThatNobodyReadsStayWithinTheLimitOnReplies` | Only single replies take a share of the budget | Holding large messages back. Slow watchers would then hold up other clients, as slow readers do |
| `TestWritesLeaveTheMemoryOfAMemberThatSendsACopy` | The receiver needs every later entry, and the log's files may be purged | Leaving them to the files anyway. Unless those are held too, a copy under load is begun again and again. If they are, a shared disk fills |
| `TestAVoteIsNotHeldUpByOneConnectionThatHasLostAPacket` | All votes take one connection, and wait for TCP's back-off there | Sending them on both links, as measured below |
| `TestAnOperatorThatIsShortOfCPUGetsThroughItsHandshakes` | An operator works on handshakes that their agents have given up, and they try again at a fixed rate | Doubling the agents' wait. After a long pause of an operator, its machines would be unheard for minutes. Accepting connections more slowly did not help |
| `TestAScatteredDatabaseIsCopiedInLargeReads` | The walk follows the keys, and new rows go to any free page. Random overwrites with compactions leave reads of 4 KB | None was tried |

The stalls, the jam, the back-off and the cost of a handshake are made up by those tests. Each shows one way to its row's symptom, and perhaps not the way of the run that was seen.

**A second reader** found the three rounds that 567e5f3e gave `TestWritesLeaveTheMemoryOfAMemberThatSendsACopy` as strict as its one. The first round is the old test, with the same limit and wait. A member must now stay under that limit after each of three, and the test still fails if the symptom never shows.

**Elections under loss.** Three members lost 3 of 16 packets between them, in a network namespace, and their leader was killed. These are seconds to the next commit, in about 300 runs each on a busy host.

| | median | p90 | the slowest three |
| --- | --- | --- | --- |
| As it is | 1.2 | 2.0 | 3.4, 3.9, 7.1 |
| Votes on both links | 1.1 | 1.8 | 2.9, 3.4, 3.6 |

The 17 s of [the check that found it](../decisions/a-check-of-offers-and-backlogs.md) did not come again, so nothing shows that the change would end them.

**Rows that still have none.**

| row | why | what shows it |
| --- | --- | --- |
| The operators' network queue | It filled in the tunnels of real VMs. Loopback has no such queue | `scenarios/harborline.yaml`, on many hosts |
| 40,000 clusters | It is a measure of CPU at that size | `scripts/tenfold` |
| Full cores, and a zone that counts as sick | [The one such verdict](../decisions/the-real-sizes.md) was on VMs whose host withheld CPU, and the network may really have been late. An echo leaves a starved process out, but a starved kernel looks like a slow network | `scenarios/storm-dense.yaml` for the waits, and nothing reliably for the verdict |
| Copies at a quarter of the disk's speed | [The cause was not traced](../decisions/the-full-fleet-again.md) | `scenarios/storm-real.yaml` |
| Waits during a large adoption | They probably came from [the measuring test's own watch](../decisions/adoption.md) of stock etcd | `TestTimesOfALargeDatabase`, with `-large-mb 2000` |
