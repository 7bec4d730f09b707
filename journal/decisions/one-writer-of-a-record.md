# One writer of a cluster's record

## The problem

The package comment of `control/operator` said that it decides nothing about safety. That had stopped being true. Seven places outside the reconciler wrote a cluster's record, and the seeded simulation covered none of their statements:

| where | what it decided |
| --- | --- |
| `behindstore.go`, `claim.go` | Closed a generation that lacked the store's last entry, sealed its members, and lifted that block |
| `lapse.go` | Withdrew the override of a paused cluster that served again |
| `paused.go` | Wrote the block and the outage of a paused cluster, and sealed it if it was behind the store |
| `bases.go`, `leasebound.go`, `destroy.go`, `admin/uploads.go` | Struck off a wanted snapshot, raised the bound on leases, listed a mirror, and doomed an uploaded copy |

Most of it had one cause. A paused cluster had no reconciler, so each thing that had to happen in a pause got a loop of its own, with its own list of clusters and its own timer. There were three such loops.

Wills need this gone. A will in effect forbids every release and every close that does not account for the heir, and that can't be checked while any file may write the record.

## What we did

**A pause is an input.** `Observation.Paused` sends `plan.Next` to `paused.go`, which lists the four things that go on in a pause. `reconcile.NeedsLook` says when a paused cluster needs a reconciler.

**Anything else that an operator learns is a `plan.Finding`.** It starts a reconciler that takes no look, decides once, writes by compare-and-swap and sees the steps out. Reading the store and asking the agents stay in the operator, since they are I/O.

**`Unproved` became `Hold`,** with a `Kind`. **The case and the decision moved to `core/recovery`,** as pure functions of the record and the testimony. Both reproduced the hashes of 1,228 seeded runs.

A test in `control/ledger` lists the callers of `Store.Put` and `Store.Carry`, and fails if one appears. Two writers remain on purpose. A person's orders go through `Carry`, because they are the planner's input and need their tickets. The ledger rewrites records when it is rebuilt or contradicted, through `restate`, which the seeds run.

## The options

| question | chosen | the other, and why not |
| --- | --- | --- |
| What happens to a running reconciler when a pause begins? | It ends, and a new one starts in the other mode | Letting it change mode. Its queued steps would be withdrawn only after its next look, which in a storm can be minutes away. A detach could then begin well into the pause |
| How does a finding reach the planner? | A reconciler of its own, on the operator that found it | Leaving it in the owner's view. A claim of the store runs on any operator and must tell the person the outcome, so that needs a new call between operators and a way to wait for it |
| Does a finding come with a look? | No | With one, raising a lease bound would ask every member, and wait for dead ones, on a tenant's call |
| Is the kind of a hold stored? | No. `Kind` reads it from the stored cause, in one place | A new field, written after `upgrade finish`. The cause already tells all seven kinds apart, so the field would add a second copy of one fact, and change the JSON that `explain` prints |
| Do the planner's timers run in a pause? | Only the one that dates the outage | With all of them, a wait for volumes that nobody is fetching would run out, and the record would call a recoverable cluster blocked |

## What the seeds check

Four aimed blows pause a cluster amid other faults, return a majority to an override in a pause, claim the store in a pause, and remove the store's entry after a person has chosen. Every decision about a paused cluster is checked to change no phase, hold or member. Eight weakened forms are each caught within ten seeds.

## One change of behaviour

The old loop withdrew any override of a paused cluster that was seen to serve, a restore included. Rule 10 says that a restore never gives way, and a cluster that is being restored often does serve. The planner now leaves a restore on record until the pause ends.

## What is still outside the seeds

`sealedLogAgrees` and `goesOnFromWhatIsLeft` weigh what the store and the logs say before they report that a cluster has the store's end. The simulation has no model of the store's segments, so it takes that finding as given. Their tests use a real store.
