package kubernetes

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/lab/known"
)

// The stand-in for the operators has forgotten the source, as a rebuilt ledger has.
func TestAnAdoptedObjectWithManyLabelsIsMadeAgainAfterARebuild(t *testing.T) {
	bubble.Run(t, testAnAdoptedObjectWithManyLabelsIsMadeAgainAfterARebuild)
}

func testAnAdoptedObjectWithManyLabelsIsMadeAgainAfterARebuild(t *testing.T) {
	madeAgain := func(count int) error {
		labels, spec := fleet.Labels{}, map[string]any{}
		for i := range count {
			labels[fmt.Sprint("l", i)], spec[fmt.Sprint("l", i)] = "v", "v"
		}
		a := startAdopting(t, "Retain", goalCutover, "uid-shop")
		a.change(func(r *adoption.Record) { r.Stage = adoption.Adopted })
		a.refusal.Store(fleet.Refuse(fleet.NotFound, "shop exists"))
		a.respec(func(s *ClusterSpec) { s.Labels = labels })
		a.delete()
		a.add(resourceOf("shop", map[string]any{"labels": spec, "adopt": map[string]any{"from": []any{"http://192.0.2.1:2379"}, "goal": goalCutover}}))
		if a.work(); a.object().stage() != takenOverStage {
			return errors.New("it is refused as a new adoption")
		}
		return nil
	}
	require.NoError(t, madeAgain(13))
	require.NoError(t, madeAgain(14))
	known.Bug{Name: "an-adopted-object-has-no-room-for-its-source", Symptom: "a new adoption"}.Always(t, madeAgain(14+2)) // as many as a tenant's has
}
