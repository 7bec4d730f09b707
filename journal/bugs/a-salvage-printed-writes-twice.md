# A salvage printed thousands of writes twice

**Found by** a model tester of a fix to old mirrors. The bug is older than that fix.

**How it showed.** With no volume left, `salvage` printed 8,027 lines for 7,001 writes, and jumped back where it went from one mirror to the next. A replay would apply those twice.

**Cause.** The next mirror was cut at the last entry of the one before, and only if it had that very entry. A recovery had dropped it.

**Fix.** `Log.Past` cuts at the last entry of that term that the mirror has. Two logs agree up to an entry that they share.

**Test.** `TestALogGoesOnWhereItPartsFromOneThatEndsElsewhere` fails with the old rule. The tester's case now prints 7,001 lines. No second tester has tried this fix.
