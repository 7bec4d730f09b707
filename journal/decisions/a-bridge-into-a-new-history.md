# A bridge into a new history

**Problem.** An override from a survivor changes the database outside any log. Until its first snapshot was stored, a cluster that then lost every volume was blocked, though the store had the old history and the mirrors had the new. For 8 GB at 40 MB/s that is over three minutes, and far longer when hundreds of overrides queue for the store. [Earlier entries](../bugs/a-rebuilt-cluster-had-no-base.md) concluded that only a wait for the snapshot would end this.

That was wrong. The new database is a function of the old snapshot, the entries up to the survivor's last, and three numbers. The archive has all of those entries but the last few seconds.

| option | against |
| --- | --- |
| Open only after the snapshot | Minutes more in every emergency |
| Put the missing entries in the archive | Some were never committed, and the override may yet lapse. A chain would follow them |
| Make the leap an entry of the log | Every member would renumber and compact while it applies, and an old volume would pass for a base |
| **Store them apart, as a bridge** | One more kind of object |

**Design.** Just before the opening, after the store has taken the record, the source's agent reads the log that it [set aside](an-override-gives-way.md) and uploads what the archive lacks. It is a segment under another suffix, so it is encrypted, checked, pruned and erased like the rest. Only the generation that the record shows to have opened is looked for. The store then offers it as a base. An agent that fetches it replays the old chain and the bridge, and makes the same changes as the source did.

The want of a snapshot was in one operator's memory, and a later recovery with a change of operator forgot it. It is now on record, as `Baseless`. Until it is met, a mirror that is released or whose member has left is kept, and can give part of a tail. That also ends [the gap after a rebuild from the archive](../bugs/a-rebuilt-cluster-lost-the-mirror-that-joined-the-old-ones.md), where a successor could not reach back far enough.

**No entries will do** if the copies were in dispute or the survivor had a wrong row, since those rows follow from no log; if the survivor's log no longer reaches the archive, or the gap is over 128 MiB; or if the override's first source was replaced after its rewrite.
At first the cluster then opened with no base, as it did if the upload failed once or took over 5 s.

| option | against |
| --- | --- |
| Leave it so | The mirrors then hold acknowledged writes that nothing can be rebuilt from |
| Take an ordinary snapshot before the opening | The override may yet lapse, and its snapshot would be the newest for good |
| Wait only for a small database | It would help no cluster of the real sizes |
| **Store the whole database as the bridge, and wait for it** | In these cases only, the outage grows by the copy and the upload. The upload alone is 24 to 94 s for 2 to 8 GB, by arithmetic |

The upload goes on between the operator's passes, so an override still gives way to a majority that returns meanwhile. After three failures the cluster opens with no base.
No design can do better there: a store that takes no database leaves only the choice between an outage with no end and a database whose copies are all on volumes.

**Wrong guess.** The first run was still blocked: the new mirrors began at the members' floors, a few entries after the bridge's end. They now reach back to the first entry, as after a restore.

**Tests.** `acceptance` `TestAnOverriddenClusterHasABaseThoughItsBridgeWasNotStored`, `TestAnOverriddenClusterOutlivesItsVolumesBeforeItHasABase` and `plan` `TestARebuiltClusterKeepsAMirrorThatJoinsTheOldOnesOnceItsSourceHasMovedOn`, which were expected failures; `etcddir` `TestABridgeLeadsToTheDatabaseThatAnOverrideBeganWith`.
