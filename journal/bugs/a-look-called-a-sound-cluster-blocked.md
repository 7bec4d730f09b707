# A look called a sound cluster blocked

**Found by** a full run of CI on a loaded host, in `TestDamagedCopies/alike-read`.

**How it showed.** An assessment, which `plan` and `explain` print, said that the cluster was blocked, because "the ledger's record may be an old one". The operators' logs had no block. They had released the mirror that it named 50 ms before, as the repair ended.

**Cause.** An assessment reads the record, and then asks the volumes. If the worker changes the record in between and the agents act on that, they know more than the record that was read. That is just what a ledger that has gone back looks like. The worker can't be misled so, since its write of the block needs the version that it read. An assessment writes nothing, so it had no such check. The seals at the start of a recovery could show the same way.

**Fix.** An assessment that finds a block which its record lacks reads the record again, and starts over if that has changed. It looks four times at most, so that a stream of edits can't hold it up.

**Cost.** One more read of the ledger for such a look, and a second look if a cluster is recorded as blocked just then.

**Tests.** `operator` `TestALookThatItsRecordOvertookShowsNoBlock`, with a real ledger and a look that stands in for the volumes. It fails with one look. The race itself was seen only once, and `TestDamagedCopies` is unchanged.
