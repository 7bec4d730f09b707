# A claim before a rebuild blocks sound clusters

**Open.** Found by a model tester of [the fix](a-rebuild-passed-over-the-archives-end.md) that caused it.

**How it shows.** A fleet's copy claims the store while its ledger is down, and the ledger is then rebuilt. Every cluster is blocked as behind its store, though its log has the store's last entry. A second claim lifts nothing.

**Cause.** The claim puts that entry in doubt until a member has compared it. A rebuild compares only positions, so it blocks on the doubt alone, and sealed members compare nothing.

**Why the fix stays.** Without it, a copy whose log had another entry at that position served without acknowledged writes.

**Not tried.** To let a sealed volume compare the bytes, or to refuse a claim from another installation while the ledger is down. There is no expected failure: a case of `restate` `TestARebuildOpensNoClusterThatLacksTheStoresLastEntry` requires the block.
