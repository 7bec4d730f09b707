# A missing backup mount kept every operator down

**Found by** a model tester of the control plane.

**How it showed.** No operator started, so nothing recovered, though a recovery needs no backup.

**Cause.** Opening a directory store made its directory, and an operator exits if the store does not open.

**Fix.** Opening touches nothing. Only the calls that need the store fail, and they work once it is back.

**Test.** `TestAStoreUnderAMountThatIsGoneOpensAndWorksOnceItIsBack`.
