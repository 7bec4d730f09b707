# A store that stays small and cheap

**Problem.** A large database gets a snapshot every 23 hours, and 24 snapshots were kept: 23 days, with about 300,000 segments. Every 40th round the agent listed all of those before it uploaded, and had a minute for it.
On a stand-in that takes 0.2 s a page, as S3 does, uploads stopped for good. If the listings did finish, the full fleet would pay about $77,000 a month, by arithmetic. No benchmark showed it, since their stores were minutes old.

| change | gains, each month | how it is known |
| --- | --- | --- |
| Retain a large database by time alone | About $63,000 | Arithmetic. Scaled down to a retention of 15 s, the oldest segment was 19 s old, where it had been 104 s |
| List one page in each check, and from the newest snapshot elsewhere | About $3,000 more | 747 listings a day were counted. With 23 days of keys in the stand-in, 7 minutes took one page, and the longest pause between uploads was 5 s |
| Take the reply's MD5 as proof of an upload, in place of a `HEAD` | $690 | A real fleet of six busy clusters on SeaweedFS, for 300 s: 300 `PUT`s both before and after, and 60 `HEAD`s of the archive where 9e8158b made 360 |
| Delete in batches. The library sent a `HEAD` before each `DELETE` | $690 | 17 batches a day were counted |
| Parts of up to 32 MiB | $250 | 414 fewer `PUT`s a day. An agent holds up to 48 MiB more during a snapshot |
| Check the store's owner with a `HEAD` | $200 for 1,000 agents | Arithmetic |

The [total](#the-total) is $10,777, and four fifths of it is one `PUT` for each cluster every 6 s.

| not done | why |
| --- | --- |
| One object for all of a machine's leaders, which would save about $6,500 | A cluster's objects could no longer be listed, encrypted, pruned or erased by themselves |
| Upload less often | The archive would be further behind. It is a flag |
| An index object that names the archive's end | It doubles the `PUT`s, and two leaders would need a lock |
| Retain small databases by time alone too | After a long outage the first snapshot would delete all but one of the others, to save at most 1.5 GiB |

**No listing before an upload.** Shorter listings were not enough, since a store can be slow or fail at listing alone. All of an archive's readings now run beside its rounds, and the next round takes in the result.
A new leader does need to know where the archive ends. Members already hear that from each other, to know how much log to hold back. So after half a second the agent goes on from that word, which is at worst too early: segments may overlap.
It still waits for a listing if its member has had no word, as after a restart of all of them, and for one listing of the store's owner after its own start.

**The price.** The check every 5 minutes sees only the last 800 segments. The loss of an older one is found by the hourly turn for a backup.

**Wrong guesses.**
- The round was taken to be 7 s, as its flag says. It is 6 s, so that the archive is at most 7 s behind. That is $1,230 of the budget, and it took the last four changes to win it back.
- Google changes `Accept-Encoding` before it checks a signature. Giving the SDK a signer that leaves it out did nothing at first, since the client had already built its schemes around the old signer. Only a server that really checks signatures showed it.
- Two SeaweedFS servers on different addresses emptied each other's stores. Their parts meet through sockets that are named for their ports.

**Azure** costs 12 MB of binary, 150 KB that each process allocates at its start, and 21 more modules. Its emulator can't begin a listing at a key, and a wrong start would hide segments, so there each listing reads the whole archive.

## The total

This is for 4,000 clusters of 5 GB that all take writes, 30,000 a second together, with the default settings.
The prices are S3 Standard's list prices in us-east-1: $5 for a million writes or listings, $0.40 for a million reads, and $0.023 for a GiB. A month has 30 days.

| what | one cluster, a day | the fleet | a month |
| --- | --- | --- | --- |
| `PUT`s of the archive | 14,400 | 667/s, 99 MB/s | $8,640 |
| Other `PUT`s and `POST`s: snapshots, records and batches of deletions | 251 | 13/s, 278 MB/s | $170 |
| Listings | 747 | 35/s | $448 |
| `HEAD`s and `GET`s | 7,300 | 338/s | $350 |
| Trial restores, and the operators' own objects | | 7/s | $20 |
| Snapshots held | | 43 TB | $921 |
| Archive held | | 11 TB | $228 |
| In all | | | **$10,777** |

The second column was counted in front of SeaweedFS, by `go test -tags external -run - -bench ADayOfOneCluster ./internal/node/backup`. That makes a day's calls to the store, with no member running.
The rest is arithmetic, which adds the busiest clusters' extra snapshots. Traffic is taken to stay in the region, and to pass no NAT gateway.

Most of it follows `--archive-every`: with `13s` the first row halves, and the archive is 6 s further behind. A cluster that takes no writes makes almost none of those requests.
A bucket that encrypts with KMS gives no MD5, so each upload takes a `HEAD` too, for $690 more.
