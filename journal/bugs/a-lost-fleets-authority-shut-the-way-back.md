# A lost fleet's authority shut the way back

**Found by** a model tester of the operator's tools, before any release had it.

**How it showed.** A fleet ran `restore --authority`, and was later taken back to release ddde32ba. No operator worked: each logged that a later version had written the ledger's settings.

**Cause.** `Settings.LostFleet` and `State.Predecessor` were new fields, and nothing ever cleared them.

**Fix.** Both have keys of their own, which that release does not read (`ledger/lostfleet.go`). An operator reads them from its own replica when it signs, so that still needs no quorum. Under ddde32ba the lost fleet's clients are refused.

**Test.** `cli` `TestALostFleetsAuthorityLeavesNoNewFieldInTheLedger`.
