# An erasure believed a 404

**Found by** a model tester of the backups, with a proxy that gave some deletions a 404 of its own, as one bad backend behind a balancer would.

**How it showed.** `erase` exited 0 and counted the objects, and the snapshot and the log were still there.

**Cause.** A deletion takes "not found" for done, which is right when two prune at once. Nothing checked the result.

**Fix.** `Erase` lists again, and fails if anything is left. Retention needs no such check, since its next pass finds the object.

The same runs showed the S3 SDK writing plain lines into the operators' JSON log, for each reply with no checksum. Its logger is off now: every failure reaches us as an error.

**Test.** `backup` `TestAnErasureThatLeftSomethingFails`. The log was checked by a rerun on SeaweedFS only.
