# A quieter burst after a verdict

**Problem.** In [the full fleet of release 0.1](where-the-time-goes-in-0.1.md), a verdict set off 2,557 calls to agents, and then 5,000 reports to each operator within 150 ms, so packets were dropped. Offering 6.4 MB of records to the holders sent 26 MB, and 10 MB more to dead ones. Each operator grew by 300 MB and stalled, and one began its rejoins while the other's gates were shut.

**How it was measured.** `requorum sim model` now counts all of those, from the fault until the last cluster is writable. Every figure here is modelled: 4,000 clusters on 1,008 machines, on a 32-core VM, with seeds 1 to 3. One process plays every machine, so work that moves from the operators to the machines makes the model slower, though a real fleet would spread it over 672 hosts. The counts can be trusted more than the times.

## What each change gains by itself

In each row that change alone was switched off, with all the others on. Two fleets ran side by side, on a host that withheld a sixth of its CPU.

| change | what is counted | off | on |
| --- | --- | --- | --- |
| A word for each rack | The operators' calls that carry the word | 1,344 to 2,278 | 336 to 588 |
| An implied election waits for the beat | Reports to one operator in the busiest 150 ms | 716 to 2,080 | 876 to 1,264 |
| Each entry goes to a holder once | MB sent to living holders | 19.7 to 21.1 | 13.9 to 19.5 |
| A silent holder gets only a question | KB sent to dead machines | 4,180 to 4,631 | 13 to 128 |
| Garbage is collected as usual | MB by which an operator grew | 255 to 315 | 105 to 157 |
| Rejoins wait for every gate | Rejoins begun before the last first write | 110 to 334 | 0 |

With all of them off, the busiest 150 ms had 1,813 to 2,860 reports. The operators allocate about 930 MB either way, and nothing here reduced that. Those runs showed two faults, in the word and in the holders' entries. Both are described below, and the last section has one run after their repair.

## The word

| option | verdict |
| --- | --- |
| Give each rack the per-member lists that its machines used to get | About 15 KB for each rack. Sent by both operators, that is more packets than before |
| Name the dead machines, and let agents read their copies of the records | It grows with the square of the fleet: 33 KB for each of 420 racks at ten times the size. The copies may also be stale |
| **Name only the places. Each agent learns beforehand where its members' peers and keepers are** | About 1.9 KB, most of it the signer's certificate and the rack's addresses. The operator need not go through its records |

An agent knows when its knowledge is stale, because it notes each member's generation, peers and mirrors when it asks. If a word comes just after a change, it asks the signer first, for that member only.

**The signature** is made with the operator's own TLS key, under a prefix that no handshake can have. A fleet-wide secret would have let any agent forge a word. The certificate travels with the word, so an operator that has been revoked is refused whenever it signed.

**Replay.** A counter would have had to survive the restarts of both ends, and wall clocks need not agree. But each agent already knows each operator's steady clock, from the answers to its reports. A word carries that clock and the operator's run, and counts once, for two seconds. An agent that restarts refuses all that was signed before its first answer.

**Order.** We first meant to drop any word older than the newest. Then the verdict on one rack could overtake the early word on another, and lose it. No word takes another back, so they are simply taken in any order. That suits wills, whose model already lets any message come late, twice or never.

**The first design fed its own overload.** A relay answered only once its rack had, and operators began with different relays. The model could not pass 630 words on in time, so operators turned to the second relay, and then called the machines themselves. That made 5,000 to 7,500 calls between machines and 1,200 direct ones, and the p99 rose from 1.0–1.5 s to 1.5–3.3 s. Having operators share a relay, which passed on only what had not yet been answered, ended the direct calls but left 4,500 to 8,500 between machines. That design is in the parent of commit 294e4410. Now a relay answers at once, and passes on nothing that it has just heard. The price is that a machine which its relays have stopped reaching is noticed only at the next rehearsal, within 30 s. Until then its members depend on their own time-outs.

