# `status` showed a keeper as empty

- **Found by** a tester of the fixes. A drained machine had "0 volumes left", the runbook's sign that it may go, while it held a mirror that an override had kept.
- **Cause.** Only volumes were counted.
- **Fix.** It counts mirrors that are kept or not yet released, and says "0 volumes left" only when there are none.
- **Test.** `TestADrainedMachineThatKeepsAMirrorIsNotShownAsEmpty`.
