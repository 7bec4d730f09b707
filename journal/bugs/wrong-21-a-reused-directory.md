# A directory that was used again could not be sealed

**Found by** a model tester of the standalone tools.

**How it showed.** `inspect` said safe, and `rescue` exited 1 with "member.sealed: is a directory".

**Cause.** Removing a seal by hand leaves the old data under the name that the next seal needs.

**Fix.** That data is kept under another name. `unseal` leaves it alone too.

**Test.** `TestADirectoryThatWasUsedAgainAfterASealCanBeRescued`.
