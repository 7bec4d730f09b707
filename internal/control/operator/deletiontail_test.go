package operator

import (
	"errors"
	"testing"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
)

// This operator has no store and reaches no copy, so nothing can have told it that the last writes are safe.
func TestADeletionWaitsForTheLastWritesThoughThePlanNamesNoSurvivor(t *testing.T) {
	var o Operator
	o.Backups.URL = t.TempDir()
	c := fleet.NewCluster("u", fleet.Spec{Name: "shop", Members: 3})
	c.Generation, c.Opened, c.Blocked = 1, 1, &fleet.Block{Plan: "p", Cause: fleet.OutOfReach}
	var result error
	if o.archiveGuaranteed(t.Context(), c) == nil {
		result = errors.New("the deletion goes on unchecked")
	}
	known.Bug{Name: "a-blocked-cluster-was-deleted-ahead-of-its-store", Symptom: "goes on unchecked"}.Always(t, result)
}
