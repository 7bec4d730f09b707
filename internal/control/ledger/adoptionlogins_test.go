package ledger

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
)

func TestAnAdoptionsLoginsAreKeptWhereTheLastReleaseDoesNotRead(t *testing.T) {
	bubble.Parallel(t, testAnAdoptionsLoginsAreKeptWhereTheLastReleaseDoesNotRead)
}

func testAnAdoptionsLoginsAreKeptWhereTheLastReleaseDoesNotRead(t *testing.T) {
	b := newHeldBed(t)
	b.decide("a")
	s, ctx := b.stores[0], t.Context()
	update := func(change func(*adoption.Record)) []string {
		_, err := s.UpdateAdoption(ctx, "shop", fleet.Event{}, func(r *adoption.Record) error { change(r); return nil })
		require.NoError(t, err)
		stored, _, err := get[json.RawMessage](ctx, s, adoptionPrefix+"shop")
		require.NoError(t, err)
		require.NotContains(t, string(stored), "logins")
		all, err := s.Adoptions(ctx, 0)
		require.NoError(t, err)
		return all[0].Source.Logins
	}
	logins := []string{"pem"}
	require.Equal(t, logins, update(func(r *adoption.Record) {
		*r = adoption.Record{UID: "uid", Spec: fleet.Spec{Name: "shop"}, Stage: adoption.Copying, Source: adoption.Source{Logins: logins}}
	}))
	require.Equal(t, logins, update(func(r *adoption.Record) { r.Claim("op0") }))
	require.Empty(t, update((*adoption.Record).Forget))
}
