# wrong-8: a full ledger disk had a false cause, and alerts missed a fleet

**Found by** a model tester of grey failures, and a model reviewer of what the code assumes of Prometheus.

**How it showed.** Replicas on full disks said that they were waiting for each other. And when one Prometheus scraped two fleets, a healthy one kept the other's
alerts from firing.

**Cause.** A replica's status did not report the lack of space. The rules took one figure over all operators, whichever fleet they belonged to.

**Fix.** `ledger status` names the full disk, and how much it needs. The rules group by `job` and `fleet`.

**Tests.** `TestAlertRulesWithPromtool` runs a case with two fleets, and `TestAFullDiskIsNamedWithWhatItNeeds` has the replica's words.
