# A late deletion undid a restore

**Found by** a model tester of roles and orders.

**How it showed.** A `DELETE` waited at a stalled operator. An admin restored the cluster in place, and its tenant wrote again. The operator then woke, and destroyed the cluster.

**Cause.** An order gives way to later ones on its own subjects. A deletion's were the spec and `*`, and `*` was compared like any other name. It made every earlier order give way to a deletion, but not a deletion to every later order.

**Fix.** `Tickets.Overtaken` compares an order that creates or deletes with every subject on record. Orders with no subject, such as `replace`, left no ticket at all, and now leave one that only a creation or deletion heeds.

Widening `Latest` itself would have been shorter. But a ticket equal to the latest means "this is a repeat", and one order can touch a record twice under different subjects, so its second step would have been skipped.

**Test.** `admin` `TestALateDeletionGivesWayToALaterOrderOfAnyKind`.
