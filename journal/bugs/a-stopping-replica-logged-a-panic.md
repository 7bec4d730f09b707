# A stopping replica logged a panic

**Found by** an earlier run, whose stack was not kept. A model then called each path of etcd's peer handler on a replica that had stopped.

**Cause.** `/version`, which a leader asks of every peer, reads the database. A request that had been given the handler before the stop read it after it was closed. `/members/hashkv` reads it too.

**Fix.** The stop waits for those two, and refuses any that come later. Raft's streams can't be waited for, since only the stop ends them.

**Test.** `TestARequestThatMeetsAReplicasStopDoesNotPanic`.

**Cost.** None.
