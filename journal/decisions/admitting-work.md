# Admitting work at a member's own pace

**Problem.** A member began every call and every handshake as soon as it arrived. Three measurements of release 0.1 showed what that costs.

- Twelve clusters that could take about 5,800 puts a second acknowledged none when they were offered 16,000. The members spent all their time on writes whose callers had left.
- When a zone died under 6,000 connected clients, their handshakes kept the survivors from hearing each other. That caused 30 needless recoveries, each of which cut every client off again.
- A thousand puts of 1 MB at once took one member to 4.4 GB, and 797 of them failed.

## When to refuse a call

| option | verdict |
| --- | --- |
| A fixed number of calls at once | A member that shares a core with eleven others answers 400 a second, so 256 calls take 0.6 s. One that answers 20,000 a second over a link of 20 ms needs 400. No number suits both |
| Refuse whatever has queued for over a fixed time, as CoDel does | It refuses an ordinary burst, and every call that an election has held up |
| Refuse whatever would wait for over half of its time-out | It refuses 800 writers that each wait 0.8 s of their 1 s, all of whom are answered today |
| Serve the newest first under load | The old calls are refused late and not at once, and closed loops starve |
| **Refuse nothing until callers are seen to give up, and then refuse at once by the predicted wait** | Chosen. Work that fits never meets the rule. The price is that the first time-out's worth of an overload is not refused at once |

The number of calls under way follows their time, with a target of 0.1 s. A fixed target would starve a member on a slow disk, where even one call takes longer. So the target is at least three times what calls take when at most eight are under way. A limit that has shrunk for no gain ends at eight, measures that time again, and grows back.

Two things were wrong in the first version, and the model on fake time found both. A call whose caller left gave its place back, though its entry was still in Raft's queues. At 100 calls a second with a time-out of 0.5 s those queues then never drained, and nothing was answered. Such a call now keeps its place until a later one has been answered. Four calls may always begin, or the first writes after an election would wait for places that only dead calls hold. The least width was also 16, which let the target rise to 0.48 s on that member.

The first version also forgot an overload whenever its queue was empty, which happens after each large batch of answers. Offered 12,000 puts a second, it let 800 to 2,300 a second time out. Remembering the overload for a second brought that to 300 to 460, in one run of each on a busy host.

## Where a call waits

gRPC reads a request before it runs any interceptor, and it accepts a stream's whole window whether or not anyone reads.

| option | verdict |
| --- | --- |
| An interceptor | The request is in memory by then |
| gRPC's tap | It runs on the connection's only reader, so it can refuse but not wait. It is used for refusals, which then need no goroutine |
| Stop reading the connection | That holds up the same client's renewals, and the rest of the requests that have begun |
| Limit the streams of a connection | Watches count against that limit for as long as they last |
| A stats handler | It can wait but not refuse, and it is called for every message |
| **Wrap the handlers in etcd's service descriptions, with a window of 64 KiB** | Chosen. A larger request takes one more round trip to the client, as on a new connection to stock etcd |

Nothing says how large a request is before it is read. So each reserves the largest size for the microseconds in which it is read. The first bound on requests under way was 64 MiB. On a disk that took 40 MB a second that was over a second of work, so the member called itself slow and the gateway cut its client off. It is now 16 MiB.

## Handshakes

A cap of 16 whole handshakes had ended the loop of recoveries in a prototype. But 16 silent connections would then shut every client out, and clients that are 50 ms away could join at only 320 a second. So a handshake holds a turn only while it computes.

A plain semaphore around that does nothing on one core, since each goroutine runs until it blocks and none ever finds the turn taken. Passing the turn by a channel is no better, since Go looks at the network only when nothing is ready to run. So a handshake yields once it has its turn, and a turn is passed on through a pipe that Go polls together with the sockets.

A join is spread thinly: in a profile of 3,000 of them, 29% was the handshake, 14% the collector, 7% the growth of stacks, and 3% the reading of the certificate's and the revocations' files. etcd's Go client keeps no TLS sessions, so resuming them would gain nothing. Each connection now has a read buffer of 4 KiB in place of 32, and the member collects half as often while handshakes wait. A join then took 1.5 to 1.8 ms, against 1.9 to 2.2 ms without those two changes and 1.6 to 2.3 ms in release 0.1. The host was quieter during the first of those three, and two pairs of runs on a busy host showed a gain of only 2%. So a join is not shown to be cheaper than in 0.1, and what a crowd gains comes from the order of the work.

