# An old cluster's TLS keys stay in the ledger's files

**Found by** a model reader of [the fix for the password](four-gaps-of-an-adoption.md). It is open.

**How it shows.** An adoption's record drops the keys at its end, but the ledger's log and free pages keep them.

| option | why it was not taken |
| --- | --- |
| Encrypt them, as the password is | An operator of ddde32ba or fa634de9 reads them only in the clear, and only from the record. After going back, it would give the new members a key that they can't use, and could not answer for a seat. In a cutover the old cluster would then have no quorum, which that release needs before it takes credentials again |
| Wipe the files afterwards | Every replica would have to rewrite its log and its database, even one that was away. That is a new way to lose the ledger |

The first becomes possible once no fleet can go back to those releases.

**Test.** `adopter` `TestTheLedgerIsNotGivenTheOldClustersKeys` is an expected failure.
