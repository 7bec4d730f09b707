# The product shows where its time goes

**Problem.** [The table for release 0.1](where-the-time-goes-in-0.1.md) needed a patch of timers and a dozen scripts. A person with a slow recovery in production had only a line in one operator's log. The drill's own polling was also 16% of the operators' profile during the recoveries that it timed.

## Where the stages are kept

| option | verdict |
| --- | --- |
| In the certificate | It is written in the middle of the recovery, so it could have only the first half. It must not change afterwards |
| In the record, with the opening | That adds bytes to a write on the way to the first client's, and lacks the gate |
| In the operator's log, as before | It is lost with the host, and a drill on other hosts can't read it |
| **Under a key of its own, beside the certificate** | One small write, once no operator has a gate left to open. Release 0.1 never reads that key, so it needs no new version of the fleet |

The price is that an operator which stops within those seconds loses the timeline. All times are from one operator's clock. The members' own parts, such as each sync of a carry, are not in it.

## The drill

The least possible time is counted from a round trip and a sync that the drill times before its traffic starts. It is the bound of the hardware, and not of today's design, which takes 16 round trips and 17 syncs.

Hosts are sampled every 50 ms from `/proc`. Having agents keep such samples would have cost every idle fleet CPU, so other hosts run `drill meter`, and `drill merge` reads their files.

We first meant to stop the drill's polling for a fixed two seconds. That would have hidden the time to a second voter, which can be under one. It now stops only until its clusters take writes. A shard also asks only for its own clusters, where it used to fetch the whole fleet.

## The storm

This is the drill's own table for `storm` with seed 933, near commit d32eb3e8, on one 32-core VM. It is the worse of the two runs on a quiet host, and [the manual](../../docs/reference/performance.md#the-storm) has all three beside those of release 0.1. Every check passed, and none of 66,589 acknowledged writes was lost.

| time to writable, ms | p50 | p99 | least possible |
| --- | --- | --- | --- |
| **60 that lost quorum** | 403 | 706 | 153: a wait of 150, three round trips of 0.9 and a sync of 0.4 |
| Their first outage | 403 | 444 | the same |
| Their later waits | 0 | 263 | 0 |
| 60 that kept quorum, which had no later waits | 29 | 459 | 155, for those that lost their leader |

| lost quorum, ms after the fault | half | 90% | last | own length: p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| verdict | 164 | 164 | 164 | 164 | 164 |
| looked | 186 | 195 | 202 | 22 | 38 |
| closed | 216 | 227 | 230 | 27 | 41 |
| sealed | 232 | 252 | 255 | 21 | 33 |
| decided | 260 | 297 | 299 | 32 | 50 |
| started | 321 | 362 | 371 | 55 | 97 |
| opened | 350 | 382 | 389 | 23 | 38 |
| serving | 365 | 396 | 409 | 15 | 38 |
| **first write** | **403** | **433** | **444** | 38 | 102 |
| two voters | 2,268 | 11,968 | 15,035 | 1,870 | 14,644 |
| full size | 25,780 | 37,564 | 41,162 | 21,738 | 38,893 |

| writes, ms: p50 / p99 | before | first outage | repair | after |
| --- | --- | --- | --- | --- |
| Lost quorum | 4.4 / 12 | 158 / 2,009 | 4.8 / 46 | 6.1 / 18 |
| Kept quorum | 3.8 / 11 | 163 / 2,009 | 4.8 / 48 | 5.3 / 18 |

Until the 90%, the host's processors spent 37% computing, 20% in the kernel, 5% on the network, 6% waiting for the disk and 32% idle. Its disk was busy for 74% of that time, and it dropped no packet.

The first 90% waited for the verdict (40%), members and keepers (23%), the ledger (21%), the client (10%), and the alarm and first look (5%). The last six lost their extra time mostly in later waits (46%), which we did not trace. Five of them belonged to one operator.

So the first outage is 2.9 times its limit. No one stage after the verdict stands out, which is the case for taking stages away and not for tuning them.
