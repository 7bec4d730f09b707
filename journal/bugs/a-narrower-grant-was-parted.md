# A narrower grant could be parted from its revocation

**Found by** the model that [put the two entries in one message](a-narrower-grant-denied-its-users.md), by reasoning. One of its two ways is open.

**How it showed.** A real member's log was cut between the two entries, as a power cut in that save may leave it. The member committed the revocation, and the range had no permission. Nobody gains access by it, and the grant's caller has no answer.

**Cause.** etcd replaces a permission in place only if it is the role's first with that first key. Any other takes a revocation and a grant, and Raft keeps no two entries together.
A leader's append to a follower that is 1 MiB behind may end between them, and so may a torn save.

**Fix of the first way.** A follower drops such a revocation from the end of an append, and so gets both with the next (`keepRegrantsWhole`). That costs it one rejected append.
This way was not shown on real processes. It remains for a range whose keys take half a MiB, since the two entries then fit in no one append.

**Tried for the second.**

| idea | why not |
| --- | --- |
| Drop a lone revocation from the log's end at boot | A member can't know that it never acknowledged it. Floors and mirrors would take it for a disk that went back |
| Apply the revocation only with its grant | A member of the first release would have other rows, which is a dispute |
| Have the next leader grant again | It can be lost too, and its grant could undo a revocation by the tenant |
| Grant a second spelling of the range first | A tear then leaves a permission that outlives the range's revocation |

**Tests.** `member` `TestAGrantOfFewerRightsIsOneStepOfRaft`, which fails without the fix. `TestAGrantOfFewerRightsThatIsTornLeavesAPermission` is an expected failure.
