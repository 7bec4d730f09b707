# `salvage` of an abandoned source

- **Found by** a tester of the fixes, who once saw kept writes printed, with exit 3. On a second try it printed none, and still exited 3 with a gap that did not exist.
- **Cause.** An override's source begins its log at an entry of its own. If its generation never opens and another volume takes over, that entry is not in the kept history, so its database was read for lost writes.
- **Fix.** If all that it was made from was kept, only its log is read. Skipping the volume would hide its writes if the record were wrong that it never opened. One that had more than was kept is read as before, and exits 3.
- **Test.** `TestAnAbandonedSourceHasLostWritesOnlyIfLessWasKeptThanItBeganWith`.
