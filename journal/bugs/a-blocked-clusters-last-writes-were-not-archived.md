# A blocked cluster's last writes were not archived

**Found by** a model tester of the tools.

**How it showed.** Revisions 3 to 24 were acknowledged within one period of the archive, and two of three machines died. The store stayed at revision 2, `status` was silent, and `restore --latest --as` exited 0 there. After an override, no revision from 3 to 24 could ever be restored.

**Cause.** Only a member that serves is archived. Gaps were filled only in an open cluster, and only between two things that the store has.

**Fix.** A block's plan guarantees an entry that is known to be committed. The cluster's operator has any volume or mirror with both that entry and the store's last one upload what lies between. After an override the certificate has the plan, and the operator goes on for 23 hours. `status` names a blocked cluster for which that has failed for 20 s. `restore --latest --as` refuses if the cluster is known to have reached a later revision, and otherwise says that a blocked one may have.

**Not chosen.** Letting an agent archive with no leader would not cover a stopped member, a mirror, or the time after an override.

**Not covered.** Nothing is added to a store that may have another history. Entries past the guarantee are for `salvage`. Unproved and disputed clusters, and lone mirrors, [came later](a-plan-with-no-guarantee-archived-nothing.md). Machines of an earlier release refuse the request.

**Cost.** One listing of the archive for each plan, and one for each override or new owner within its 23 hours.

**Tests.** `TestABlockedClustersLastWritesAreArchived`, `TestTheLastWritesBeforeAnOverrideAreArchived`, `TestTheLatestIsRefusedIfTheClusterIsKnownToHaveMore`.
