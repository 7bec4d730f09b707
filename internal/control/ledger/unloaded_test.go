package ledger

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// A replica that has just started answers reads before its cache is loaded.
func TestAnUnconfirmedLedgerHoldsBackADecisionThatItsCacheCannotJudge(t *testing.T) {
	s := &Store{replica: new(replica), cache: &cache{records: map[fleet.ClusterName]*Record{}}}
	await := func(r Record) error {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		return s.awaitConfirmed(ctx, r)
	}
	was := Record{fleet.Cluster{Spec: fleet.Spec{Name: "a"}, State: fleet.State{Generation: 1}}, 7}
	decision := was
	decision.Generation++
	require.ErrorContains(t, await(decision), "no old copy")
	require.NoError(t, await(Record{Cluster: was.Cluster}), "a new record")
	s.cache.records["a"] = &was
	require.ErrorContains(t, await(decision), "no old copy")
	require.NoError(t, await(was), "no decision")
	s.replica.confirmed.Store(true)
	require.NoError(t, await(decision))
}
