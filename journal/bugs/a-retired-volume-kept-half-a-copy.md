# A retired volume kept half a copy of its database

**Found by** a model tester, as a lead.

**How it showed.** A member that is stopped during a defragmentation leaves `db.tmp.*`, which can be as large as its database. If it was then retired, the file stayed for as long as the volume.

**Cause.** Only a member's start deleted it.

**Fix.** The agent deletes it too, under the volume's lock, when no member runs there.

**Test.** `TestAMemberThatIsStoppedForGoodKeepsNoHalfMadeCopy` failed without the fix.
