# A copy denied what an earlier etcd allowed

**Found by** a model tester of the clients, as [a backup of a copy that differed](a-backup-of-a-copy-that-differed.md). The [routine backups](routine-backups-of-a-copy-that-differed.md) stayed wrong.

**How it shows.** etcd 3.5.16 takes a transaction that its copy denies. A restore to that revision lacks the write, and the adoption is given up.

**Cause.** etcd checks a transaction's rights as it applies it. Before 3.5.30 and 3.6.11 it skipped the lease and `prev_kv` of a put, and before 3.5.28 and 3.6.9 all nested transactions. The copy's etcd checks them all. The releases' sources and etcd's changelogs agree on those bounds.

**What was tried.** In b699d834 the copy's leader checked only what the old release did, by its version at the adoption's start, and proposed a transaction that passed as root's.

**Why it was taken back.** A model tester of adoptions rolled the old cluster from 3.5.16 to 3.6.18 while the copy followed. A user was then denied a nested put outside its prefix, and the copy applied it as root. A restore exited 0 with that key, and the adoption was given up. That is a wrong restore in a plain procedure, which had worked before.

**Not chosen.**

| way | why not |
| --- | --- |
| Ask every old member for its version after reading each such batch | That tells what runs now, and not what applied the entry. A member that was upgraded and rolled back meanwhile, or a build with the checks patched in, would still get a denied write applied as root. A silent member would also hold up each batch |
| Drop `prev_kv` in the operator | It leaves leases and nested transactions |
| Ask the old cluster for each outcome | Its history can't tell a denied transaction from a later one that writes the same |

**Fix.** Such a cluster is refused, with the patch release that it needs. Nobody had weighed that, since every way above assumed that it had to be adopted. The cost to its owner is a rolling patch upgrade, which also closes two published holes in etcd's checks of rights. Clusters with auth off are not affected. The check is repeated at each look, and before the copy is fed an entry that turns auth on.

The changelog of 3.5 shows one more difference: before 3.5.36, etcd checks no rights while an alarm is raised. The bound stays at 3.5.30, because the entry that raises an alarm already ends an adoption. The sources that apply entries were also compared from 3.6.11 to 3.6.18, and from 3.7.0 to 3.7.4, and showed no other change to the checks of rights.

**Tests.** `TestAnEtcdThatChecksFewerRightsIsAdoptedOnlyWithAuthOff` replaces the expected failure. Two tests of the comparison needed a cluster that really differs from its copy. They now use 3.5.16, linked so that it says that it is 3.5.36.
