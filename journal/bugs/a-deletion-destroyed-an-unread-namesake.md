# A deletion destroyed the unread volumes of a later namesake

**Found by** a model tester of [the fix to namesakes](a-rebuild-revived-a-deleted-namesake.md), as a lead. A model fixer showed it on plain hosts.

**How it showed.** A cluster was deleted and made again. The ledger was rebuilt with the machines off, from a store that had only the first one's record. That one came back blocked,
and its block named the other's volumes as "of another cluster of this name". `delete` then destroyed all three when their machines returned, with the live cluster's writes.

**Cause.** A rebuild puts every volume that it can't read on record, so that an override or a deletion gives it up. Only a cluster whose own record was seen had its volumes left out.
The planner spared a namesake's volume only if that had no tag, and the record was proved.

**Fix.** The planner destroys no volume whose tag is another cluster's, in a deletion or after a replacement: a rebuild can take one for a member by its address. A deletion does not wait for them.
Once the record is gone they are strays, and get one of their own. A volume with no tag is spared on its agent's word in an unproved record too.

**The same mistake elsewhere.** With the store down and an old list of volumes, the record had no UID, and only the first cluster's volumes. Its deletion passed to whichever cluster was found next,
and destroyed the later one, which no command had shown. It now passes only to a cluster that a volume on the record may hold. The fixer found that by reading, and showed it on plain hosts.

**Wrong guesses.** The lead named the block `foreign`. There the later cluster's record has been seen, and its volumes were spared already. And striking the volumes from the record at once
would have let the ledger take the deletion for finished, and replace the record before its fence held and the store was told.

**Cost.** If those volumes are an earlier cluster's of which no record is left, that one is listed as blocked, and takes a `delete` of its own.

**Tests.** `acceptance` `TestDeletingARevivedClusterSparesItsUnreadNamesake`, `plan` `TestANamesakesVolumeIsNeverDestroyed` and `restate` `TestTheDeletionOfUnreadVolumesPassesOnlyToTheClusterThatTheyHold`.
