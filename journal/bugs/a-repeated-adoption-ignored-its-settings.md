# A repeated adoption ignored its settings

**Found by** a model tester of the clients, as a lead.

**How it showed.** `adopt start` was repeated with another `--quota`, `--compaction` or `--members`. It exited 0, and the copy kept its first settings.

**Cause.** A repeat replaces only the old cluster's addresses and credentials, and nothing compared the rest.

**Fix.** Once the copy has caught up, the command compares each setting that it was given with the cluster's. If one differs, it exits 3 and names `apply`. The addresses and credentials are taken all the same.

**Option that lost.** A refusal by the operator. The Kubernetes controller repeats the order to pass on a new password, and an edited spec would then hold that up.

**What remains.** With `--wait 0`, nothing is compared while the copy has yet to be made. In a file, `members: 3` counts as not given.

**Tests.** `acceptance` `TestAbortAndAFileOfAdoptions` fails without the fix. `cli` `TestOnlyASettingThatARepeatGivesMustBeTheCopys` guards the comparison.
