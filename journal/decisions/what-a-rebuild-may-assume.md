# What a rebuild may assume

**Problem.** A lost or old ledger took what it could not see for absent. It emptied a cluster that it had never seen open, gave another an empty
namesake, and reopened a generation that an override had replaced. Each was reproduced on real processes.

**Not by closing everything.** The simple way is to give every cluster a new generation. That restarts 4,000 healthy clusters for a fault that touched
none, and still needs to know which generation is the last. So a cluster is taken as it runs where that can be proved, and blocked where it can't.

The proof is a count. An override opens on two volumes, so with at most one missing, none has. Any other generation first seals a majority, by
volume or by mirror, so a majority with neither sealed rules that out too. Keepers are read before volumes, or a busy cluster's mirror would seem ahead.

**Where the rest of the record comes from.**

| option | why not, or why |
| --- | --- |
| A mark of "opened" in the manifest | The running member holds that lock, and it would not bring back a size, a spec or a loss |
| A ledger position on every agent | A synced write on each machine for each decision, and it says only that something was lost |
| **The whole record, beside the manifest and beside each backup** | Chosen. It comes with a lease, so it costs no call, and it is there before the first client's write |

A copy is a hint. Later decisions may be lost, so the volumes' own logs decide the generation and the members.

**The safe mistake.** A volume may have opened and failed to note it. Taking an opened generation for unopened lets any single volume be the next
source, and loses writes. The other mistake can only block, so a rebuild makes that one, and marks it as a guess.

**Whose word stops the ledger.** At first any agent's report did, so one wrong machine stopped the fleet. Now one machine holds only its
own cluster, which is then read afresh. Stopping the ledger takes two machines, or the scheduler's list.

**What the seeds found,** after the rule had passed in separate models:

| what went wrong | fix |
| --- | --- |
| An override's generation never opened, and was forgotten. The one before went on taking writes. The forgotten source came back, had the highest term, and was chosen | The record lists the generations that it skipped |
| Two rebuilds leapt to the same generation | Generations and volume names take one leap together, and a destroyed volume's name stays listed |
| An old record called a member fresh, and it was made again from nothing | Any log that shows it joined corrects the record |
| An old ledger released a sealed mirror as one that stalled its member, and the replaced majority committed again | A member reports why its keeper refuses, and a held record changes no mirror |
| An override from a backup, with no generation known, deleted the unread volumes | It keeps all of an unproved cluster's |
| Two rebuilds' overrides leapt to the same revision | The revision leaps by as many generations as are skipped |
| A guessed generation was an override's, and the next opened on one voter | Two voters, until one has opened |

**What one cluster can't show.** An old copy that reaches nothing newer can't know. Of 5,000 seeds with a disaster, about a third of them an old copy, 84 ended so: 72 from a record
that was Opening, 7 Closing and 5 Open. The checker ends those runs, and does not say whether a write would have been lost. [The ledger's floor](the-ledgers-floor.md) now catches these.
