# Filling joiners before they join

**The problem.** With a zone destroyed, Raft copied each database from its leader, to one learner at a time, and etcd indexed it only when it had all arrived.
Operators limited only receivers, each by its own count. In a model of the full fleet a lone voter waited 233 s for a second database at the median, and 597 s at worst.

**The roofline.** A machine takes 125 MB/s each way. So 8 GB need 64 s, and the scheduler needs about 6 s to make and attach a volume. The zone's 28 TB, onto 672 machines, need 338 s.

## Where the copy is made

| option | |
| --- | --- |
| Several learners at once, each sent the leader's snapshot | They share the leader's link, so the first is done later, and the last no sooner |
| The leader has a follower send Raft's snapshot | Raft still decides when, and nothing can wait for a turn |
| The agent copies the file, and the member then boots on it | The index is again built afterwards |
| **The running joiner gets a snapshot from any voter, before it is added** | Chosen. Membership changes stay as they were, and each is now brief. If it fails, Raft's own snapshot is still there |

## Turns

An operator's queue has one resource for a step, and does not see the other operators' copies. Members see all of their machine's, so they take turns by locks on files. A joiner that has its
own machine's turn tries each source, and gives the turn up if none is free. So nothing deadlocks, and the source is chosen at the last moment. A copy that gives way to an urgent one is
slowed and not ended, so no bytes are lost.

A flow model of 4,000 clusters of 2 to 8 GB, with 600 that lose quorum, one second a step. It allows 7 s before the first copy, and 5 s a GB to install one, or 1 s with the index ready. It has no pacing or failures.

| change, each alone | lone voters' second database: median, p90, worst, s | full size, s |
| --- | --- | --- |
| None | 233, 376, 597 | 1,012 |
| Any source, and joiners side by side | 204, 302, 376 | 579 |
| One turn at each end | 91, 223, 759 | 988 |
| That, with lone voters' copies urgent | 75, 108, 159 | 990 |
| The index built meanwhile | 221, 370, 604 | 1,001 |
| Placing by bytes | 235, 370, 625 | 999 |
| **All of them** | 57, 84, 136 | 498 |
| All, with two routine turns each way; with three | the same | 553; 493 |
| All, and the wait for a silent zone | the same | 504 |

**Full size misses its target in this model:** 1.47 times the disks' limit, against 1.3. Sending needs as many link-seconds as receiving, so every link would have to be busy
at both ends all the time, and a copy has only one to four sources. More turns did not help. A network that is faster than the disks would. The worst lone voters share a machine with another, and wait for its copy.
The wait for a silent zone costs 6 s in all, since clusters that lost quorum use the disks meanwhile, so it stays.

## Indexing while the pages arrive

The pages of a bbolt file are in no useful order, and free ones hold stale rows. Sending rows and building the file at the receiver would have given up the proof that the file is the source's.
So the source sends its keys a second time, in order and without values, spread evenly among the pages. etcd's own code indexes them in a store of its own. The install then checks that the file has
exactly those rows, takes the index over, and lets etcd read only the rows with leases and the last one. That needs no fork: it sets two private fields.

One lone voter of 1.02 GB in the `reference` world, at 200 writes a second, on a host with a load average of 35 to 55; one run each.

| | transfer, s | then until it votes, s | in all, s | times the link's 8.2 s | full size, s |
| --- | --- | --- | --- | --- | --- |
| Raft's snapshot | about 8.2 | about 6 | 14.3 | 1.75 | 35.9 |
| Filled | 8.6 | 1.1 | 9.7 | 1.19 | 26.7 |

What remains is three scans from memory: the checksums, bbolt's free pages, and the check of the index. At 8 GB this makes 76 s, or 85 s at the pace below, and 7 s more before the copy begins. We did not run that size.

## Other clusters' writes

A [paced copy](pacing-repairs.md) met its disk's cap every few seconds, and each meeting holds every sync. It now stays at 105 MB/s or less for 30 s after one.
`scripts/capped-disk` with `scenarios/capped-machine.yaml`: 2.0 GB onto one disk of 125 MB/s, which needs 16 s. The load average was 40 to 110, which itself raises the first figure, so two runs each settle little.

| | write p99 before and during the repair, ms | the first cluster is whole, s | both are, s |
| --- | --- | --- | --- |
| Raft's snapshots | 8 and 19; 14 and 21 | 29; 29 | 29; 30 |
| Filled, in turns | 12 and 19; 11 and 67 | 13; 16 | 22; 26 |
| And the longer calm | 10 and 14; 15 and 18 | 13; 15 | 23; 30 |

## What went wrong

Raft's snapshot takes over from a fill that fails, so the first two of these passed every check and only cost time. A test now counts the fills.

- The turns were first locks on a file that was open for writing. An agent ends a member that writes outside its volume, so every copy of over a second was killed.
- The call to the source stayed open for the whole copy. A peer port closes a connection after 5 s of silence, and the client pings after 5 s.
- Raft takes no snapshot that leaves the receiver out, so the joiner adds itself as a learner. That reached its log, and its agent then took the database for another log's.
