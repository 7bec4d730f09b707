# A namespace's label outranked its clusters

**Found by** a model tester of Kubernetes. It was never released.

**How it showed.** A namespace was labelled for a second fleet, which called its running cluster gone and let its object go without deleting the data. One that lost its label never finished its deletion if it had a refused object.

**Cause.** The label decided who served an object, even one with a cluster or a finalizer.

**Fix.** An object with a cluster stays with that fleet. One with none is still let go by the fleet that last saw it.

**Tests.** `kubernetes` `TestOnlyANamespaceWithTheFleetsLabelGetsNewClusters` and `TestARefusedObjectIsLetGoAfterItsNamespacesLabelIsTakenOff`.
