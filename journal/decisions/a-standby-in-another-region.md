# A standby cluster in another region

**Problem.** A lost site meant a cold restore of about nine hours, from a store that may have been lost with it. The aim was a copy in another fleet that is at most 10 s behind and opens within a minute. The hard part is the source. Requorum exists to bring a cluster back by itself, so a source that returns would do just that, beside its successor.

## What the standby is

| option | verdict |
| --- | --- |
| Copy the source's objects to the other store, and restore at the promotion | It follows overrides and forks for free. But it is a replicated bucket, and the restore still takes hours for a fleet |
| Keep a database file up to date on some machine, with no members | It needs a new owner of disk space, and its own repair when that machine dies |
| **An adoption's copy, fed from the archive instead of a seat** | Chosen. The copy is an ordinary cluster, so it is recovered, repaired and compared like any other. Its note, its marks and the call that feeds it all existed |

The standby's record is a ledger key of its own, and not a field of the cluster. An override of the source begins a history that no entry leads to, and the only existing way to replace a database in place is another override, which moves the revision. Fed transactions compare revisions, so the copy must have exactly the source's. The copy is therefore deleted and made again, and something has to outlive it. The new seed is stored first, so a region that is lost in between still leaves something to promote.

Alarms needed care. etcd decides a put by whether `NOSPACE` is up when it is applied. If the copy raised its own, it would drop a put and take the deletion after it, and a promotion would open a state that never existed. So a standby takes no fed entry while it has an alarm. The source's alarms are not fed, since the copy's own upkeep would clear them at another entry. The copy stops at one, and is made anew once it has ended.

## Who stops the source

| option | verdict |
| --- | --- |
| The source needs a lease from the standby's store, all the time | It is safe with no word from a person. But the loss of the standby's region then stops the source, so a second region would double the outages |
| The operators ask before they give a permit or open a generation | Members that were only paused, or parted from each other, resume with no operator, and renew each other's leases. It would also put the other region on the path of every hot recovery |
| A fence in the wardens' list | The same members get past it |
| **Each member serves only within 10 s of a proof of its quorum, or of an answer from that store** | Chosen. One comparison in the gate covers a power cut, a pause, a partition, an override and a rebuilt ledger alike. A proof prolongs the time, and never revives it |

The promotion writes its note, and then waits 12 s. So if the source has no quorum meanwhile, every member's time has run out, and every later answer says "promoted". A recovery of under 10 s asks nobody. A member that restarts borrows the time that another has left, so a rolling restart does not need the other region either.

What is left to the person's word is a source that keeps its quorum and can't read the standby's store. No design closes that without the first option's price.

Operators read the store, and not agents or members, so only three machines need the other region's credential. An answer is timed by the member's own clock: the operator echoes a reading that it took before it listed the store. The answer must be positive. A missing `promoted` note means nothing unless the `follows` note is there, since an empty mount has neither.

A member must know that it has a standby before it first serves. A row in the database would be lost by a restore to before it. So the fact is in the record, goes with each permit, and is kept in a file on the volume for restarts that need no permit.

## How the source is told

The standby was to need only to read the source's store, and the command names nothing but that store. Those two can't both hold for the message that tells the source. `standby add` leaves one small request there if it may. Otherwise it prints a command that has the source's own operator store the same request. The price is that one operator of every fleet lists one prefix every 5 s, and that whoever can write to a store can give its clusters a standby. Such a writer could already block them with a stray segment.

A promotion is refused until the source has answered that every member has heard.

## What the first version missed

An independent check found a second writer. It promoted three standbys, and then followed the manual for a lost site: a new fleet on the source's store, and `restore --all`. All three opened again, and took 1,044 writes. I had known that such a cluster gets a new UID and no standby, and had left it to the person's word. But that word is about the old fleet, and restoring the rest of a site is the normal sequel of a promotion. The restore now reads the request, and goes ahead only if the standby was removed or forgotten.

Marking a request for the copy dropped its unknown fields, and so the ticket by which a gateway's second copy of a write changes nothing. The standby would have applied both. It now keeps the ticket. Any later field that changes how an entry is applied must be kept in `etcddb.Marked` too.

A replaced source could not be deleted without `--no-backup`, since a snapshot passes the gate like a read. It now commits an entry instead.

## The model

`core/standby/explore_test.go` visits every state of two members, the store, the standby's ledger and its operator, using the real `Permission` and `Next`. Members restart, answers and loans are late, the quorum comes and goes, operators take over, and the standby's ledger goes back. Times are relative, so there is no horizon. It has 269,755 states, and none has both sides serving.

| weakened rule | states until it is caught |
| --- | --- |
| The source need not have heard | 5,297 |
| The wait is a third as long | 43,769 |
| A member that starts has its 10 s | 131,670 |
| A quorum ends a gap | 177,822 |
| An answer runs from its arrival | 183,111 |
| A loan runs from its arrival | 190,853 |
| A loan is a whole 10 s | 191,252 |
| A proof runs from its end | 192,105 |
| The record outweighs the store's note of a removal | 250,950 |

With a step of 5 s, the eighth was not caught: the wait of 12 s was rounded up to 15, which hid it. The step is now 4 s. The model has no change of members, no second standby, and no rebuild of the source's ledger. The seeded simulation does not run any of this, so its draws did not move.

## What was not met

- **The promotion takes longer for a larger database.** It is an ordinary override from the leader's volume, which copies the file, boots, and copies it to a second voter. Opening in place would need an entry of the log that moves the revision by 10⁹ and begins the wait for leases. The archive, the rebuild and `salvage` all take a new history for a new generation, so that was too much to change safely. With a database of under 1 MB, two promotions took 13.9 and 13.3 s, of which 12 s is the wait. Seven at once, one of them with 200 MiB of values, took 15.8 s. Each was one run on a busy host with eight cores. No larger database was timed, and neither were 100 at once. In that last run, the slowest of four writes took 7.8 s to show in the standby.
- **A standby has its source's size, and not two members.** The planner and its simulation know only three and five, and two would have saved no copy, for the reason above.
- **Each standby lists the source's store about 1.5 times a second.** That is far more than the source's own uploads cost. One listing for a whole fleet would need an index that the archive does not have.
- **A move with no loss** was not begun.

**Tests.** `core/standby`; `member` `TestASourceThatWasDownServesOnlyOnAFreshAnswer` and `TestASourceThatWasPausedAsksBeforeItServes`; `etcddb` `TestAStandbyTakesNothingWhileAnAlarmIsUp`; `acceptance` `TestAStandbyClusterReplacesASourceThatIsLostAndReturns`. All use simulated fleets and stores in directories. None has used S3, Azure, real hosts or Kubernetes. These were each run once, and have no lasting test: encrypted stores, auth, a source over its quota, an override of the source, a rebuild of either ledger, a source that still runs, `forget`, `expect`, `remove`, and a standby in the opposite direction. No store has yet refused the request, so the hint that names `expect` has not been seen.
