# A name that a lost site had deleted began at revision 1

**Found by** a model tester of the tools, by reading. A test of the command then showed it.

**How it showed.** A new fleet on a lost one's store created a cluster under a name that the lost one had deleted. Its revisions began below those that the name's clients had seen.

**Cause.** The store was asked for a name's former revisions only after a rebuild or for an import. A new site's ledger was never rebuilt.

**Fix.** It is asked whenever it lists the name.

**Cost.** One more reading for such a name, whose creation needed the store already.

**Test.** `TestANameThatALostFleetDeletedDoesNotGoBackInRevision`.
