# A copy denied what an earlier etcd allowed

**Open.** A fix was tried and taken back.

**Found by** a model tester of the clients, as [a backup of a copy that differed](a-backup-of-a-copy-that-differed.md). The [routine backups](routine-backups-of-a-copy-that-differed.md) stayed wrong.

**How it shows.** etcd 3.5.16 takes a transaction that its copy denies. A restore to that revision lacks the write, and the adoption is given up.

**Cause.** etcd checks a transaction's rights as it applies it. Before 3.5.30 and 3.6.11 it skipped the lease and `prev_kv` of a put, and before 3.5.28 and 3.6.9 all nested transactions. The copy's etcd checks them all. Those bounds are from the releases' sources, but for 3.5.28, which is taken from its twin 3.6.9.

**What was tried.** In b699d834 the copy's leader checked only what the old release did, by its version at the adoption's start, and proposed a transaction that passed as root's.

**Why it was taken back.** A model tester of adoptions rolled the old cluster from 3.5.16 to 3.6.18 while the copy followed. A user was then denied a nested put outside its prefix, and the copy applied it as root. A restore exited 0 with that key, and the adoption was given up. That is a wrong restore in a plain procedure, which had worked before.

**Not chosen.**

| way | why not |
| --- | --- |
| Ask every old member for its version after reading each such batch | That tells what runs now, and not what applied the entry. A member that was upgraded and rolled back meanwhile, or a build with the checks patched in, would still get a denied write applied as root. A silent member would also hold up each batch |
| Drop `prev_kv` in the operator | It leaves leases and nested transactions |
| Ask the old cluster for each outcome | Its history can't tell a denied transaction from a later one that writes the same |

**Tests.** `TestACopysArchiveHasAWriteThatTheCopyAppliedDifferently` is the expected failure. The tester's case fails with b699d834, and passes without it.
