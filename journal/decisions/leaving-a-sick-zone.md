# Leaving a sick zone

**Problem.** A zone that lost 30% of its packets cost more than a dead one. A cluster with its majority there failed 46% of its writes, and one that was led from there had
a p99 of 1.5 s. Nothing moved in 90 s, since every machine was heard now and then. And while a zone died rack by rack, new members went to its other racks.

## What to measure

A host that is short of CPU must not look like a bad network, or load would close generations.

| option | for | against |
| --- | --- | --- |
| Gaps between reports | Free | A starved agent makes the same gaps. Loss into the zone, and a steady delay, make none |
| The kernel's counts of retransmissions and its round trip | Blind to load | A proxy hides them, and a process that is slow to read delays its acknowledgements |
| UDP probes | Loss is counted exactly | A new port through every firewall, with its own authentication |
| **Echoes on a TLS connection, less the time that each process kept them** | The same port and certificates. It sees loss and delay, both ways | At heavy loss the connections break |

Each end asks its kernel when the other's bytes arrived. A reply can't say how long it was kept, since the agent may be held up just as it sends it, so each
reply says that of the one before. Every clock is read so that a pause makes the network seem quicker. An operator samples two machines of each rack, and so gets about
12 echoes a second from a small zone. After a bad one it asks up to ten times as often.

An echo is bad if it is lost, or takes 75 ms more than the zone's quickest. A write may cross three times, so that is about where its p99 passes 250 ms. A zone is poor
after three bad seconds of six, in which most of its sampled machines had two bad echoes. One break of any length spoils only one echo on each connection.

## Who decides

Operators swap their views with each heartbeat. A view counts only if it shows two zones that hear each other, and a zone is sick if every such view from outside finds it poor.
So an operator with a bad link of its own accuses nobody, and neither do two equal sides. If only the link between two zones is bad, the first by name is left.

## What to do

| option | for | against |
| --- | --- | --- |
| Replace the members one by one | No new generation | Each change needs the quorum that is failing. By accident we ran this: 18% of a cluster's writes failed in the 80 s |
| Keep its members as learners | A quick return | New states for the planner, and they would still be fed over the bad link |
| **Show the planner the place as dead, if the cluster can do without it** | Every path for a dead zone applies, and a partition looks the same, so no rule changes | A second run of the planner when the first won't do |

If no mirror can stand in, the generation still closes, and the sick volumes give their testimony and the tail. Only the source must be outside. A cluster with
no voter outside first copies a member out, which took about 25 s.

The leader's own hand-over needs a handshake and several round trips on the bad link, and took 0.7 to 3.5 s. We then had one follower force an election. That
failed twice in a row in one drill, probably because the other follower had the longer log, and the cluster took 8 s. Now the followers outside ignore the leader for a moment, and elect the fittest as they
would after its death. That takes 0.15 to 0.2 s.

## Results

Five clusters, with the zone in its own network namespace, on a shared 32-core host. Each row is one run, of about 1,600 writes between 10 and 90 s after the fault.

| fault | failed writes | worst cluster's p99 | longest gap, from the fault on |
| --- | --- | --- | --- |
| 5% lost into the zone | 0 | 34 ms | 0.5 s |
| 30% lost into it | 0 | 10 ms | 1.2 s |
| 30% lost both ways | 0 | 18 ms | 1.1 s |
| 60% lost both ways | 0 | 42 ms | 4.6 s |
| 70% lost into it | 0 | 54 ms | 3.2 s |
| 85% lost into it | 0 | 16 ms | 7.3 s |
| 150 ms more into it | 0 | 19 ms | 0.7 s |
| 600 ms more out of it | 0 | 42 ms | 1.6 s |

At 30% the verdict comes after 3.5 s, and a rack's after 5 s. At 85% there was none: the machines fell silent and came back in turn, and the clusters left as they do a dead zone.

## Wrong guesses

- **That a verdict could end when its evidence did.** At 60% the connections broke, no echo came, and the zone was called well after 34 s. The check still passed, since the clusters
  had left. A verdict now ends only on good echoes, and a connection that is not taken counts as a lost one.
- **That an operator inside would see all other zones as poor.** With few echoes it saw one as poor and one as well, and told that zone's agents that they were sick. Its view no longer counts.
  That build missed the target at 60% and 70%, with a p99 of 270 to 410 ms in all clusters. We did not find out how much of that was the shared host.
- **That a zone falls sick all at once.** One rack often reaches the threshold first, and a cluster would have been recovered onto the next. A rack now takes one more second, and clean neighbours.
- **That a dead zone's path would move the volumes.** No volume is taken from a machine that answers, so lone voters waited until the rack was well. Those volumes now count as out of reach, and are replaced.

## A zone that loses its racks

One rack's loss says little, and replacing its members in another zone would give that one a majority. So a zone is failing from its second rack in ten minutes, unless they died
with the rest of it. It keeps its members, but leaders and mirrors leave, and it gets a new member only if no other zone has room. A volume that was already on its way once started 1.2 s
after the second rack had died, just before that was silent. So the verdict begins when the rack is suspect, and is taken back at once if it is heard.

## One machine, and nearly all packets

Only two machines of a rack are sampled, so one bad cable went unseen. To sample all would cost every operator a connection and a few wake-ups a second for each machine. Late reports are free, and can't tell a bad link from a starved agent. So they only nominate: up to four late machines are sampled for six seconds, and their echoes decide.

These are single runs of `scenarios/faults/sick-machine.yaml`, with 30% lost for 30 s, on a busy 32-core host.

| rule | verdict after | writes failed or unknown | longest outage |
| --- | --- | --- | --- |
| None | Never | 113 | 8.0 s |
| Four bad seconds of six, at every operator | About 14 s | 65 | 5.5 s |
| **Three, at most operators** | 4.3 s | 6 | 2.1 s |

One machine's connection breaks often at that loss, so it gives few echoes, and three operators seldom had enough at once. The quicker rule named a sick rack's machines one by one, so a machine must now be the only one of its rack in trouble. At 85% one machine was simply taken for dead, and the longest outage was 1.2 s.

A zone that loses 90% is heard every ten seconds or so, and gives one lost echo each time. A dead one gives only the first, since nobody dials a machine that is unheard. So three lost in a row now count, however far apart. In one run that verdict came after 23 s. It shortened no outage there, since the clusters had left as they do a dead zone. It keeps new members from being sent back.
