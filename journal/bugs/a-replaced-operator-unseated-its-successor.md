# A replaced operator had its successor removed

**Found by** a model tester of Kubernetes, once. It repeats: cut an operator's node off until the controller has replaced that operator, and plug the node in again.

**How it showed.** The successor, a healthy voter, was removed from the ledger, and rejoined within 3 s under another ID. Nothing was lost, but the ledger had two voters meanwhile.

**Cause.** The old pod runs until its kubelet hears of the deletion. It learned that its member was removed, and asked the leader for a new one, as any replica does. It has the same name as its
successor, so the leader removed that.

**Fix.** The leader hears from each replica's address four times a second, and a replica that is out says so before it asks. So the leader refuses to remove a member that answers as sound.

**Cost.** A replica that is out may wait for one more exchange.

**Test.** `ledger` `TestAReplacedOperatorCannotTakeItsSuccessorsSeat`.
