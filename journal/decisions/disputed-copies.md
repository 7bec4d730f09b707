# Copies in dispute answer nobody

Since replaced: see [detect, and never choose](detect-and-never-choose.md).

**Problem.** When hashes differed with no majority, the operator asked for a person, and meanwhile every copy answered
clients and the cluster was shown as `Healthy`. One copy was known to be wrong, so a read or a compare-and-swap could be
too. The [check from outside](independent-check.md) reached that state in seed 32010, and it was written down as a limit.

| option | why not |
| --- | --- |
| Serve from the larger side, or the leader | A guess. The larger side is often a wrong leader and [its copy](copies-are-not-witnesses.md) |
| Refuse only the keys that differ | A range, a watch or a transaction can touch them, and finding them takes a whole read |
| Stop or seal the members | It looks like a lost quorum, and leaves nothing to compare or to choose from |
| Withhold leases | Slow by up to 60 s, and voters renew their own. Reports would show the cluster as down, which holds back the fleet's backups |
| The existing bar | It ended with the process, and could not be lifted |
| **A numbered ruling, kept on the volume and carried by every lease** | Chosen. The lease covers members that are new, moved or out of the operator's reach |

With every gate shut a person could no longer read the copies, so `requorum diff` reads them through the control port.

**Three more ways to serve the wrong keys** showed in the planner's code, and are closed:

- The right copy was out of reach for 10 s, and was replaced by a copy of the wrong leader. All then agreed, which ended the
  dispute. A side is now replaced only if its volume is destroyed, and it outlasts that.
- After a person's choice, a wrong leader was copied if the right member happened to be down. The cluster now waits.
- A voter that was on no side answered as soon as the dispute ended. It is now barred until it is compared.

**Wrong guesses,** each found by the seeded simulation:

- Replacing nothing at all during a dispute left a cluster on two voters, for the sake of a volume that no longer existed.
- A voter that was compared while the right copy was away became a third side, and so could never break the tie.
- With warm rejoin turned off, a recovery threw the right copy away. It now rejoins warm regardless.
- A recovery does not always keep the right copy. In one run that lost the quorum, the freshest log was a new member's,
  too short to catch the right copy up, and Raft overwrote it. The person then chose it, and got the wrong keys. A side that
  has been away is now compared again before it can be chosen, and the overwriting is reported. To report it was not enough.

**Keeping the right copy.** It was overwritten in 3 of 400 runs that lost the quorum after a join by snapshot (d512ba0), and with that the only right keys were gone.

| option | why not |
| --- | --- |
| Make the source keep the log | The entries may be in no log: a new member's begins at its snapshot, and etcd trims the others' |
| Refuse the snapshot | The member holds the learner's place, or withholds a vote that the quorum needs. One that was away has not heard that it should refuse |
| Retire the volume, and keep it | The planner sees too late that a returning voter is behind |
| **Link the database under a second name before any snapshot** | Chosen. It copies nothing and delays no join. The next lease that does not bar the member removes it |

The kept database becomes a new cluster by `diff --save` and `import`. It can't be chosen in place, because it may lack acknowledged writes.
At first every replaced database was kept, so with no operator each snapshot would have left one more. Now the first and the newest are.

**After an abandoned generation** a side can be refused a warm rejoin, and so stays away for good.

- If it is the right one, it can't be chosen. It stays whole on its volume, and `rescue` and `import` make a cluster of a copy of it.
  That befell 3 of 2,998 runs that lost the quorum (seeds 429, 783 and 1021). In each its commit lay below the source's log, where it could
  not be checked. But every source must hold the certificate's commit, so up to there the volume is now trusted, and rejoins warm.
  The first form of that trusted it even if another generation had opened in between, and 1 of 200,000 random seeds (42812) broke an override's guarantee.
  A side that committed more of the abandoned generation than the next source holds still stays away.
- If it is the wrong one, its new copies were on no side, and opened the dispute again just after the person had chosen (seed 253).
  Copies that are like no side that was heard now join the one that is away. They can't outvote anybody without an original beside them.

Seeds 209, 347 and 429 showed a new voter that answered before its bar came. That was the model's fault: it sent the bar to the
scheduler's last address for the member, where a real operator used the record's. Once the model did the same, it showed that the
record's was [wrong too](seeded-simulation.md#bugs-that-it-found).

With the wrong side away, Raft overwrote the right one unseen, since no two sides were heard to agree (seeds 5056 and 7318). The volume's own count of snapshots now says so.
Two failures were the test's. It took a voter whose first lease had yet to come for a barred one (5355), and its person named one wrong side of two (4399).

**Not closed: the seconds after a restart.** A member whose old pages were damaged while it was stopped answers until the next
comparison. To bar it first, someone must lift the bar. If the operator does, a member that restarts with no operator never
serves, and neither does one in a storm, when comparisons wait; it would be no spare just when one is needed. If the member
checks itself against a peer, each restart reads two whole databases with no admission. Neither was built or measured.
