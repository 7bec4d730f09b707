# A put that kept a missing lease crashed every member

**Found by** a model tester of unusual requests, by reading. Another showed it.

**How it showed.** A database whose key named a lease that had no row was imported. One put with `ignore_lease` then ended every member at every start, and the cluster was `Blocked`.
The tester deleted the row by hand. No way is known for a member to make such a key.

**Cause.** etcd only logs such a key as it starts. A put checks the lease that it names and not the one that it keeps, and panics when it can't attach the key.

**Fix.** That put fails as it is applied, with `requested lease not found`, so a cluster that has one in its log comes back. Mending the keys at import would have missed clusters that are imported already.

**Cost.** One more read for each put with `ignore_lease`. `rescue` applies a log that has one itself.

**Test.** `fatal` `TestAPutCanNotKeepALeaseThatIsMissing`.
