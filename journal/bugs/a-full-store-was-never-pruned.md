# A full store was never pruned

**Found by** a model tester of backups.

**How it showed.** Once the store had no room for a snapshot, lowering the retention freed nothing.

**Cause.** Pruning followed only a snapshot that was stored, since that one is known to be sound.

**Fix.** It follows a failed one too. It then downloads the newest snapshots until one matches its checksum, and keeps that.

**Cost.** That download, and only when there is something to delete.

**Test.** `backup` `TestAStoreThatTakesNothingIsPrunedDownToASoundSnapshot`.
