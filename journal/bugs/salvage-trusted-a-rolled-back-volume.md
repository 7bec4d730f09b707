# `salvage` trusted a volume that was rolled back

**Found by** a model tester of the operator's tools.

**How it showed.** Of the two voters that held ten writes, one was out of reach and one had come back as an old copy. After the override, `salvage` printed nothing and exited 0.

**Cause.** It took a volume that its agent could read for a voter that had been heard. Only the floors show a rollback, and only the recovery had looked at them.

**Fix.** Each kept volume and mirror is judged against its floor, whenever it returns. One that falls short is still printed, and counts as unread. A restore's storing of what it gave up shares this.

**Wrong turn.** The floors were first read from the certificate. A tester of the fix rebuilt the ledger, which loses those, and `salvage` exited 0 again. They are now in the record of the loss, which volumes and the store copy.

**Test.** `acceptance` `TestSalvageTrustsNoVolumeThatWasRolledBack`, and `evidence` `TestAMirrorThatIsReadLaterMustHoldItsFloor`.
