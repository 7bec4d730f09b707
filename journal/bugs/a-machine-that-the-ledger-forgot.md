# A machine that the ledger forgot could not be removed, and anyone could take its name

**Found by** a model tester of the fixes to rebuilds, by reading, and shown on plain hosts.

**How it showed.** A host was dead when every operator's disk was lost. After the rebuild its volumes were out of reach, and
`machines remove --destroyed` said that there was no such machine. A blank disk could join under its name, without its seals and mirrors.

**Cause.** The rebuild puts such a machine's volumes on record, but has nothing to make the machine's own row from. Both guards took no row for no machine.

**Fix.** A name with volumes or mirrors on record counts as a machine. It can be removed. Only a disk that has joined under it before may join again,
and with `--confirm-stopped`, since its key and address are unknown. A machine that simply starts again needs no `join`.

**Test.** `TestAMachineThatTheLedgerForgotKeepsItsNameUntilItIsRemoved`.
