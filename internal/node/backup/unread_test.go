package backup

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob"
	"gocloud.dev/blob/driver"

	"requorum/internal/core/fleet"
)

// balking is a bucket that refuses to read one object, and says that it is not there to be deleted.
type balking struct {
	late
	unreadable, undeleted string
}

func (b *balking) NewRangeReader(ctx context.Context, key string, from, n int64, o *driver.ReaderOptions) (driver.Reader, error) {
	if key == b.unreadable {
		return nil, errors.New("access denied")
	}
	return b.late.NewRangeReader(ctx, key, from, n, o)
}

func (b *balking) Delete(ctx context.Context, key string, o *driver.DeleteOptions) error {
	if key == b.undeleted {
		key = "absent"
	}
	return b.late.Delete(ctx, key, o)
}

func (b *balking) over(t *testing.T, s *Store) *Store {
	b.from = s.bucket
	store := &Store{dir: s.dir, bucket: blob.NewBucket(b)}
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func TestAnOldRecordThatCannotBeReadStopsOnlyWhatNeedsIt(t *testing.T) {
	s, c, ctx := open(t, t.TempDir()), Cluster{"shop", "u"}, t.Context()
	put := func(i fleet.Index) fleet.Backup {
		taken := fleet.Backup{Applied: at(1, i), Revision: fleet.Revision(i), Bytes: 1, At: time.Unix(int64(i), 0).UTC()}
		b, err := s.put(ctx, c, record{Backup: taken}, strings.NewReader("x"))
		require.NoError(t, err)
		return b
	}
	old, fresh := put(2), put(4)
	store := (&balking{unreadable: old.Key + recordSuffix}).over(t, s)

	began, err := store.Began(ctx, fleet.Cluster{UID: c.UID, Spec: fleet.Spec{Name: c.Name}, State: fleet.State{Opened: 1}}, nil)
	require.NoError(t, err, "a rebuild from the archive asks this first")
	require.Nil(t, began)
	chain, err := store.ChainTo(ctx, c, nil, fleet.Moment{Revision: fresh.Revision})
	require.NoError(t, err)
	require.Equal(t, fresh, chain.Base)
	_, err = store.ChainTo(ctx, c, nil, fleet.Moment{Revision: old.Revision})
	require.ErrorContains(t, err, "access denied", "it must not pass for a gap")

	require.ErrorContains(t, store.Retain(ctx, c, 2, fresh.At), old.Key)
	require.Len(t, listed(t, s, c), 2)
	require.NoError(t, store.Retain(ctx, c, 1, fresh.At))
	require.Equal(t, []fleet.Backup{fresh}, listed(t, s, c))
}

func TestAnErasureThatLeftSomethingFails(t *testing.T) {
	s, c := open(t, t.TempDir()), Cluster{"shop", "u"}
	b := putAt(t, s, c, 1, 1, []byte("secret"))
	_, err := (&balking{undeleted: b.Key}).over(t, s).Erase(t.Context(), c)
	require.ErrorContains(t, err, b.Key)
}

func TestARecordThatCannotBeReadHidesNoOtherBackup(t *testing.T) {
	s, c := open(t, t.TempDir()), Cluster{"shop", "u"}
	oldest, middle, newest := putAt(t, s, c, 1, 2, []byte("x")), putAt(t, s, c, 1, 4, []byte("x")), putAt(t, s, c, 1, 6, []byte("x"))
	found, err := (&balking{unreadable: middle.Key + recordSuffix}).over(t, s).List(t.Context(), c)
	require.ErrorIs(t, err, ErrSomeUnread)
	require.Equal(t, []fleet.Backup{newest, oldest}, found)

	store := (&balking{unreadable: newest.Key + recordSuffix}).over(t, s)
	_, err = store.Newest(t.Context(), c)
	require.ErrorContains(t, err, "access denied")
	record := fleet.Cluster{UID: c.UID, Spec: fleet.Spec{Name: c.Name}, State: fleet.State{Opened: 1, History: 100}}
	require.NoError(t, s.PutRecordCopy(t.Context(), fleet.RecordCopy{Record: record}))
	_, err = store.Holdings(t.Context(), c.Name)
	require.ErrorContains(t, err, "access denied", "a live cluster's is a floor for a rebuild")

	record.Deleting = true
	require.NoError(t, s.PutRecordCopy(t.Context(), fleet.RecordCopy{Record: record}))
	highest, err := store.HighestRevision(t.Context(), c.Name)
	require.NoError(t, err)
	require.EqualValues(t, 106, highest)
}

func TestEitherRecordShowsADeletion(t *testing.T) {
	s, c := open(t, t.TempDir()), Cluster{"shop", "u"}
	live := fleet.RecordCopy{Record: fleet.Cluster{UID: c.UID, Spec: fleet.Spec{Name: c.Name}}}
	last := live
	last.Record.Deleting = true
	require.NoError(t, s.PutDeletion(t.Context(), last))
	without := func(suffix string) ([]Holding, error) {
		return (&balking{unreadable: c.keyWith(suffix)}).over(t, s).Holdings(t.Context(), c.Name)
	}
	require.NoError(t, s.PutRecordCopy(t.Context(), live))
	_, err := without(".deleted")
	require.ErrorContains(t, err, "access denied")

	require.NoError(t, s.PutRecordCopy(t.Context(), last))
	for _, suffix := range []string{".deleted", ".record"} {
		holdings, err := without(suffix)
		require.NoError(t, err)
		require.True(t, holdings[0].Copy.Record.Deleting)
	}
}
