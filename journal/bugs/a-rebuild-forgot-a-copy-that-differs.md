# A rebuild forgot a retired copy that differs

**Found by** a model tester of the operator's tools, as a lead. It was shown in a unit test, and not on a real fleet.

**How it showed.** A cluster was in dispute over a retired volume. A rebuild could read neither that nor a majority of the members. The dispute stayed on record without
the volume that it was about, so `diff` would compare only the members, which agree.

**Cause.** An unread retired volume may have been taken back as a source, so the rebuild dropped its entry and made it a member. The difference went with the entry.

**Fix.** One that differs counts as unread, and keeps its entry.

**Tests.** `TestARetiredCopyThatDiffersIsNotForgottenWhileItIsUnread`.
