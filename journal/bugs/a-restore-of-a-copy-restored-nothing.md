# A restore of a copy restored nothing

**Found by** a model tester of the clients, with no fault.

**How it showed.** A restore in place of a cluster that was still following exited 0. Its address went on giving the old cluster's keys. The feed went on into the rewound copy, so later backups had a state that no client had seen.

**Cause.** Nothing refused it, and the attempt did not notice that its copy had a new history.

**Fix.** A restore in place is refused until the cutover is decided. An override may still be needed to bring the relay back, so that is allowed, and [ends the adoption](a-copy-followed-a-log-that-was-gone.md).

**Test.** `adopter` `TestACopyIsNotRestoredInPlace`, and the tester's case.
