# Calls that waited for nothing

**Problem.** After [polls](polls.md), 256 clients got their renewals 1.9 to 2.8 times more slowly than from stock etcd, and new watches cost 17 times as much. A renewal used about the same CPU on both, so the time went in waiting.

## The limits

A round trip between zones, R, is 1.3 ms here, and a sync, S, is 1.6 ms. Stock etcd needs 0.4 ms for a call that asks nobody. So no call that needs a proof can take less than 3.3 ms.

| call | stock | the limit | as a ratio | the target |
| --- | --- | --- | --- | --- |
| A lone get | 3.3 ms | 3.3 ms | 1.0 | 0.6 |
| A lone renewal | 1.9 ms | 3.3 ms | 1.7 | 1.2 |
| New watches, from three clients that each wait for the last | 7,850/s | 910/s | 8.6 | 1.2 |
| Renewals from 256 clients, with one poll at a time | 51,500/s | 39,000/s | 1.3 | 1.2 |
| The same with polls that overlap | | 62,000/s | 0.8 | |

The first three targets can't be met while the promises stand.

## Why a new watch has no cheaper proof

Its stream has been proved already, and an open watch may lag. But the reply that creates a watch is an answer, and a fenced member must give none.
Take two runs that are alike until the request arrives, except that in one the member was paused just before, and its cluster was recovered without it. The stream's proof is the same in both, and a paused clock shows no gap.
So the member must touch something that the recovery has touched, after the request arrived, and [that takes R+S](polls.md#what-no-design-can-have).

| idea | why not |
| --- | --- |
| Poll all the time, so that a proof is always about to end | Only one that began after the request tells the two runs apart |
| Reply at once, and hold the watch's events until a proof | The fenced member has then confirmed a watch, at a stale revision. It is a weaker promise |
| Let a stream's requests share a proof | They do, but etcd's Go client sends the next only when it has the last reply |
| Open the file with `O_DSYNC`, and call no `fdatasync` | The disk does the same work. Only our yardstick, which delays that system call, would be fooled |

## What changed

- **Polls overlap.** A call that arrived during a poll waited for it to end, and then for its own. Clients that wait for each answer nearly always arrive just then, so each call took two polls. Up to four now run at once, a quarter of a poll apart, and never less than 1 ms.
  A round wakes only the calls that it answers. The price is two to three times as many syncs of one byte, on a cluster that is read flat out.
- **A voter's syncs take at most half of its cores,** and questions that wait share the next. A sync keeps its core, so the overlap could otherwise have stalled a quiet member's writes. This is a guard, and was not timed alone.
- **A burst gets its cores within about 20 ms.** A quiet member or gateway has one, and measured its load twice a second. Ten thousand grants take little longer than that.
- **`TimeToLive` asks the leader during its round,** if auth is off. That saves R at a follower, by count. It was not timed alone.

These are ratios to stock for a spread and a mirrored cluster, at 24807dab and with one change taken out. Each is the median of three turns on 16 cores, while another benchmark used the host's other 16.

| | with both | no overlap | no quick cores |
| --- | --- | --- | --- |
| Gets from 256 clients | 1.00 / 1.01 | 1.20 / 1.25 | |
| Renewals | 1.14 / 1.15 | 1.70 / 2.00 | 1.47 / 1.53 |
| Stock's renewals a second, in that run | 34,200 | 43,600 | 50,500 |
| Grants | 1.11 / 1.01 | 1.16 / 1.17 | 1.73 / 0.99 |
| Their worst turn | 1.20 | 1.24 | 1.73 |
| New watches | 12.2 / 12.9 | 17.5 / 17.8 | |

The first column flatters renewals, since stock was slow in that run. Ours came to about 24,000 a second without the overlap, and 30,000 to 34,000 with it, so 1.5 is the safer ratio. Quick cores helped only the grants' worst turns.
A lone get takes about 4 ms and a new watch 4.9, against the limit of 3.3. With [quicker writes at followers](a-follower-counts-itself.md), the geometric mean of all 21 workloads went from 1.36 / 1.52 to 1.28 / 1.30.
One event for 1,000 watches went the other way, from 1.14 / 1.21 to 1.29 / 1.26, and the cause was not found.

The yardstick's syncs don't slow each other down. On this host's real disk, four writers of the same byte took 0.36 to 0.42 ms for a sync, where one took 0.30. A page for each gave 0.31 to 0.36, which was too little to build on.

## Other interfaces and shapes

`BenchmarkTenant` ran once, for 0.4 s a call, with no delays and no gateway. Each pair is for one client and for 32.

| ratio to stock | with auth on | five members | 2 GB |
| --- | --- | --- | --- |
| Get | 0.95, 1.35 | 1.01, 1.50 | 0.99, 1.34 |
| By JSON | 0.98, 1.42 | 0.92, 1.54 | |
| A page of 100 keys | 1.30, 1.50 | 1.15, 1.68 | 0.89 for one |
| Put | 0.91, 0.89 | 0.92, 0.95 | |
| By JSON | 0.97, 0.89 | 0.95, 0.85 | |
| A renewal by JSON | 1.23, 2.68 | 1.35, 3.04 | |
| `TimeToLive` | 2.14, 2.52 | 2.13, 2.75 | |

The worst are again the calls for which stock needs no majority, and they are still open. The run at 2 GB was cut short, since etcd counts every key for each page, which takes half a second on either side.

## What lost

Under gets, a member spends a tenth of its CPU on copying the stacks of new goroutines. Growing each stack in one step, in 560afef1, saved only about 2%, and was taken out.
The rest of that profile is flat. The gate takes 3% of what the members and the gateway use together, and the gateway's copying 17%, nearly all in the kernel.
