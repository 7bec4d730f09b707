# A copy of a renamed fleet

A model tester copied a stopped fleet whose store is outside its directory, and then renamed the original. `up` started both in turn, and
a restore of the original gave the copy's writes.

A directory with a new inode was taken for a move to another disk whenever its old path held no fleet. An empty path does not show that the
original is gone, and nothing on the host does. Every such directory is now a copy. Comparing devices was considered, and would still have passed a copy on another disk.

The cost: after a real move to another file system, a fleet with an outside store needs `sim/home.json` removed, as the refusal says.

`TestACopyOfAFleetDoesNotShareItsBackupStore` shows it. It used to require the guess, and now requires the refusal and the way past it.
