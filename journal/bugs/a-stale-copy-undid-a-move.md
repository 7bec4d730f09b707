# A stale copy undid a machine's change of address

**Found by** reading, during [the fix for removals](a-stale-copy-undid-a-removal.md).

**How it showed.** After a rebuild of the ledger, an operator whose `hosts.json` was from before the change put the machine's row back first. Every operator then had the old address.

**Cause.** Whatever is written to a rebuilt ledger has the higher version, and nothing else ordered two rows.

**Fix.** A machine's row says since when it has held, which is above the row before it. An operator that knows a later one keeps it, and writes it back.
A counter would not do: a row that is made again from the machine's own word would start at zero, and lose to any stale copy.

**Cost.** A new field, `since`. If no operator's copy has the change and a stale one is first, the machine must `join` again.

**Test.** `hosts` `TestAStaleCopyUndoesNoChangeOfAddressAfterARebuild`.
