# Which member a client gets

**Problem.** The gateway chose a ready member at random. So clients in a living zone lost their calls when another zone died, which was 39% of the failures, and then waited a second for the gateway to notice.
And a write at a follower takes a round trip more than one at the leader.

## The limit

R is a round trip between zones, and S a sync. A commit takes R+S at the leader, in a mirrored cluster too, since every write leaves its zone.

| the client's zone has | through its own zone's member | through the leader |
| --- | --- | --- |
| The leader | R+S | R+S |
| A follower | 2R+S | 2R+S, and every read R more |
| No member | | 2R+S, and 3R+S through a follower |

So the leader is never better than the own zone. It wins only where the zone decides nothing. An earlier trial had the leader ahead because its gateway was near every member.

## Measurements

On a quiet 32-core host, one run each. The fault in `storm` came at 10 s, and the run was cut short 14 s later. Writes were proposed again, and verdicts heeded, in all four.

| the gateway prefers | requests that failed at the stable address in `storm` |
| --- | --- |
| Nothing, before any of this | about 2,000 |
| A member outside the majority's zone | 37: 25 cut, 12 timed out |
| That, and then the leader | 82: 80 cut, 2 timed out. Every leader starts in the zone that dies |
| Its own zone, z1 | 0 |
| Its own zone, z2, where 15 clusters have no member | 4 timed out. The cause was not found |

Cost against stock etcd, with R of 1 ms and S of 1.5 ms, and a gateway with no zone that is near every member. Each figure is the median of three rounds, for a spread and a mirrored cluster.

| the gateway prefers | a lone put | puts from 256 clients |
| --- | --- | --- |
| Nothing | 1.06, 0.86 | 1.27, 1.24 |
| The leader | 0.96, 0.87 | 1.03, 1.16 |
| **Outside the majority's zone, and then the leader** | 0.75, 1.22 | 1.15, 1.31 |

For the spread cluster the last two rows are the same choice, so 0.75 and 0.96 show the noise. A third run, on a busy host, gave 0.79.

**The price** is the mirrored cluster's lone put through a gateway with no zone. Its clients sit on the member that survives, and the leader is usually in the other zone.
That price went once [a follower could count itself](a-follower-counts-itself.md).

## Crowds

With every client at the leader, one member made all the handshakes and read all the ranges while two were idle. So past 32 connections the leader is no longer preferred. A member that says when it is busy would have been more exact, but connections last, so by then it would have them all, and moving them ends their calls. The count is known before any is placed.

One cluster had a core for each member, and its gateway had no zone. The first three rows are three runs each, side by side on a quiet host, and the last two are one run.

| | all at the leader | spread | stock etcd, two runs |
| --- | --- | --- | --- |
| Ranges of 2,000 keys a second, from 120 connections | 151 to 170 | 320 to 377 | 381, 415 |
| Puts a second, from 120 connections | 3,900 to 4,500 | 6,600 to 6,900 | 4,100, 5,000 |
| Thousands of events a second, of about 400 that were due | 360 to 460 | 300 to 440 | 380, 400 |
| The machine with the most of 3,000 clients dies: no write for | 5.0 s | 1.4 s | |
| All of them hear events again after | 6.9 s | 3.3 s | |

The events show no gain, and were near all that was offered. All the clients of a gateway that has only one member in its own zone still share that member.

A count does not show four connections that list 50 MB each. Stock etcd's client would send those to all three members, and answered twice as many. The member could say that it is busy, but an older gateway would take a new word in its news for the address of a dead peer. The gateway already sees how many bytes each connection is sent, and that also tells it which clients to move. So it invites the heavy ones to dial again, which ends no call. Small reads and writes never set that off, since spreading them costs more CPU for each call than it is worth to a few clients.

## Moving leaders toward their clients

Neither way was built. Each would take that put from 1.22 to about 0.8, as at the leader above.

| option | why not |
| --- | --- |
| Hand over to the member that proposes the most | Elections in calm times, which each hold writes and start every lease afresh. It would also fight the operator, which moves leaders out of sick places |
| Keep the leader outside the majority's zone | It adds R for the clients in that zone, who are the usual reason for such a layout. It would spare most recoveries their tail, so it is worth another look |

## Coming back

A preference for new connections alone wears off: each restart of a member sends its clients away, and gRPC keeps a connection for good.
Cutting them later would fail calls in calm times, and the request that a stopping gateway makes ends watches and waiting locks.
So the member only sends a GOAWAY, or `Connection: close`. New calls take a new connection, and streams stay until they end.

## Verdicts

The gateway learns of a verdict from the survivors, on the streams that it already has. Following the operators instead would have been a thousand more listeners to tell in a recovery's first milliseconds.
A member that is named counts as silent at once, and stays so after the survivor stops naming it, which is as soon as the recovery ends.
A dial that was cut short used to sleep 100 ms before the next. That sleep is gone: a member that refuses is passed over until its next word.
