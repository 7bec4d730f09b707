# A plan for a cluster with only a backup listed no leases

**Found by** a model tester of the operator's tools.

**How it showed.** A rebuild of the ledger found a cluster by its backups alone. `plan` then said that its leases were not listed, and each operator logged a panic of that call.

**Cause.** An agent is asked about some volume of the cluster, to see that it answers. The call took the first member's, and this record had none.

**Fix.** It names a volume that is never made, as `restore` does.

**Test.** `admin` `TestTheLeasesOfAClusterWithOnlyABackupAreListed`.
