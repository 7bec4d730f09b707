package adopter

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

func TestAStartForALostFleetsAdopteeMayBeARepeatOnlyWhileItsEtcdIsFenced(t *testing.T) {
	fenced, labels := []string{"old", adoption.SeatPrefix + "1-lost"}, fleet.Labels{api.SourceLabel: "digest"}
	for name, c := range map[string]struct {
		names  []string
		labels fleet.Labels
		copy   *adoption.Copy
		want   fleet.Reason
	}{
		"fenced":          {fenced, labels, nil, fleet.NotFound},
		"not fenced":      {fenced[:1], labels, nil, fleet.Invalid},
		"never adopted":   {fenced, nil, nil, fleet.Invalid},
		"still following": {fenced, labels, new(adoption.Copy), fleet.Invalid},
	} {
		s, source := startShop(t, adoption.Record{}, api.CopyState{Copy: c.copy}), idle{names: c.names}.serve(t)
		cluster := s.cluster("shop")
		cluster.Spec.Labels = c.labels
		patiently(t, func(check *assert.CollectT) {
			_, err := s.recall(t.Context(), cluster, source, 1)
			require.Equal(check, c.want, fleet.ReasonOf(err), name)
		})
	}
}
