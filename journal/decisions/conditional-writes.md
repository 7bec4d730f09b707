# Conditional writes in the backup store

**Problem.** Two sides of a fleet that can't reach each other need a third party to choose one. The store is already outside both, but it took every write unconditionally.

| option | against |
| --- | --- |
| Replace an object if its ETag is unchanged (`If-Match`) | A directory has no such call. It would take a lock, and a paused process holds a lock for good |
| Write under one's own name, list, and stop on seeing two, as the store's owner does | It is safe, but both may stop, and it takes two round trips |
| **Create an object unless it exists** | Each value takes a name of its own, and whoever deletes old names must allow for a late writer that creates one again |

The last is `link(2)` in a directory, which the server of a network file system decides, and `If-None-Match: *` in a bucket.

**The reply does not say who won.** The AWS SDK repeats a request whose answer was lost, so a winner can be refused because of its own object. It also takes a proxy's blank page for success.
So the call returns the content that stands, and reads that back unless the reply's ETag is the MD5 of what was sent. A winner waits for one round trip, and a loser for three.
In a directory, a reader syncs the name before it believes it, since the writer may have died between the link and the sync.

**The trial.** A server that does not know the header ignores it, and one that tests and then writes passes any trial made in turn. So an operator runs six races of three writers, and one more writer after each.
That is evidence and no proof: it misses a window that is rarely hit. A store that is away gets no verdict.

**Wrong guess.** The first trial had six writers in each race, and the first test eight. SeaweedFS 4.18 never let a second through, but it locks the object and has each waiter sleep, for 2.0, 4.5 and then 7.8 s in all.
The test ran for 141 s, and ended at the limit of 30 s for one call. The winner took 2 to 57 ms, on a busy machine.

**Tests.** One contract runs against a directory, the simulated store and SeaweedFS. `TestAStoreWhoseConditionsFailBreaksNoTie` has three servers that get it wrong.
