# Counting rebuilds

**Problem.** A rebuild of the ledger puts a cluster's next generation 1,000 above any that it sees. Two rebuilds that saw the same volumes chose the same number, 1,001 in our test. If the first had decided that generation on a volume that was then out of reach, two histories shared a term.

| option | for | against |
| --- | --- | --- |
| Take the number from the clock, as the ledger's own generations do | No state | Each unseen generation costs an override 10⁹ revisions, so they would pass 10¹⁷, which many JSON readers round |
| A random leap | No state | It only makes a collision rarer, and the later generation may be the lower |
| A counter in the backup store | Plain | A rebuild must work with the store down |
| **A count in the ledger's floor** | Two places have a floor from the rebuilt ledger before it decides anything | It rides in the ID of a start, since older agents refuse a new field |

Each rebuild after the first begins 100,000 further on. A number can still be used twice if a rebuild reaches no holder that had a floor from the one before, or if an operator of release 9e8158b has started in between, which drops the count.
