# Only a request or trouble gives a member work

**Problem.** With 50 members, the whole product took 26 millicores a member when idle and 39 at 7.5 writes/s, beside stock etcd's
21 and 47. The targets were a third of stock and a half. Profiles showed waking, not work: half of an idle member's CPU, half of
an operator's and 60% of a gateway's was Go's scheduler and its monitor thread. A member also held 105 MB after 17,000 writes.
[An earlier entry](quiet-members.md) has the first round of this work.

**The limit.** A wake-up costs about 0.1 ms on this VM, since every cache is cold. A member must wake four times a second, or a
pause of 300 ms could fall between two signs of life. With a heartbeat and a word to the gateway each time, that is about 1.5 millicores.
A bare program that syncs a write on five machines adds 1.3 a member at 7.5 writes/s.

## What each change gained

Each row is the product with one change left out. Eleven fleets of 34 members ran at once on a quiet 32-core host, three times, and these
are the medians in millicores a member. Compare only within the table: [performance](../../docs/reference/performance.md#cpu-and-memory) has a fleet by itself.

| left out | member, idle | at 7.5 writes/s | also |
| --- | --- | --- | --- |
| Nothing | **3.6** | **13.4** | Operators 8.6, gateway 1.0 under load, 18 MB |
| One beat for all of a process's timers | 7.0 | 16.6 | Operators 10.1 |
| Raft ticks only on that beat | 5.9 | 15.4 | |
| No poll for watches that are behind | 4.6 | 14.2 | |
| 20 ms of slack for the monitor thread, and not 1 | 4.0 | 15.1 | |
| Links that go both ways, and no probes | 3.9 | 14.5 | 23 MB |
| Fixed gRPC windows | 3.6 | 13.4 | Gateway 1.3 |
| Few cores and a slow monitor for operators and gateways | 3.7 | 13.4 | Operators 15.0, gateway 1.7 |
| All of it, and reads that commit (324fe35) | 9.5 | 22.8 | Operators 14.3, gateway 2.9, 22 MB |

The first row also undoes the chores' shared beat, which is older than this work.

## Who vouches for a member

The plan was to stop Raft's ticks altogether while a peer's machine vouched for it. A trial of that had reached 1.8 millicores, with chores every 2 s.

| option | verdict |
| --- | --- |
| Agents beat to each other | A machine's 17 members have 26 pairs of leader and follower, and peers on about 59 machines. There is nothing to merge, and it would be a second detector |
| The operators vouch | They can't see a cut between two machines. And their death would wake all 17,000 members at once |
| **The leader's own heartbeat, on the beat for which it wakes anyway** | It passes through Raft's loop, the process and the real path, so a hung disk, a pause and a cut all still stop it |

So Raft ticks every 250 ms while all is well. Trouble restores 100 ms and never more, and a follower that is down is no trouble. So neither overload nor a dead
zone can cost more than every member used to. A voter now first asks after its leader at 550 ms and not 300, which leaves a late heartbeat 300 ms where it had 200.
It makes up the ticks that it missed, and the time-out still runs from the last message.

That has two prices.

- An idle leader that stalls is replaced after 0.75 to 1 s, where it was 0.9 to 1. Counting from when the next heartbeat was due would have mended that, and slowed every real failure.
- A voter used to bear out the operators' word that a peer is down by 110 ms of silence. A resting peer is silent for longer, so the voter asks it for a heartbeat, and waits for the answer.
  At first that added 20 ms to every recovery. Now the operators send word of their doubt before their verdict, and the wait falls within theirs.

Recoveries are no slower. A tenth of the storm ran three times each way, in turn, on a busy host with its disks in memory and the `instant` world. The p99 time to writable was
0.37, 0.26 and 0.32 s with rest, and 0.38, 0.34 and 0.36 s without. An idle leader whose process was stopped was replaced in 0.81 to 0.94 s, in eight trials.

Chores stay at twice a second, and the check for revoked clients at once a second. Slower ones would widen rule 7's window, unless a shared page carried the floor.
On one beat they wake nobody, so that page was not built. It would save about 0.8 millicores, the cost of sending and reading the state.

## The monitor thread, without root

The earlier entry says that slack can't be kept to the monitor, since that starts threads which inherit it. It can: the process keeps four idle threads, so the monitor seldom starts
one, and takes the slack off any new one at its next beat. The monitor then no longer takes the only core from a sync in time. So a sync first lets the messages leave,
and its time counts as load, which gives a member on a slow disk a second core.

| option | verdict |
| --- | --- |
| 20 ms for an agent | No: 17 volumes that hang would each keep its core for 40 ms, and its rack would be judged down |
| 20 ms for an operator | 15% less CPU than 0.5 ms. It has 4 ms, since a thread that is started in a storm keeps the slack until the next beat |

## Links

One connection for a pair would put heartbeats behind up to 16 MB of entries, and needs a rule for two that dial at once. So each member dials one, entries take the first, and
all else the second. They sit beneath etcd's own handling of peers, which leaves it removal, redialling and older releases.

## Memory

Keeping fewer entries would have made a returning volume need a full copy sooner. So Raft reads a log whose newest 0.5 MB are in memory, and the rest in the files, found by
term and index. Raft reads those in its own goroutine, so the bytes in flight to a follower are bounded at 16 MB. Leaving empty entries in memory and filling them in as they
are sent would have avoided that, but one path that forgot to fill them would corrupt a follower.

After 21,000 writes a member held 34 MB, which was more than we expected. A third was garbage, which a quiet process keeps until Go's collection two minutes later. Collecting once a burst has ended gives 25 MB.

## What we left

Both targets for CPU are missed: under load narrowly, and idle by far. With 50 members the operators alone take most of what the idle target allows.

| option | gain | why not |
| --- | --- | --- |
| Commit the database every 30 s | 2% of a member's CPU, and 41% of its bytes written | The size that the quota and the planner see would be 30 s old |
| Tell a follower of a commit with the next message | Up to a tenth, in a trial | Its floor would be older |
| Send entries to a bare majority first | 15%, in a trial | An override could lose more |
| Calls between operators on a line, not HTTP/2 | Up to a quarter of their 0.25 cores | That cost does not grow with the fleet |

## What it broke

Reading older entries from disk needs a new Raft node at each boot. The check of an arriving snapshot wrapped the first node, and was dropped with it, from commit 8a57d20 to 9034094.
A wrong leader could then overwrite the last right copy. One fault test caught that in one of its two runs, since its member usually catches up from the log. The outside check did not: it
has no wrong copies. `TestASnapshotIsCheckedBeforeRaftTakesIt` now sends a running member a bad snapshot.
