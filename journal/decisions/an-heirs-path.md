# An heir's path: fewer syncs, and the second survivor

[Wills](wills.md) took the operators off a recovery's path. This entry is about what was left on it: the heir's own syncs and round trips, and the clients of the survivor that is not the heir.

## The problem

A trace of system calls showed 11 syncs in series between the word and the first write. Any write needs one, and a seal needs another. Two handshakes were on the path too. And in the first storms with wills, the median fell from 0.41 to 0.29 s while the p99 rose from 0.44 s to between 0.56 and 0.84 s. All of the slow clusters had five voters, and their clients were on the second survivor.

## The syncs

| step | before | now | how |
| --- | --- | --- | --- |
| The freeze's manifest | 2 | 1 | Its text is synced when the operators first suspect the place. The freeze only exchanges two names |
| Raft's last term | 1 | 1 | |
| The agent's note of the standbys | 1 | 0 | It waits for the agent's beat. The note guards against an older manifest that lacks a mirror, and no manifest of the heir's generation lacks its standbys |
| The carry's manifest | 2 | 1 | As for the freeze. The will says what it will be |
| The tail, if there is one | (1) | 0 | Its last piece goes with the opening entries |
| The opening entries | 1 | 1 | The proof of the volume now runs beside this |
| The vote | 1 | 0 | It goes with the next save. The member is mute until then |
| Aligning the standbys | 1 | 0 | The alignment includes the next save, and runs beside it |
| The leader's first entry | 1 | 1 | |
| The first write | 1 | 1 | |
| **All, with no tail** | **11** | **6** | |

The round trips between machines are the word, the seal, the tail if there is one, the standbys' greeting, their alignment and the first write. The seal and the greeting run beside syncs. A standby that must begin before the log in memory takes one more round, and one more proof.

A recovery by an operator uses the same freeze and carry, so it gains all of these but the agent's note and the carry's manifest.

### What each change gains

One cluster of three recovered on a host of 32 cores, with `strace` adding 40 ms to every sync, so that the heir's time from the word to its open gate shows its syncs. Each row turns one change off, by a switch that is not in the product. There were three rounds. The first is left out, since the host withheld so much CPU that most of its fleets gave no usable time.

| turned off | ms, two rounds | its gain |
| --- | --- | --- |
| Nothing | 274, 261 | |
| The prepared manifests | 360, 340 | Two syncs |
| The later note | 322, 299 | One |
| The vote with the next save | 305, 300 | One |
| The alignment beside the last save | 290, 290 | Half of one. Part of that round already ran beside the vote |
| All four | 485, 464 | Five |

The tail's fold and the early connections were not timed by themselves. A trace shows that no connection to a keeper or survivor is opened after the word.

### The targets are missed

These are with real syncs of about 1 ms, on the same host. Other VMs disturbed it throughout, so none of them is a clean figure.

| from the verdict to the first write, ms | target | measured |
| --- | --- | --- |
| One cluster, six runs beside three other small fleets | 15 | 38 to 82 |
| 12 clusters | 25 | No valid run. Eight such fleets side by side overloaded the host |
| `storm`, with the fault at 12 s and cut short 35 s later | 100 | 198 at the median, and 458 for the last |

For one cluster, the ledger's verdict took 8 to 20 ms, the seals 4 to 12, the carry 14 to 31, and the client 3 to 16. So the syncs are no longer the largest part: the carry has three, and takes far longer than they do. We did not find where the rest goes. The next step is a trace of `lead` in `member/carry.go` on a quiet host. The standbys' backlog, which may be read from the log's files, is the first suspect.

