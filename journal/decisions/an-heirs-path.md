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

All but two of these changes also help a recovery by an operator, which uses the same freeze and carry.

FIGURES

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

The seeded simulation has its own freeze and carry, and does not model these syncs, so its seeds say nothing about them. `TestThePowerIsCutAtEachStepOfAWill` does. It puts every machine on one file system, shuts that down with no flush at nine points of a will, and checks the heir's volume and the clients' records. Three of the points are a few milliseconds into the carry, so which sync they precede is a matter of chance.

## The second survivor

An operator chooses the source when it recovers a cluster, and takes the survivor that holds more calls. A will chooses beforehand, usually before the cluster has a client.

| option | result |
| --- | --- |
| Make the will again when the clients move | Not built. A gateway with no zone spread its clients over both survivors, so no choice was right |
| The heir tells the gateways that it is one | Not built. Clients connect before the will is made, and would have to be moved |
| **The planner and the gateway break the tie in the same way** | Chosen. Both take the lower hash of the peer address. It needs no message, and holds from the first connection. It does nothing for a gateway in the other survivor's zone, or for a crowd |
| **The heir brings the other survivor back by itself** | Chosen for those. It happens only if calls wait there, since a rejoin makes about ten syncs |

The first design had the will reserve the survivor's new ID. That was not needed: the ID follows from the record in the word, and both recording the heir and contesting it give the same one. The simulation checks that. Rule 9 gained one exception, for a learner, and the check for an old ledger had to accept the survivor's new identity. Its weakened form is caught. A thousand seeds of `wills` and 500 of `wills and a disaster` pass, with the operator racing the heir.

## Wrong guesses

- **That the heir's own alarm was enough.** A follower hears only its leader. When the second survivor leads, the heir's alarm stays down for a second, and the will would be declined. The heir now asks that survivor.
- **That two seconds were enough for any heir.** A tail of 40 MB on a slow disk took longer, and the cluster then recovered cold. The limit is now on a lack of progress.
- **That a survivor's tenure could be checked once.** A survey can read the volume between that check and the freeze's mark. It is now checked again after the mark, which needs no lock.
- **That a file system which is shut down can simply be mounted again.** Another test's mount namespace kept the dead one alive, and the same image brought it back. The test now mounts a copy.
