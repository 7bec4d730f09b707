# The latest stopped inside a mirror's tail

**Found by** a model tester of [the fix that archives such a tail](a-plan-with-no-guarantee-archived-nothing.md).

**How it showed.** A cluster was blocked with one mirror left, whose entries were archived. `restore --latest --as` exited 0 without 14 acknowledged writes, which a restore to the last time did have.

**Cause.** A mirror has no database, so its segment names only a revision that had been reached. The latest was replayed to the archive's last entry only if that segment named no new revision at all, and otherwise to the revision.

**Fix.** It is replayed to the last entry whenever no leader has just brought the archive up to date. The revision is then only the least that the result must have.

**A second find.** At first an agent of ddde32ba, which can't be told an entry, was still given the revision, and a model tester saw it stop short in silence. It is now given the archive's last time, and the restore is refused unless that leads to the last entry.

**Limit.** `backups` lists no revision past the one that the segment names.

**Test.** `admin` `TestTheLatestOfAClusterThatIsDownIsItsArchivesLastEntry`, and the tester's case.