The storm's figure is from the calmest of three runs, in which the VM still waited 85 s for its host's processors. In the other two it waited 437 and 992 s, the p99 was 29 s or never came, and the drill did not settle. In the calm one all 60 clusters recovered by will. The median cluster had the word 17 ms after the verdict, was sealed 25 ms later, led 48 ms after that, and answered its first client 97 ms after its gate had opened. So the clients' side is the largest part there. That run also had a stall of 6 s in many clusters, 27 s after the fault, which we did not trace. An earlier run on a quiet host, before an heir brought back the second survivor, had a median of 0.28 s and a p99 of 0.67 s from the fault, with every gate open by 0.31 s.

### What was not folded

| idea | why not |
| --- | --- |
| One manifest for both the freeze and the carry | A volume in the heir's generation is taken to show that a majority was sealed. It would show that before it was so |
| Raft's term beside the freeze's mark | After a loss of power between them, a member could start with the generation's last term and no seal |
| Not waiting for that term | It is how the freeze knows that the log has stopped. It runs beside the mirror's seal, which takes a round trip and a sync anyway |
| The opening entries beside the carry's manifest | A log of the new generation under the old manifest would pass for the freshest evidence of the old one |
| Committing the opening entries before they are saved | etcd may then write its database ahead of its log |

### How the changes were checked

The model of wills has no votes, files or manifests, so only one change is visible in it: a standby may now have the generation's first commit while the heir's volume lacks it. With that as a new outcome of a crash, three cases still hold: a restart with two writes (6.9 million states), with an override (1.6 million), and with a disk fault (8.1 million). We expected the model to fail if the gate opened before the heir's own sync, and it did not, since the standbys then speak for the generation. The product waits for that sync all the same.

The seeded simulation has its own freeze and carry, and does not model these syncs, so its seeds say nothing about them. `TestThePowerIsCutAtEachStepOfAWill` does. It puts every machine on one file system, shuts that down with no flush at nine points of a will, and checks the heir's volume and the clients' records. Three of the points are a few milliseconds into the carry, so which sync they precede is a matter of chance. The test has a known gap: it passed with the prepared manifests left unsynced. We guess that ext4 flushed them by itself, since that version truncated the file first.

## The second survivor

An operator chooses the source when it recovers a cluster, and takes the survivor that holds more calls. A will chooses beforehand, usually before the cluster has a client.

| option | result |
| --- | --- |
| Make the will again when the clients move | Not built. A gateway with no zone spread its clients over both survivors, so no choice was right |
| The heir tells the gateways that it is one | Not built. Clients connect before the will is made, and would have to be moved |
| **The planner and the gateway break the tie in the same way** | Chosen. Both take the lower hash of the peer address. It needs no message, and holds from the first connection. It does nothing for a gateway in the other survivor's zone, or for a crowd |
| **The heir brings the other survivor back by itself** | Chosen for those. It happens only if calls wait there, since a rejoin makes about ten syncs |

With the gateway in one survivor's zone, six clusters of five had their first writes 75 ms after the verdict at the median and 169 ms at worst. With the second survivor left to an operator it was 111 and 212 ms. That is one run of each, on the disturbed host. The gain should be larger in a full fleet, where the ledger is slower.

The first design had the will reserve the survivor's new ID. That was not needed: the ID follows from the record in the word, and both recording the heir and contesting it give the same one. The simulation checks that. Rule 9 gained one exception, for a learner, and the check for an old ledger had to accept the survivor's new identity. Its weakened form is caught. A thousand seeds of `wills` and 500 of `wills and a disaster` pass, with the operator racing the heir.

## Wrong guesses

- **That the heir's own alarm was enough.** A follower hears only its leader. When the second survivor leads, the heir's alarm stays down for a second, and the will would be declined. The heir now asks that survivor.
- **That two seconds were enough for any heir.** A tail of 40 MB on a slow disk took longer, and the cluster then recovered cold. The limit is now on a lack of progress.
- **That a survivor's tenure could be checked once.** A survey can read the volume between that check and the freeze's mark. It is now checked again after the mark, which needs no lock.
- **That a file system which is shut down can simply be mounted again.** Another test's mount namespace kept the dead one alive, and the same image brought it back. The test now mounts a copy.
