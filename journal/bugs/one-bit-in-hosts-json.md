# One bit in an operator's hosts.json stopped the ledger

**Found by** a model tester of the control plane. The volume `shop.1` became `shop.9` in one operator's file, and all three replicas stopped as an old copy.

**Cause.** The file had no checksum, and an operator gives the ledger any row of it that the ledger lacks.

**Fix.** It has a checksum. A damaged file is set aside and made again, where one that could not be parsed used to stop its operator. The sum is one more field and not the usual envelope, which release ddde32ba would refuse after a rollback. A file of that release has no sum until it is saved again, which is soon after the first start.

**Cost.** None.

**Test.** `TestNoFlippedBitGivesAWrongRowOrStopsTheOperator`.
