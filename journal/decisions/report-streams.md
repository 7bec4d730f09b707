# What it costs to hear a fleet

**Problem.** With 4,000 healthy clusters an operator used a whole core, which is the target's limit. Each of 1,008 agents made an HTTP/2
call four times a second. Figures are from `requorum sim model` unless they say otherwise, on a 32-core VM at a load of 25 to 95, so
only those taken side by side are close.

| change, each on top of the last | cores | MB |
| --- | --- | --- |
| A call for each report | 0.85 to 1.09 | 231 to 301 |
| A stream that lasts 5 s | 0.70 | 325 |
| The ledger is shown a member only when it changes, and records are not copied to be counted | 0.54 | 265 |
| Figures as differences, streams of 15 s, a lock for each machine, `GOGC=200` | 0.55 | 315 to 349 |
| Every other empty report left out, `GOGC=100` | 0.46 to 0.53 | 251 to 284 |
| Agents beat on a grid of 50 ms | 0.42 (beside 0.46 without) to 0.46 | 271 |

**A stream that ends.** Nothing answers a report inside a stream, since each answer would be a write. A report's age then comes from the
last answer's stamp plus the agent's own elapsed time. Ending the stream every 15 s renews that stamp, with no second direction to manage.
The first report is still a call, so a path that only delays reports behaves as it did.

**Wrong guesses.**

- Half the reports should have been nearly half the cost. It was about a tenth. At this size the work is waking up: the Go scheduler is a fifth to a
  quarter of the profile, and fewer reports share fewer wake-ups. The grid is aimed at that. Two processors in place of eight gave 0.36, and
  were left out because a storm needs them all.
- The first way to halve them sent floors on every other beat, which widened rule 7's window by 250 ms. But a machine's members speak
  together twice a second, so every other report is empty anyway. Only those are left out.
- `GOGC=200` was for storms, where collecting was a seventh of the work, and cost the model 70 MB. The real fleet's operators then took 1.1 GB.
  First comparisons had left each with 2,500 idle connections to members, which the model lacks because its members share a listener. Those now
  close after 4 s. With both changes, a real operator of 130 clusters went from 106 MB of its own and 330 files to 66 to 78 MB and 148.

**Not built.** Plain TLS in place of HTTP/2 would save two of a report's three goroutines, but needs a second connection from each agent
for its leases. Reports to a cluster's owner alone save nothing, since a machine's 17 clusters have every owner.

**A fault on the way.** To spare an overloaded operator, a probe was put off until it could end after the allowance for lateness. That wait then
counted as lateness itself, so one machine that only answered probes would have held suspicion at 8 s for good. It was found by reading, and
`TestAMachineThatOnlyAnswersProbesDoesNotKeepSuspicionSlow` holds it.

## One line for reports and calls

Once no recovery waited for a scheduler, its handshakes showed: a cold dial for each survivor and keeper, and another from each agent that asked the owner for a lease.
So the stream became a line, plain TLS with calls both ways, which removes the objection above. To its users it is an `http.RoundTripper`, so no call changed, and each still
has its caller's certificate. With 1,500 modelled clusters, one run of each side by side at a load of 100:

| | cores at rest | MB | p99 to writable |
| --- | --- | --- | --- |
| HTTP/2, dialled at need | 0.45 | 211 | 1.53 s |
| A line | 0.37 | 214 | 1.44 s |

Memory was expected to fall, and did not at this size. At 4,000 clusters and a load of 250, neither version finished starting, so there is no figure for it.

- That failure was a storm of handshakes, each given up after 3 s and begun again. A line's now gets 10 s, and then a random wait.
- A probe does not use the line. It exists to tell a dead machine from a stuck stream.
- A line that was quiet while its agent answered a probe was at first closed. On a starved machine, the run that had this called machines silent 1,096 times, and its twin with no lines hardly ever. A quiet line is now only passed by.
