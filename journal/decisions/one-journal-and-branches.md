# One journal for each cluster, and a branch for each owner

**Problem.** A review read the causes of 200 bugs, and 47 came from inferring an identity or a history from traces. The backup store had two such habits.

- A cluster's record, spec, beginnings and deletion were five kinds of object, each of which replaced the one before. A late upload could put an old record back. A rebuild read them by one set of rules, and the restore of a lost site by another, and no simulation ran either. A deletion was withdrawn by removing objects, which could remove a real order that had just arrived.
- Two copies of a fleet write the same names for different entries. A former owner that died just after an upload left its object among the claimer's, and restores told the two apart by content, and then refused.

## The journal

Each thing that an operator tells the store is now a numbered entry. `journal.Replay` is the only code that says what they add up to. A rebuild, a lost site's restore and the seeds all call it.

| how entries are numbered | |
| --- | --- |
| A conditional write for each number | It gives one total order. But some stores have none that works, and backups must go on there |
| The version of the ledger's record | It needs no listing. But a copy of a fleet has lower versions than its original, and must have the last word once it claims the store |
| **One more than the highest that the writer lists, with the version and a checksum in the name** | Chosen. Two writers may share a number, and both entries count. It costs a listing and a look at the owner for each entry, and a cluster gets about one an hour |

| what becomes of an earlier release's objects | |
| --- | --- |
| Convert them, and delete them | Every step needs a way to resume, and the reader of old objects must stay in any case, for stores whose fleet is lost |
| **Read them as the entries with number zero** | Chosen. Nothing is converted, so no crash can cut a conversion short. A test raises the version before each step of a cluster's life |

Three rules were not obvious.

- **A damaged entry still supersedes the earlier ones.** Falling back to the one before looks like a gain of keeping them all. But a rebuild rules out an override because the store's last record shows none, so an older record must never pass for the last.
- **A journal that has begun is used at any version.** An operator hears of the raise a moment late, and a rebuilt ledger may start below it. Its old-style object would have had number zero, and lost to an earlier entry.
- **`kept` is numbered from the listing that showed the deletion,** and not from a new one. So it can't withdraw an order that came meanwhile.

The journal is append-only in what it says. Superseded records and specs are removed once 32 entries follow them, since every reader lists it whole.

## Branches

The review asked for a new folder at each claim, override and restore.

| | |
| --- | --- |
| A folder for each override and restore | Each begins a generation, which is the upper half of every term, so its objects already have names of their own. Its `began` entry names its base. A folder would have added a listing for each, and separated nothing more |
| A folder inside the cluster's for each claim | An archive has 14,000 objects a day, and readers list only those after a position. That listing would take in every later folder whole |
| A folder beside the cluster's | Each reader needs the list of folders first, so every fleet pays a round trip for what few ever do. Retention, erasure, encryption's labels and the manual's "move these two folders away" would all have changed |
| **A tag in each name, and a note of the fork that sorts last** | Chosen. Readers make the same listings as before, and a store that was never taken over has the same names |

The note names the entry that a member compared. What earlier branches have past it is left out by `journal.Forks.Include`.

Leaving objects out is dangerous in a way that refusing them was not: a claimer's own backup with too low a tag would vanish silently. The first sketches had four ways to do that.

| sketch | how it hid a real backup | now |
| --- | --- | --- |
| The tag is the fleet's count of takeovers | A person moves the clusters' folders to a store that has had none | It is never below the folder's own forks |
| An agent begins a branch if it has heard that the version allows | Two agents disagree | The claim decides, and notes that in the store |
| A fork takes the next number | Two members compare at once, and the second's fork cuts off the first's branch | A takeover has one number, and of two forks the later entry counts |
| The tag rises when the fork is noted | An upload that began just before lands just after | It rises with the takeover |

A former owner must never learn the claimer's tag. The quick check of ownership, that one's own object still exists, passes in the middle of a claim. So whoever has read a tag then lists the owners.

A writer that does not follow the archive lists twice before each upload. A leader does so once, when it resumes.

## A reader in another fleet

A standby needs only to list and read. The journal tells it of each new history's base, and of a deletion. The forks are in the listing that it makes of the archive. It must list the journal whole, since a slow entry can arrive behind a higher number. And it may have applied a former owner's segment before a fork left that out, so it has to check its own position against each new fork, and begin again from a snapshot if it is past it.

## What this did not do

The review expected 2,500 lines fewer. The product grew instead, by about 700.

| stays | why |
| --- | --- |
| `rivals.go` and `rivalsnapshots.go` | A claim at version 0.1 or with the ledger down begins no branch, and stores that were claimed so must still be read safely |
| The comparison at a claim, in the agent and in `otherhistory.go` | It finds the entry that a fork names. Two copies had the same names before either claimed, so only content can show where they are alike |
| `parted.go` | An override that keeps the members' history can't name the entry where it parted from the store's. Nothing shows it |
| The notes of lease bounds, successions and erasures | Each is written once and says all in its name, so it has none of the faults above |
| The ledger's and the machines' notes of a deletion | They are for a store that is down |

Two known issues ended: an unmarked snapshot of a former owner, and a repeated deletion that waited for destroyed volumes. One now needs a claim that begins no branch: a plan that points to a former owner's snapshot. A copy still serves until a claim can reach it, and a sound copy whose logs are too new to compare is still blocked. Those come before any fork can be noted.

A fork leaves bridges in, since a sound one lies past the store's last entry until its generation is archived. So a former owner that dies just after storing a bridge, in an override that it began in the minute after the claim, leaves it as before. An owner that loses the store and claims it back, while its leader uploads nothing, adds to its old branch until that agent hears of the claim. It then finds where the archive ends, and uploads those entries again.

**Tests.** `journal` `TestSeededWritersNeverUndoWhatWasToldAfterThem`; `backup` `TestTheFleetsVersionCanBeRaisedAtAnyStepOfAClustersLife`, `TestSeededClaimsLeaveOneHistory` and the rest of `journal_test.go` and `branches_test.go`; `acceptance` `TestWhatAFormerOwnerUploadsAfterAClaimChangesNoRestore`.
