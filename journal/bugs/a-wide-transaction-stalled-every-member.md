# A wide transaction stalled every member

**Found by** a model tester of the clients.

**How it showed.** One valid transaction of 45,000 deletions and 45,000 `ignore_lease` puts, nested within the default limits, stopped all writes for 23 and 105 s on a busy host. Stock etcd answered one of 25,000 each in 2.6 s.

**Cause.** `fatal.keepsDeleted` compared each such put with every earlier deletion, in the gate and again on each member's applier.

**Fix.** etcd's own check covers every deletion but one with no end, and of those only the lowest key matters. So one key is carried through the transaction.

The risk was that etcd's interval tree, which holds such a range upside down, might miss others beside it: that would let a fatal entry through. Two million random nested transactions, with upside-down
ranges among them, were given to etcd's check. The old and the new function agreed on all that it passed. An interval tree of our own was the other option, and needs a merge at each level of nesting.

**Test.** `fatal` `TestAWideTransactionIsCheckedInLinearTime`.
