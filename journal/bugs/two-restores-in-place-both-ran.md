# Two restores in place both ran

- **Found by** a tester of the operator's tools, by reading. Of four restores that began together on a local fleet, two were carried out and exited 0.
- **Cause.** A restore replays the archive and then checks the record again. That check knew of an override that was pending or opening, and not of one that had finished meanwhile. So the slower restore undid the faster, with whatever was written in between.
- **Fix.** It is refused if the record's lowest revision has changed since it was asked for. Every override changes that. The generation would not do, since an ordinary recovery during a long replay would then refuse it.
- **Test.** `TestARestoreThatAnotherOvertookIsRefused`.
