# One request ended every member, at every start (loss-32, and the alarm of hang-17)

**Found by** model testers of auth and of clients: a role with a name of 40,000 letters, and an alarm with an unknown action.

**Cause.** bbolt's keys end at 32 KiB, and etcd makes that fatal when it applies the entry. Reading its applier gave two more such paths. A transaction that deletes
every key from some key on, and then puts one of them with `ignore_value` or `ignore_lease`, passes the check for duplicates and panics. One that is nested deeply enough can't be decoded from the log.

**Fix.** The gate refuses all of them (`node/fatal`). A long name or such a deletion that is in the log already fails when it is applied, and changes nothing, so an upgrade brings that cluster back with every write.
For a transaction, that looks at the branch which would run, since any etcd applies the other and copies must stay alike. A snapshot's install replaces etcd's applier, so the hook wraps it anew.

**Left.** `import` and `rescue` [came later](loss-32-outside-a-member.md). The nesting has no way back, but needs `maxTxnOps` near 5,000, which the first release could not set.

**Tests.** `TestACallThatWouldEndEtcdIsRefused`, `TestALoggedEntryThatWouldEndEtcdChangesNothing`.
