# Where keepers go, and when they move

Three faults had one cause: a mirror was placed for the cluster as it was at that moment, and was then left there.

| fault | cause | fix |
| --- | --- | --- |
| With `[a, a, b]`, 13 of 32 new clusters had their keeper in b. The loss of b then took one voter and stalled another | A cluster opens on two voters, when the third one's zone still looks empty | A joiner on a live machine counts as a member. With three voters, a mirror moves away from the others |
| Under `mirror: all`, after many keepers had died, some clusters that were cut to one member took 12 to 31 s | See below | The same move. A successor also goes on record with the release, which was a second later |
| A cluster in one zone had no mirror | Only a member counted as a base | Every fleet has a backup store, so only the majority is counted. The two keepers go to different zones |

[An earlier fix](../bugs/mirrors-on-a-joiners-machine.md) left joiners' zones out, since in a hot recovery most joiners are dead. Leaving out only the dead ones does both jobs.

## The 31 s

The first two guesses did not reproduce it. Cutting the clusters 3 s after their keepers died cost 1.6 s, and 1.2 s after it cost 5.7 s, for want of a successor.

It took the death of *every* spare machine. The mirrors then go to other members' machines, and release 9e8158b left them there when the spare machines returned. The cut
killed members and keepers together. A volume had to be moved, which took 5 s. It had been at rest and its keeper was silent, so the decision
then waited 25 s ([rule 12](../../docs/internals/safety.md#12-a-mirror-holds-all-that-its-member-has-promised)).

`scenarios/keepers-then-members.yaml`, with regional volumes, took 30.8 s on that release and 3.7 s now, side by side on a loaded VM. The earlier fix already moved
such a mirror under `all`, and was not measured alone. The 25 s remain for a keeper that dies together with its member, since they guard acknowledged writes.

## Moves must end

A mirror moves only to a place that is strictly better, and keeps away only from the keepers that come before it. So no two chase each other.
`TestMirrorsComeToRestInEveryLayout` tries 200 layouts under two policies. With one or two voters the new reasons don't count, since those layouts last for seconds.

**Cost.** Each write of a cluster that lies in one zone now waits for another zone. `mirror: none` gives the old behaviour.