## What still stands in the way

[The figures](../../docs/reference/performance.md#under-pressure) miss the aim of 80% of the peak at four times the capacity. With small puts the clients' two cores fill up first, so that run does not measure the member. With puts of 16 KB the member keeps 47 to 77% of its peak. A refused request of up to 64 KiB still arrives, and 130 MB a second of them are decrypted and thrown away. That is the likely cause, and was not profiled. A smaller window would end it, at the price of a round trip for every put of that size.

## Late renewals

etcd's transport between members is HTTP/1, so each renewal that a follower passed on had a connection of its own. With 3,000 clients a leader had 2,881. The peers' port has always offered HTTP/2 as well, so those calls now share a connection, with a leader of release 0.1 too. A new call that carries a batch would save a little more CPU, and would need the fleet's version.

## Why a burst takes over two seconds to end

A trace of the queues through a burst, on a busy host, suggested a cause. Each call that is abandoned while under way takes one from the width. The first time-outs come all together, so a width of 160 to 240 falls to 8 within half a second. Eight calls make small batches, and a member that shares its core then answers a tenth of what it could, for a second or more, while the retries pile up. Up to a quarter as many calls as are answered also time out, where they should have been refused.

Three changes were tried: a quarter as much shrinking for each abandoned call, a least width of 32 or 64, and a shorter wait in the queue. One run had a sixteenth of the time-outs at twice the capacity, but its bursts took longer to end. The host was too busy to tell any of them from noise. So they were compared in the model on fake time, with clients that try four times, twelve seeds each, and stalls that stand for a shared core. The cells give the mean time until no call needs a second try, in seconds.

| | 600 calls a second, no stalls | 600, stalls of 40 ms | 400, of 80 ms | 200, of 80 ms |
| --- | --- | --- | --- | --- |
| As it was | 1.5 | 1.2 | 1.2 | 2.0 |
| The width shrinks a quarter as fast | 1.5 | 1.3 | 1.3 | 2.3 |
| The least width is 32 | 1.5 | 1.3 | 1.7 | 2.3 |
| A call may queue for a quarter of its time-out, in place of half | 1.4 | 0.9 | 1.0 | 1.9 |
| **And one that has queued for two fifths of it is refused at its turn** | 1.0 | 0.8 | 1.0 | 1.7 |

So the guess about the width was wrong, at least in the model: what a wider one begins, it also lets time out. The shorter queue was kept. It answers 1 to 8% fewer calls around a burst, since it sheds the backlog that the longer one worked off afterwards.

## Finding an overload before anyone gives up

The member refused nothing until callers timed out. At twice the capacity the queue holds one time-out's worth of work after 1 s, and the call that arrives then times out at 2 s. So the backlog grew for twice as long as it had to. A call is now also refused if its predicted wait is longer than its whole time-out, since that is not work that fits. The model had 750 calls a second, a burst of 3 s, and clients that try four times.

| at twice and at four times the capacity | the most calls pending | timed out | answered |
| --- | --- | --- | --- |
| As it was | 1,510 and 3,034 | 105 and 87 | 4,030 and 4,060 |
| Such a call is refused | 836 and 1,953 | 105 and 87 | 4,031 and 4,060 |
| **And it counts as a caller that gave up** | 836 and 1,953 | 0 and 0 | 4,113 and 4,134 |

After a burst of only 1.2 s, the last form answers 5% fewer calls, and is back to normal in 0.6 s against 1.2. A call with a time-out under 0.5 s does not count, or one impatient client could have others refused.

Real fleets ran three times each way on a host that was too busy to settle it. In the calmest pair, writes were normal 3 s after the burst, against 4 s before. In the other four runs they were not normal after 5 s, with either build. **The clients' own process had stalled in those:** tries with a time-out of 1 s took over 2 s, and for up to 1.5 s no call ended at all. In an earlier run of the old build, the members' cores were 46 to 69% busy while the clients' were full. So on two cores this test measures its clients too, and a smaller backlog is the one help that a member can give them.
