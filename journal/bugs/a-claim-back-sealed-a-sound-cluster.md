# A claim back sealed a sound cluster

**Found by** a model tester of the backup store, who tried [the block of a copy that is behind its store](a-copy-served-behind-its-store.md).

**How it showed.** A copy claimed the store by mistake. Before the original claimed it back, a new member of a busy cluster became its leader. That cluster was then sealed for lacking the store's last entry, which was its own.

**Cause.** Only the leader was asked, and its log began after that entry. The member that had archived it was still a voter.

**Fix.** If the leader is too new to compare, every other member is asked to. The cluster is blocked unless one of them has then noted in the store that the history is the same.

**What remained** is [narrowed since](a-claim-back-doubted-its-own-entry.md). A sound cluster is still blocked if no member that answers reaches back to the entry, and nothing asks again once it is sealed. An override then keeps all its writes. A restore gives up the later ones and does not store them, so only `salvage` has those.

**Cost.** A cluster that must be blocked serves for up to 15 s more. Followers archive beside their leader for 30 s.

**Test.** `operator` `TestAFollowerComparesTheStoreForALeaderThatIsTooNew`.
