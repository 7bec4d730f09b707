# A replay forgot the longest lease

**Found by** a model tester of the core.

**How it showed.** A lease of 600 s was granted and revoked after the last snapshot. The cluster lost every volume, and came back from the archive. With the operators down, a second grant of 600 s got `Unavailable`, though a TTL that was once granted should never need them again.

**Cause.** Only a running member noted the longest grant in its database. A replay of the archive applies entries by itself, and did not.

**Fix.** Both call one function after each request. A replayed database now has what a later snapshot would have had, and the record's bound covers it in the same way.

**Wrong guess.** My first test rewrote a directory for a plain recovery. That leaves the tail to the member, so the test failed with the fix too.

**Rerun.** The tester's script passes.

**Test.** `etcddir` `TestAReplayKeepsTheLongestGrantThoughItsLeaseHasEnded`, which failed without the fix.
