# A lone disputed copy's tail has no revision

**Found by** a model tester of the fixes to deletion. **It is open.**

**How it shows.** A cluster is in dispute, and loses two of its three machines before its last writes are archived. The survivor's entries are stored, and `restore --latest` has them. But `restore --to-revision` exits 3 for each of them. If the cluster is then deleted, `delete` offers only an import of the last snapshot, which lacks them.

**Cause.** A segment is listed under a revision that it is known to reach. In a dispute any one copy may have a wrong revision, so the lower of two is used, and none if only one is left. The segment then has the revision of the one before it. Nothing lists it again after a person has chosen that copy.

**Not fixed.** To believe the one copy would let a wrong one name revisions that no replay reaches. The true number takes a replay of the archive, and a segment's name can't change once it is stored. Neither was tried, for lack of time.

**Test.** `plan` `TestALoneDisputedCopysLastRevisionsAreArchivedUnderTheirNumbers` is the expected failure.