## The holders

Each operator must hear the holders for itself, but only one need send the entries. Letting a follower offer a floor without its entries would have allowed a decision that no survivor could fetch. So the follower only asks, and the holder answers once the leader's offer has come. That is a read, so no rule changes. Entries under 8 KB are just sent, which leaves a lone recovery as it was.

On a quiet host that sent 10.1 to 13.9 MB in place of 20.0 to 21.5. On the busy one the leader often took over 100 ms, and the follower then sent everything for a second. It now sends only what the holder says it lacks, and goes on waiting for a leader that makes any progress.

## Memory and rejoins

The growth was our own doing: the operator let its heap quadruple during recoveries, to save collections. That does save CPU on a host whose memory is warm: 7.7 to 8.4 core-seconds against 8.4 to 10.0. We gave it up because fresh pages stalled the operators' VMs at full size. That stall was inferred, and only another full run can confirm the gain. Release 0.1 has the old code, in `control/operator/collector.go`.

Operators now tell each other how many gates they have yet to open. A rejoin that few clients wait for starts when that count is zero. One whose member holds more than half as many calls as the source still starts at once, since those clients have had no first write either.

## Handshakes

Both ends gave a handshake up after 10 s. Once an operator's queue was longer than that, all its work was thrown away. We considered admitting a few handshakes at a time, newest first, but a starved Go process would then give handshakes less of its time than they get now. Backing off between tries would slow the return of an operator that was only paused. So no work is abandoned: an agent waits four times as long after each such try, and a server does not count its own delay against the client.

## Why `tenfold` did not start

We expected the handshakes, but all 10,032 machines had their lines within 25 s. The causes were these.

| cause | how it showed | change |
| --- | --- | --- |
| Every hint took one lock to note its archive's end, 340,000 times a second | A fifth of an operator's profile. Reports queued until they were too old to use, and the operator then asked for full ones | A lock for each cluster |
| Two rounds surveyed every cluster each second, for late archives | 15% of the profile | Only clusters that have ever reported one are surveyed |
| The model began with no mirrors | The operators made about 50 a second, of 6,000 | It begins with them |
| A busy operator probed 384 machines at once, each with a handshake | The probes timed out together, and hundreds of live machines were called silent | At most 16 while live machines are heard seconds late |

**It now starts, and still has no figure.** In one run near d32eb3e8, all 40,000 clusters were healthy within two minutes, and hardly any machine was called silent. The operators used 7.0 to 7.9 of their 8 cores throughout. The run then failed while the healthy fleet was being measured, because an operator's replica of the ledger had closed. We did not trace that, and infer that it was starved. The last two rows above were not timed alone. Reports are the largest cost that is left, at about 30% of the profile.

## Where it stands

One run of 4,000 near d32eb3e8, alone on a quiet host, came after both repairs.

| | all changes off | now |
| --- | --- | --- |
| The operators' calls that carry the word | 1,344 to 3,020 | 717 |
| Calls between machines that pass it on | 0 | 7,485 |
| Reports to one operator in the busiest 150 ms | 1,813 to 2,860 | 874 |
| MB sent to living holders | 19.4 to 19.9 | 10.1 |
| KB sent to dead machines | 3,717 to 8,323 | 13 |
| MB by which an operator grew | 247 to 288 | 158 |
| Early rejoins | 230 to 302 | 0 |
| p99, s | 1.40 to 2.00 on the busy host, and 1.03 to 1.52 on a quiet one | 1.31 |

**The burst is quieter at the operators, but we have shown no gain in time,** here or in [the storm](timelines.md#the-storm). Neither has a network that drops packets, so only a run on many hosts can show one.

The word is still not as cheap as it should be. Each machine got it 11 times, where two would do. We infer that the zone fell in several pieces, which the operators named differently, and that a saturated model made both relays act. [Gathering the pieces](wills.md#the-word-and-recording) later brought that to two.
