# hang-19: a flipped bit in a replica's files

**Found by** a model tester of the control plane, in one field. The checksums ended that case, and flipping every bit of `replica.json` found the rest.

**How it showed.** A flip in the name `sum` or `data` kept the operator down for good, with the false advice to upgrade it.

**Cause.** The file was searched for unknown fields before its sum was checked, and a file with no sum was believed in any format.

**Fix.** The sum comes first, and only the first release's format may lack one. The replica then rejoins. A flip that raises the format number is still refused, since a later
version's file must be left alone, and the refusal now names both causes.

**Tests.** `TestEveryBitOfAManifestIsRightOrCalledDamaged`. `TestABitOfAnyStoredValueIsRightOrRefused` does the same for each field in the database and the log, and passed as it was.
