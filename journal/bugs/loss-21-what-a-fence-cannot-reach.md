# loss-21: a held-up reply, and a false `--confirm-stopped`

**Found by** the project's own reviews, and admitted as limits. Both are now [proved to be limits](../decisions/what-no-override-can-know.md).

**A held-up reply.** A write that committed before the fence can be acknowledged after an override gave it up. The gate checks again before a reply leaves, but no part of
Requorum can take back bytes that are already in the network. The write is past the plan's guarantee, and `salvage` prints it.

**A false word.** To the operator, members that are cut off look like members that are off. An override lapses if any of them is seen to commit. The only other cure is to wait out the
lease in spite of the word, as `clocks: may-stop` does. That would leave the flag no use where a voter is sealed, and still fence nobody where none is.

**Tests.** `member` `TestAReplyThatIsHeldUpAcrossAnOverrideAcknowledgesNoLostWrite` and `plan` `TestRule11AFalseWordStillLeavesOneWriter`, which are expected to fail.
