# wrong-11: a late order undid a later one

**Found by** the project's own reading of its retries, and reproduced by a model tester of the control plane.

**How it showed.** A `pause` reached an operator that then stood still. The command went on to another and succeeded, and the person resumed. The first woke, paused the cluster, and it stayed down in its next outage.

**Cause.** Orders were safe to repeat at once, and had nothing to say when they were given. `prioritize`, `drain`, `apply`, `keep` and `restore` were the same, and any could reach a namesake.

**Fix.** A command first draws a ticket, which is a revision of the ledger, and every copy of the order carries it. Beside each record is the last ticket for each subject, written in the same transaction. An order that is not
later changes nothing. An order that finds nothing to do is noted too: a `resume` may arrive before the `pause` that it undoes. The tickets outlive a deleted cluster.

A random ID for each order was the first idea. It stops repeats, but not an order whose only copy is late.

**Cost.** One more call and ledger write for each order. `apply` makes a small write for each cluster that it leaves unchanged. Of two orders on one subject at the same moment, the earlier may exit 3.

**Tests.** `TestALateOrderChangesNothingThatCameAfterIt` and `TestOrdersOnOtherSubjectsDoNotOvertakeAndARepeatSucceeds`.
