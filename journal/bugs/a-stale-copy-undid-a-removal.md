# A stale copy undid a machine's removal

**Found by** a model tester of plain hosts, by reading.

**How it showed.** After a rebuild of the ledger, an operator whose `hosts.json` was from before a removal put the machine's row back first. The others took that row, and the machine was in the fleet again.

**Cause.** Of two rows the higher version won, and whatever is written to a rebuilt ledger has the higher one.

**Fix.** A removal, and each stage of a volume's deletion, is final. An operator that knows of one keeps it whatever the version, and writes it back. A change of address [came later](a-stale-copy-undid-a-move.md).

**Test.** `hosts` `TestAStaleCopyUndoesNoRemovalAfterARebuild`.
