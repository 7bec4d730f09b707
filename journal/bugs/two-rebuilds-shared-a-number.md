# Two rebuilds shared a generation's number

**Found by** a model that reviewed the limits. It was [left open](what-a-rebuild-cannot-know.md) as something that no rebuild could know.

**How it showed.** A second rebuild that heard no floor from the first leapt to the same generation, so two histories could share a term.

**Cause.** The count of rebuilds was only in the ledger's floors. Any two places may hold those, and the second rebuild need read neither.

**Fix.** Each rebuild writes a numbered object in the store, above every other there, and the store counts as unread until it has. [No cluster goes on before then](a-rebuild-went-on-without-the-store.md), and no override is accepted. An override could not open without the store anyway. One that an earlier ledger had on record is not carried into a later rebuild.

**Wrong guess.** [That a counter in the store was ruled out](../decisions/counting-rebuilds.md), since a rebuild must work with the store down. The ledger must, but it needs no number until it begins a generation.

**Cost.** A store that is full or read-only blocks every cluster after a rebuild. An override of an unproved cluster lapses if a new leader of the ledger can't read the store.

**What remains.** Only the floors count if the store was emptied in between, if the fleet is a copy that may not write there, or if an earlier release made the first rebuild. Nothing else then has the number. A cluster that a later namesake contests can be overridden without the store, since its block has room for one cause.

**Tests.** `ledger` `TestASecondRebuildThatHearsNoFloorUsesNoGenerationOfTheFirst`, `restate` `TestARebuildThatHearsOfNoEarlierOneLeapsPastIt`, `backup` `TestEachRebuildKeepsANumberOfItsOwn`, and the blow "ledger lost twice, with no word of the first rebuild", with a weakened form under rule 16.

## What remains can't be fixed by reading more

With the store emptied and every floor out of reach, the second rebuild reads exactly what the first did, so any rule gives both one number. `ledger` `TestASecondRebuildOnAnEmptiedStoreUsesNoGenerationOfTheFirst` shows that, as an expected failure. Three ways round it were weighed:

| option | why not |
| --- | --- |
| Add the clock, or a random number | A leap of one step costs an override 10¹⁴ revisions, so about 90 steps fit in what JSON readers keep exact. That is too few for minutes, and leaves a collision likely |
| Block until every machine that may hold a floor is read | The list of machines is lost with the ledger, so the rebuild can't know whom it lacks |
| Block on a store that has no trace of the fleet | That is how a lost store is replaced, and the first rebuild there looks the same |
