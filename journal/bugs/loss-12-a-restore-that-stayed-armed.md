# loss-12: an override outlived its outage

**Found by** a model tester of the control plane. An override was given for a paused cluster, the zone came back, and the override ran at the next outage, with its `--confirm-stopped`.

**Cause.** Nothing bound it to the outage. Ordinary overrides now lapse, and both scripts pass with `mirror: none`. But `restore` in place is an override too, and was exempt,
since it may be given for a cluster that serves. Reading the code showed that.

**Fix.** A restore of a blocked cluster carries that block's reach, and lapses like any other. For a cluster that serves, `--confirm-stopped` can't be true, and is not recorded.

**Test.** `plan` `TestRule10ARestoreIsBoundToItsOutage`.
