# A rebuild brought back a deleted cluster in place of its namesake

**Found by** a model tester of the operator's tools, on plain hosts.

**How it showed.** A cluster was deleted with one host off and the store down, and made again. Old disks of the operators were put back, and rebuilt with everything in reach.
The record was the deleted cluster's, from its one left-over volume. The live one's volumes were `foreign`, and the only override on offer had none of 321 acknowledged writes.
With no host off the right cluster was picked, and blocked at 3 of 3: the operators' old list had the deleted one's volumes, which counted as unread.

**Cause.** Nothing ranked two clusters of one name. The one on record won if any volume held it, and every volume under the name counted as that one's.

**Fix.** A record has the ticket of the order that made it. The cluster that was made last has the name, and the volumes of the others are neither evidence nor on its record.
An earlier one is noted as deleted if no rebuild lies between them, so that it does not return when the later is deleted.

A rebuild may see nothing of the later one, and a person may then override the earlier. When the later one shows, each has writes that the other lacks. The running one is held and then
blocked, with both UIDs. An override goes on with it, and its deletion gives the name to the other. Neither destroys the other's volumes. A block also names any unread volume
that was made for a cluster which no record ranks.

**Tried and left.** The versions of the records need no new field. But a revived cluster's soon are the highest, and it would bury the later one for good.

**Cost.** Two new fields in a record, `made` and `namesakes`. Clusters of release 2d3517c have no ticket, and rank before all others.

**Fixed later.** On plain hosts, the rows of the deleted cluster's destroyed volumes [came back with the old disks](destroyed-volumes-stayed-listed.md).

**Tests.** `TestTheLaterOfTwoNamesakesHasTheName`, `TestAClusterThatServedInALaterOnesPlaceWaitsForAPerson` and `TestARunningClusterIsBlockedWhenALaterNamesakeShows`.
The tester's three cases now end healthy after one rebuild. The override, the return, and both ways out were run on hosts too.
