# A refused defragmentation rested for an hour

**Found by** a model tester of stress and disk faults, who left a stray file on one machine for 45 s while a full cluster's tenant deleted and compacted.

**How it showed.** With the file gone and 400 MB free, puts were still refused 110 s later.

**Cause.** After any error a member rested for an hour, since each try moves its clients. That included a refusal for lack of room.

**Fix.** A member asks to be defragmented only while the copy fits, and looks again before it moves its clients. That refusal earns no rest. After any other failure the rest doubles from 15 s to an hour.

**Cost.** A member whose defragmentations keep failing moves its clients eight times in the first hour.

**What remains.** `explain` does not say that a disk lacks room for the copy.

**Test.** `TestADefragmentationThatLackedRoomIsDueOnceThereIsSome`.
