# One cut reply ended a whole download

**Found by** a model tester of the backups, on SeaweedFS behind a proxy that cut 2% of replies halfway.

**How it showed.** An override from a backup of 2.2 GB began its download over 20 times, and got nowhere. With the proxy's faults off it finished.

**Cause.** A large object is read as ranges of 8 MiB, and the first that failed ended the download. The SDK repeats a request only until its body begins. The archive's segments were read the same way.

**Fix.** A range, or a small object, whose reply breaks off is read again, up to three times in all. At 2% a download of 8 GB then fails once in 125 tries, by arithmetic. A hang is not repeated, since each would take its whole time-out.

**Test.** `backup` `TestAReplyThatBreaksOffIsReadAgain`.
