# A write that crossed the quota failed, and took effect

**Found by** a model tester of the core, whose checker flagged it.

**How it showed.** A put got `database space exceeded`, and could then be read. By reading, a `Lock` that was refused so held the lock until its lease ended.

**Cause.** etcd checks the quota before it proposes a write, and again as it applies it. A write that fails only the second check is applied, and the error is how the applier asks for the alarm.
Stock etcd answers the same way.

**Fix.** Such a write succeeds, and the member raises the alarm itself. Writes after the alarm change nothing, and fail as before. Calling the outcome unknown would have been true too, and of less use.

**Test.** `etcdhooks` `TestAWriteThatCrossesTheQuotaIsRefusedOnlyIfItChangedNothing`.
