# Machines whose certificates had run out were blamed on the ledger

**Found by** a model tester of day-two work.

**How it showed.** A fleet was off until its machines' certificates ran out. `status` then said only that the ledger waited for three zones.

**Cause.** Such a machine does not start, so it can't say why it is silent, and no operator kept the ends of what it had signed.

**Fix.** Each machine has a row `certified/NAME`, which release ddde32ba ignores. Operators keep their rows on disk, so `status` names these machines and `join`, even while the ledger waits for them. So does `ledger status`, to which the page sends people, and which a first attempt left out. `machines` marks them once the ledger answers.

**Dropped.** To have the machine announce its end, since an operator of ddde32ba refuses a new field. And to go only by its connection, which shows the old certificate after a renewal.

**Cost.** One write to the ledger for each machine's renewal.

**Tests.** `hosts` `TestAnExpiredMachineIsKnownWithNoLedger`, and `admin` `TestStatusNamesCertificatesThatHaveRunOut`.
