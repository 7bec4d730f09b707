# An override applied a revocation that had been denied

- **Found by** a model tester of [the earlier fix](an-override-revived-a-long-lease.md).
- **How it showed.** While the survivor was down, one user's revocation of another's lease of an hour was denied. The override ended that lease and deleted its lock, and did not wait for the holder.
  It took only that the lost entries had also taken a permission away, enabled auth, or given the lease another key. And a refused second grant of a lease's ID hid its real release, so the lease came back.
- **Cause.** The log does not say whether a request was denied. The rewrite judged it by the source's users and keys, which are older. Every logged grant was taken to have made a lease.
- **Fix.** Where auth may have been on, a revocation counts only if it is root's, or if no lost entry before it changed auth or is missing, and its caller may write each key that those attached.
  A grant of a lease that the source has is taken as refused.
- **Cost.** A release by another user after such a change is not believed, so that lease comes back, as one does that no copy shows.
- **What remains.** A gap that hides all of a cluster's first setting up of auth, followed by a revocation with no login. A refused grant of a lease beyond the 10,000 that are listed.
- **Test.** `etcddir` `TestAnOverrideEndsALeaseOnlyIfItsRevocationWasPermitted`.
