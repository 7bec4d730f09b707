# A plan took leases that it had not read for none

**Found by** a model fixer, from a lead that `plan` listed no leases of a 2 GB backup on a busy host.

**How it showed.** The lead itself was no wrong answer: after its 35 s the plan says that they are not listed. But with a damaged segment in the archive,
a lock that was taken after the backup went unlisted, and the plan read as if there was none. With the source's tail unread it said "The tenant has no lease".

**Cause.** The searches of the archive, of volumes and of mirrors go on with what they could read in their time, as an override must. Only a log line said so.

**Fix.** The listing has `unread` if any of them fell short, and the plan says that there may be more. A listing that runs out of time says why, and that the tenant may have leases.

**Wrong guess.** That the 35 s limit left an empty list. It leaves none, in text and JSON. So a backup that takes longer to fetch still has no list.

**Tests.** `acceptance` `TestAPlanSaysThatItCouldNotSearchTheArchiveForLeases` and `cli` `TestAPlanTakesNoUnreadLogForOneWithNoLeases`. Both fail without the fix.
