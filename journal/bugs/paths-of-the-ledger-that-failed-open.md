# Paths of the ledger that failed open

**Found by** a model's audit of the code. None was seen in a fleet.

| path | verdict |
| --- | --- |
| A call whose run of etcd had just ended skipped the holders, and relied on etcd to refuse it | It now fails, and is made again on the next run (`TestAnAnswerWaitsForTheHoldersThoughItsRunHasJustEnded`) |
| A full ledger opened with no start on record. Once it had room, writes could precede the start, and pass for the last run's | A run takes no write until its start is on record (`TestARunWritesNothingBeforeItsStart`) |
| A ledger with no places answers without asking anyone | Sound. A takeover needs a note that has places, and a read that could miss one would show them |
