# Held writes are lost as a partition heals

**Found by** three model testers, in storms of faults. It is open.

**How it showed.** Writes timed out, unapplied, at a member that answered later ones in a new term. That looked like a failure to propose them again.

**Cause.** One of four traced storms had eleven such writes. Their member had been cut off through an election, and its gate had held them. The gate opened 0.4 s after the partition healed. All eleven were then handed to the transport, for the new leader and in its term, and none was applied.
No later term followed, so nothing showed that they were lost. This is the known case of a write that is lost on its way to a leader that stays. The gate makes it likelier, since it lets all that it has held go in the first moment of contact.
Where they were dropped was not traced. The likeliest place is the link for entries, which can still be dead when a heartbeat arrives on the other.

In another storm three writes were applied, and their member was paused before it answered. That is no bug.

**Not built.** A write that was held could first wait for an empty entry of its own member's to commit. That would narrow the case, and cost every recovery one more commit. To close it, the leader must be able to tell a repeated proposal from a new one.

**Test.** `TestAWriteThatIsLostOnItsWayToALeaderThatStaysIsOnlyDelayed` breaks the link under one write, and is an expected failure.
