# A grant changed the mark of the entry before it

**Found by** a model tester of automatic recovery.

**How it showed.** A machine died just before a grant that replaced a permission. When it returned, the cluster was disputed, and only an override was offered.

**Cause.** The role's row was reordered under a lock of its own, before etcd had moved on to the grant's entry. So the members marked that state as the earlier entry's, and the dead copy had another. A crash between the two commits could have left the reverse on disk.

**Fix.** The row is reordered under the first lock that etcd takes for the entry, or after it if etcd takes none (`sums.Backend.WithEntry`). The rows that result are the same as before.

**Not chosen.** Marking only after an entry's own lock leaves the crash between the commits.

**Cost.** None: such a grant takes one commit fewer. A member of ddde32ba keeps the wrong mark until it is upgraded.

**Test.** `sums` `TestAChangeThatGoesWithAnEntryIsNoPartOfTheOneBefore`.
