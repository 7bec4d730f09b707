# A stalled download and a defragmentation hung a member (part of hang-5)

**Found by** a model tester of auth and the other connectors. It needs no fault.

**Cause.** A snapshot holds a read transaction until its client has read it all. A defragmentation locks the database, and then waits for that transaction.

**Fix.** A defragmentation waits for downloads before it locks anything. A tenant's download ends when its client has read nothing for a minute.

**Test.** `TestADownloadThatStallsAndADefragmentationHangNoMember`.
