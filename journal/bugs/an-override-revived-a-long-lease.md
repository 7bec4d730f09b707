# An override revived a long lease that the archive showed released

- **Found by** a model tester of real applications, as the rest of [loss-13](loss-13-an-override-revived-a-lock.md).
- **How it showed.** A lease of an hour was revoked while the survivor was down. The archive had that entry, and the override brought the lease back with its key.
- **Cause.** The rewrite looked only at its source.
- **Fix.** If the source has a lease over the limit, its agent reads the archive after the last kept entry, and the committed entries past any damage in its own log. The rewrite applies their
  revocations. They go through etcd's own applier, since a logged one may have been denied. An ID that was granted again [ends too](a-released-lease-whose-id-came-back.md). Nobody is waited for, since the holder has lost it already.
- **Cost.** Up to 10 s more for such an override, if the store is slow. It then goes on with what it has read, and logs that.
- **Left out.** A restore in place, whose purpose may be to undo that very revocation. And a mirror that can't be joined to the source: its agent does not know the keepers.
- **Still open.** A release that no readable copy shows. The source is then the same, byte for byte, whether the lease was released or is still held. To revoke it without waiting out
  its TTL would give a held lock two holders, and `--revoke-leases` is that wait. `TestAnOverrideRevivesNoLongLeaseThatWasReleased` stays an expected failure.
- **Tests.** `acceptance` `TestAnOverrideRevivesNoLongLeaseThatTheArchiveShowsReleased`, `etcddir/released_test.go`.
