# A rebuild of the ledger forgot a mirror that had more

**Found by** reading what [the wait for a keeper](a-late-keepers-mirror-was-released-unread.md) does after a rebuild.

**How it showed.** A power cut takes the ledger and one voter's volume, and another voter's disk undoes its last write. After `ledger rebuild` the cluster went on from that volume and the third, and the write was gone,
though the rebuild had read the mirror that held it.

**Cause.** A rebuild records every mirror as attaching. Such a mirror is no evidence and holds no start back, so it was released even when its member said that it was ahead.

**Fix.** A mirror that has more than the volume which notes it comes into force, whether the rebuild or the member's start finds that. It is a later state of the same member, so it is
no worse evidence than the volume. In a generation that went through a rebuild, a start also waits for the keeper of an attaching mirror.

**Tests.** `acceptance` `TestARebuildOfTheLedgerKeepsAWriteThatOnlyMirrorsHave` loses the write without the fix. It needs a quiet cluster: under load a later save tells the mirror
of the commit, and the rebuild blocks. `restate` `TestAMirrorThatHasMoreThanItsVolumeIsEvidenceAfterARebuild`; `plan` `TestAMirrorThatIsAheadAfterARebuildStandsInForItsVolume` and `TestAStartAfterARebuildWaitsForItsKeeper`.

**What remained.** A recovery [did not wait](a-recovery-after-a-rebuild-awaited-no-keeper.md) for a keeper that the rebuild could not read.
