package backup

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob/driver"

	"requorum/internal/core/fleet"
)

func TestASnapshotThatCannotBeReadIsTriedLast(t *testing.T) {
	s, c, ctx := open(t, t.TempDir()), Cluster{"shop", "u"}, t.Context()
	older, newer := putAt(t, s, c, 1, 5, []byte("x")), putAt(t, s, c, 1, 9, []byte("y"))
	require.ErrorIs(t, (&balking{unreadable: newer.Key}).over(t, s).Fetch(ctx, newer, filepath.Join(t.TempDir(), "db")), ErrUnreadable)
	base := func() string {
		found, err := s.Furthest(ctx, c, nil)
		require.NoError(t, err)
		return found.Base.Key
	}
	require.Equal(t, newer.Key, base(), "no other leads as far")
	archive(t, s, c.UID, at(1, 3), at(1, 12), 7)
	require.Equal(t, older.Key, base())
	require.Len(t, listed(t, s, c), 2)
}

func TestAStoreThatTakesNothingIsPrunedDownToASoundSnapshot(t *testing.T) {
	s, c := open(t, t.TempDir()), Cluster{"shop", "u"}
	putAt(t, s, c, 1, 1, []byte("x"))
	sound, rotten := putAt(t, s, c, 1, 2, []byte("y")), putAt(t, s, c, 1, 3, []byte("z"))
	require.NoError(t, os.WriteFile(filepath.Join(s.dir, rotten.Key), []byte("?"), 0o600))
	require.NoError(t, s.RetainSound(t.Context(), c, 1, time.Now()))
	require.Equal(t, []fleet.Backup{sound}, listed(t, s, c))
}

func (b *balking) Attributes(ctx context.Context, key string) (*driver.Attributes, error) {
	found, err := b.from.Attributes(ctx, key)
	if err != nil {
		return nil, err
	}
	return &driver.Attributes{Size: found.Size}, nil
}
