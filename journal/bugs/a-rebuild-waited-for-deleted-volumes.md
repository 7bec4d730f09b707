# A rebuild waited for volumes that had been deleted

**Found by** a model tester of the control plane.

**How it showed.** On plain hosts, the operators' disks went back to before two members were replaced. After the rebuild the cluster was blocked for good, waiting for their volumes.

**Cause.** The old rows listed them, and a listed volume that can't be read may hold a later generation.

**Fix.** A volume counts as deleted if its machine leaves it out, and a proved record had issued it and was done with it. Its row is then ended. Either fact alone is too little: the machine may be on an old disk, and a rebuild passes over numbers.

**Test.** `restate` `TestAVolumeThatOnlyAnOldListHasIsNotWaitedFor`.
