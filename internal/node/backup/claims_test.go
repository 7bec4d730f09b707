package backup

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// granting is an operator's store, as its agents reach it.
type granting struct{ *Store }

func (g granting) Grant(ctx context.Context) message.StoreGrant {
	grant, _ := g.Store.Grant(ctx)
	return grant
}

func TestAnAgentThatMissedAMoveWritesNothingToTheOldStore(t *testing.T) {
	ctx, old, moved := t.Context(), t.TempDir(), t.TempDir()
	at := func(dir string) *Store {
		s, err := Open(ctx, dir)
		require.NoError(t, err)
		t.Cleanup(func() { _ = s.Close() })
		s.WriteAs("fleet", "first")
		return s
	}
	upload := func(dir string, operator *Store) error {
		s := at(dir)
		s.WriteFor("fleet", granting{operator})
		return s.PutSegment(ctx, Cluster{"shop", "uid"}, &Segment{}, Contents{})
	}
	before, after := at(old), at(moved)
	require.NoError(t, before.Claim(ctx, "the first", fleet.Version02))
	require.NoError(t, os.CopyFS(moved, os.DirFS(old)))
	require.NoError(t, at(moved).Claim(ctx, "moved", fleet.Version02))
	require.NoError(t, after.Own(ctx))
	require.ErrorIs(t, upload(old, after), ErrMoved)
	require.NoError(t, upload(moved, after))
	require.NoError(t, upload(moved, before), "an operator may have yet to see the claim")
}
