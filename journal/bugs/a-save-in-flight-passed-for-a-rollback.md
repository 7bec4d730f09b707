# A save in flight passed for a rollback

**Found by** models that reviewed the mirrors, by reading.

A member writes each save to its volume and its mirror at once. If it dies in between, one has more than the other, exactly as if the other's disk had undone the save.

**The volume is short.** `plan` [said that its writes were rolled back](a-short-joiner-counted-again.md). It now says that they may have been, and the volume's line names both causes. `cli` `TestAnOverrideNamesAVolumeThatWasRolledBack` shows it.

**The mirror is short.** A member that starts with no floor holds the mirror against its volume's commit index (`ForgotFloor`). A follower that is catching up saves entries and their commit together, so a sound mirror can lack those, and is replaced.
This is left so. A mirror that went back may have forgotten a seal, and nothing else tells the two apart. The price is one new mirror.
