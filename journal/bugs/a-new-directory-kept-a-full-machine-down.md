# A new directory kept a full machine down

**Found by** a model tester of [the check at a deletion](a-swap-just-before-a-deletion.md), which caused it.

**How it showed.** A machine of ddde32ba had no free block. Once upgraded, it exited with `no space left on device`, so its volumes could neither testify nor be deleted.

**Cause.** The check moved each volume into a directory of its own, which the machine made at its start.

**Fix.** The volume is renamed with a prefix, into a directory that is already there. Making the directory later would have failed the very deletion that frees room.

**Test.** `hosts` `TestAMachineStartsWithNoDirectoryThatTheLastReleaseLacked` failed before the fix. The tester's script, which fills a real file system, passes.
