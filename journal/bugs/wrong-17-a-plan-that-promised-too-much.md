# wrong-17: after an override, `plan` said that waiting keeps every write

**Found by** a model tester of backups. An override's survivor had a full disk, so the cluster blocked again. The new plan said that waiting loses nothing, and that no survivor was in reach.

**Cause.** The row for waiting was fixed text. The survivor's row came from lines that are empty while a generation is opening.

**Fix.** While an override's generation has not opened, waiting keeps what that override guaranteed. The block names the freshest volume that it passes over, and why it can't be used.

**Test.** `cli` `TestAPlanAfterAnOverridePromisesNoMoreThanThatKept`.
