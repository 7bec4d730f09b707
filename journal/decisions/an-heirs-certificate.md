# An heir's certificate

## The problem

Promise 7 says that each generation rests on recorded evidence, which `audit` judges again. With [wills](wills.md), an heir kept its certificate in memory until an operator had it. One that served and then failed left none, and `report` had no row for the outage that it had ended. We had added an exception to the promise, which made it weaker than in release 0.1.

A generation need not have served to matter. Once its opening entries are in a log, the next recovery may go on from the history that the heir chose. So the certificate must be in each log no later than the generation's first entry.

## Options

| option | for | against |
| --- | --- | --- |
| Write it to the ledger before the gate opens | It is what 0.1 did | It puts 600 writes back on the path |
| Make it the data of the first opening entry | Atomic with the log, everywhere | Logs are compacted and trimmed, and every reader of a log would have to parse it |
| Put it in the carry's manifest | No new file | That text is synced before the verdict, and would cost a sync in series again |
| The agent sends it to both keepers, and the gate waits for them | The member has no part in it | Two more connections, and a standby could take the log first |
| **The standbys take it with their alignment, and the volume syncs a file beside the manifest** | No call, and no sync in series. A segment's heading repeats it, so trimming keeps it | Two more syncs on the heir's disk, beside one that it waits for anyway |

Every testimony then carries the certificate of its generation. The planner stores it with whichever decision first sees it, in the same swap, and takes the generation off the record's list of contested ones. A write of its own for that would have looked like a new generation to everything that watches for a certificate.

The planner does not judge it again, and no safety rule uses it. The contest still goes by the sealed logs alone. A wrong certificate is therefore stored, and `audit` says that it is wrong.

## What is left

If a person overrides a cluster while the heir's volume and both standbys are out of reach, the certificate is missing together with that generation's writes. It is stored if one of them is read later. Release 0.1 would have had it in the ledger. Only a write before the gate opens could close that.

Nobody knows when such an heir stopped serving. `report` ends the first outage when the heir decided, and begins the second there, so the time in which it served counts as down. At first the opening was dated from the contest, which gave nearly all of both outages to the first.

## Checks

The seeds check that no recovery goes on from a generation that is still listed as contested. Two weakened forms are caught by the second seed of `heir opens unseen`: the heir keeps the certificate to itself, and the standbys are not given it. In 1,000 seeds of `wills`, a certificate was found in a log 103 times. The cost in time was not measured by itself.

The first form of that check was wrong. It also fired on a recovery that only finishes an override, which keeps nothing of the heir's generation.

We also ran `audit` inside the seeds, once. That showed an older false alarm: an override that gave way to an heir's generation was blamed for not knowing that it had opened.
