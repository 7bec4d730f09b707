# A lost barrier stalled grants for 7 s

**Found by** a model tester of the fix for a lease ID that is granted again, which caused it.

**How it showed.** While one client reused an ID, 8 of 19 changes of leader held up other clients' grants, and some puts, for 7 s in place of 1 or 2.

**Cause.** Such a grant waits for a barrier while it has the turn. One that went to the old leader was waited for until etcd's time-out.

**Fix.** The barrier is sent again after 0.5 s, and then after twice as long each time.

**Test.** `member` `TestAGrantOutlastsABarrierThatWasLostWithItsLeader`.
