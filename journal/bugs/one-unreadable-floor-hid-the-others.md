# One unreadable floor in the backup store hid the others

**Found by** a model tester, as a lead from reading the code.

**How it showed.** Each operator keeps a floor of the ledger in the store. With one of those files failing or hanging, and the machines away for an opening,
an old copy of the ledger was confirmed, though the other operators' files showed it to be old.

**Cause.** The floors were read as a whole, and the first error threw away the rest. The listing also looked at each file. And since no operator replaced
its floor before it had read them all, none was raised for as long as the fault lasted. A rebuild's search for the highest floor had the same flaw.

**Fix.** The listing reads only names. The floors are read side by side, and each counts as soon as it is read. An operator raises its own once it has read that one.
The rest are tried again until they are read. Floors now arrive over time, so they are taken before the history that they judge.

**Tests.** `TestAFloorThatCannotBeReadHidesNoOther` and `TestAFloorThatHangsHidesNoOther`.

**A wrong guess.** That the lead was about an agent's files. An agent that finds one damaged already knows that it has lost something: its members need a permit, and it vouches for no ledger at first.
