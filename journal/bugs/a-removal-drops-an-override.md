# A removal of dead machines drops an override

**Found by** a model tester of the operator's tools, on plain hosts. A cluster was blocked after a rebuild of the ledger, and its override waited for machines. `machines remove --destroyed` of the dead ones made it lapse,
and the cluster stayed blocked until a person gave it again. No write was lost.

**Cause.** The plan's ID covers the unread volumes and the lost ones apart (`restate/doubt.go`). One that passes from the first to the second makes another plan.

**Fix.** A record with an override stays as it is if the only change is that volumes which were unread are lost. The person gave those up. An ID over both together would not do:
a record with no override would keep its old block too, and wait for volumes that are gone.

**Test.** `restate` `TestAnOverrideStandsWhenTheMachinesThatItGaveUpAreRemoved`.
