# loss-34: a rebuild passed over fresher disks

**Found by** a model tester who followed up leads from the code.

**How it showed.** Two sound disks returned while a rebuild waited out its lease. It exited 0, and a pause and a priority that only they held were gone.

**Cause.** The disks were compared once, before the wait.

**Fix.** They are compared again just before the new ledger is installed, against what the rebuild really used. Reading that code showed a second way in. A replica that is sealed
never examines its disk, so a damaged one could be chosen as the freshest, and the rebuild then began from nothing beside a sound disk. Such a replica now checks every row before it
offers its disk. A rescue already does; it now does so for data that a killed try had set aside too.

**Cost.** `ledger status` reads the whole database of a replica that is barred.

**Tests.** `TestARebuildGivesWayToFresherDisksThatReturnDuringItsWait` and `TestARebuildPassesOverADamagedDiskThatWasNeverExamined`.

**A wrong guess.** A long log of an old generation might beat a short one of a later. A test of that passed unchanged, since a term contains its generation.
