# A storm of six thousand

**Problem.** With 40,000 modelled clusters, 6,000 hot recoveries took 14 to 16 s (p99), against a target of 4. Once a cluster had closed it took 0.4 s. The
rest was the wait for its one look, with the operators' 8 cores full. A run on another day had taken 10.4 s, so only runs that took turns are compared here.

**Roofline.** A thin prototype needed 8 to 15 core-seconds for 6,000. The surviving operators also hear 6,688 machines, which takes about 2 cores. So
1 s of suspicion and 15 core-seconds on the other 6 cores is 3.5 s, and 4 s allows 3 ms of CPU for each recovery.

| on a quiet 32-core VM | p99, s | core-seconds | less 2 cores for reports, ms a recovery |
| --- | --- | --- | --- |
| ee5b8ee, seeds 1 to 3 | 16.4, 13.9, 15.4 | about 110 to 130 | 13 to 16 |
| The first round, below: seed 1, three times | 12.3, 11.3, 13.5 | 92, 86, 105 | 11 to 13 |
| Both rounds, and leases from wardens: seeds 1 to 3, in turn with the first row | **6.8, 6.8, 8.5** | 52, 53, 67 | 6 to 8 |

A run takes two minutes, and a busy VM can't start it at all. So the profiles are from 4,000 to 10,000 clusters on a busy one (`sim model --profiles`), and **most changes were not
timed alone at 40,000.** Each row says what was.

## The first round: what reading the code suggested

| change | by itself |
| --- | --- |
| Floors are checkpointed in packed pages, not as JSON under a key each | `BenchmarkCheckpoint` at 40,000: 1.34 s to 0.36 s, on a busy VM |
| A machine that is suspect stays so until it is heard. The storm made the operator late, and the allowance for that took the suspicion back | Without it 14.6 s in one run, on a more contended host, against 11.3 to 13.5 s |
| The scheduler is watched, not listed; records are not copied to be read; a line gives up the HTTP server's buffers and shares its room for reports | With the pages, an operator at rest went from 2.7 to 1.9 GB |
| One check of the ledger's sightings serves all who wait; peers are asked for floors in batches; a command needs one goroutine, not three; the timeline plans no mirrors | Not timed |

Together they gave memory, and little speed. Each operator's pages are its own, so that the owner of a cluster still stores floors that only it has heard. One page for all would have needed
either races or an owner that lacks those. The checkpoint's period and the reports' are as they were, and so is rule 7's window.

## The second round: what the counts showed

Closes for each half second, and looks for each recovery, found more than the profile did. It was flat, but some of its work should not have been there at all.

| fault | how it showed | change |
| --- | --- | --- |
| A report that came before a command's goroutine had started brought a real look, with a handshake | 55% of 1,512 recoveries took two looks. Now 5 of 18,000 | A queued command counts as under way, and reports don't wake a worker that waits for its replies |
| Repairs waited 5 s at most, and then 34,000 clusters got workers | In one run closes fell from about 1,000 to 450 a second, some 4 s after the fault | The hold grows with the clusters that are down. It begins when 8 machines miss their reports together |
| Probes of 3,344 dead machines, which no hot recovery waits for, ran beside them | About a tenth of the profile | 16 at a time while a recovery waits for its look. Most dead machines are then called silent only after the hot recoveries, which delays the other kinds |
| A recovery that needed another look queued behind those that had not begun | The slowest seal took 7 to 11 s; now under 0.5 s | It goes first |
| Picking a keeper looked up each machine of the dead zone, at every plan | Grows with the square of the fleet; 1% of the profile at 10,000 | The index passes over them |
| A beat that an agent was asked to leave out counted as lateness | A dead operator's share was taken 0.5 to 1.8 s after the fault; now 0.7 to 1.2 s | It does not |

[Leases from wardens](wardens.md) came in between the rounds, and took the last stage from 85 ms to 4.

## Tried, and not kept

| | result |
| --- | --- |
| `GOGC=400` | 10.6 s against 11.3 to 13.5, for 4.1 GB at rest against 1.9 |
| Four Go processors for each operator, since two share eight cores | 14.0 s |
| Huge pages for the heap, on one operator of two in the same run | 5% less CPU at rest and 7% in the storm, in one run: too little for advising the kernel by hand |
| The next version of Go's JSON package | 21 µs for a record of 1.7 KB, against 26. Decoding records is 2 to 4% of the profile |

The wrong guess was that encoding and the ledger were the cost. They are about a tenth.

## Still short

- **6.8 s misses 4 s.** What is left is flat, and much of it is cache misses. In the last profile, at 5,000 clusters, collecting garbage was 17%, reports 9%, surveys of the hints 7% and
  planning 6%. Halving it again takes hints and records that are found by number and not by name, and a look with fewer goroutines and copies.
- **At rest, 1.5 to 1.9 cores and 1.9 GB miss 1.25 and 1.35.** Each volume is held in five places: twice from the scheduler, twice from reports and once on record. Each line has a stack and a TLS connection.
- The model now starts 64 agents at a time, each asking for its lease once its lines are open. That may flatter the memory, since an agent that asked sooner left a second connection for a minute.
- Operators and a model that are all starved can still call live machines silent, and then spend the CPU on handshakes with them. It happened to most runs of 8,000 clusters or more on 8 shared cores, before these changes and after. In one the model itself panicked, and the message was not kept.
- The seeded simulation does not run `core/liveness`. An operator's memory over hundreds of recoveries was not measured again.
