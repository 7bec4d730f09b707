package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func open(t testing.TB, location string) *Store {
	s := openUnmarked(t, location)
	require.NoError(t, s.Mark(t.Context()))
	return s
}

func openUnmarked(t testing.TB, location string) *Store {
	s, err := Open(t.Context(), location)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return s
}

func putAt(t *testing.T, s *Store, c Cluster, term fleet.Term, index fleet.Index, content []byte) fleet.Backup {
	b, err := s.put(t.Context(), c, record{Backup: fleet.Backup{Applied: fleet.Position{Term: term, Index: index}, Bytes: int64(len(content)), At: time.Now().UTC()}}, bytes.NewReader(content))
	require.NoError(t, err)
	return b
}

func listed(t *testing.T, s *Store, c Cluster) []fleet.Backup {
	all, err := s.List(t.Context(), c)
	require.NoError(t, err)
	newest, err := s.Newest(t.Context(), c)
	require.NoError(t, err)
	if len(all) == 0 {
		require.Nil(t, newest)
	} else {
		require.Equal(t, &all[0], newest)
	}
	return all
}

// contract is what every kind of store must do.
func contract(t *testing.T, s *Store) {
	small := []byte("a snapshot")
	t.Run("the log is archived", func(t *testing.T) { archiveContract(t, s) })
	t.Run("a cluster with no snapshot is found", func(t *testing.T) {
		archived, recorded := Cluster{"young", "u"}, Cluster{"noted", "u"}
		require.NoError(t, s.write(t.Context(), archived.archivePrefix()+"segment", small))
		require.NoError(t, s.PutRecordCopy(t.Context(), fleet.RecordCopy{Record: fleet.NewCluster(recorded.UID, fleet.Spec{Name: recorded.Name})}))
		all, err := s.Clusters(t.Context())
		require.NoError(t, err)
		require.Subset(t, all, []Cluster{archived, recorded})
		held, err := s.Holdings(t.Context(), archived.Name)
		require.NoError(t, err)
		require.Equal(t, []Holding{{Cluster: archived}}, held)
		deleting := fleet.NewCluster(archived.UID, fleet.Spec{Name: archived.Name})
		deleting.Deleting = true
		require.NoError(t, s.PutSpec(t.Context(), fleet.RecordCopy{Record: deleting}))
		held, err = s.Holdings(t.Context(), archived.Name)
		require.NoError(t, err)
		require.Equal(t, []Holding{{Cluster: archived, Deleting: true}}, held)

		_, err = s.Erase(t.Context(), archived)
		require.NoError(t, err)
		held, err = s.Holdings(t.Context(), archived.Name)
		require.NoError(t, err)
		require.Empty(t, held)
	})
	t.Run("a journal goes on from an earlier release's records", func(t *testing.T) { liveOneLife(t, s, 4) })
	t.Run("an object is created once", func(t *testing.T) { onceContract(t, s) })
	t.Run("a part of an archive is listed and deleted", func(t *testing.T) { spanContract(t, s) })
	t.Run("an object is read in ranges", func(t *testing.T) { rangesContract(t, s) })
	t.Run("what is put is fetched", func(t *testing.T) {
		content := make([]byte, 2*partBytes+12345)
		_, _ = rand.Read(content)
		b, path, before := putAt(t, s, Cluster{"whole", "u"}, 1, 1, content), filepath.Join(t.TempDir(), "out"), BytesRead()
		require.Len(t, listed(t, s, Cluster{"whole", "u"}), 1)
		require.NoError(t, s.Fetch(t.Context(), b, path))
		got, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, got))
		require.EqualValues(t, len(content), BytesRead()-before)
	})
	t.Run("the freshest are kept, whenever they were taken", func(t *testing.T) {
		c := Cluster{"shop", "u"}
		others := []Cluster{{"shop", "u2"}, {"shop-1", "u"}}
		for _, other := range others {
			putAt(t, s, other, 9<<32, 1, small)
		}
		require.Empty(t, listed(t, s, c))
		first, third, second := putAt(t, s, c, 2<<32, 5, small), putAt(t, s, c, 1<<32, 9, small), putAt(t, s, c, 1<<32, 1000, small)
		require.Equal(t, []fleet.Backup{first, second, third}, listed(t, s, c))
		require.NoError(t, s.Retain(t.Context(), c, 2, time.Now()))
		require.Equal(t, []fleet.Backup{first, second}, listed(t, s, c))
		require.Equal(t, fleet.Empty, fleet.ReasonOf(s.Fetch(t.Context(), third, filepath.Join(t.TempDir(), "out"))))
		require.NoError(t, s.Retain(t.Context(), c, 0, time.Now()))
		require.Equal(t, []fleet.Backup{first}, listed(t, s, c))
		for _, other := range others {
			require.Len(t, listed(t, s, other), 1)
		}
		all, err := s.Clusters(t.Context())
		require.NoError(t, err)
		require.Subset(t, all, append(others, c))
	})
	t.Run("a damaged backup is refused, and the next is offered", func(t *testing.T) {
		c, path := Cluster{"flipped", "u"}, filepath.Join(t.TempDir(), "out")
		sound, flipped, cut := putAt(t, s, c, 1, 1, small), putAt(t, s, c, 1, 2, small), putAt(t, s, c, 1, 3, small)
		require.NoError(t, s.bucket.WriteAll(t.Context(), flipped.Key, bytes.ToUpper(small), nil))
		require.NoError(t, s.bucket.WriteAll(t.Context(), cut.Key, small[1:], nil))
		require.Equal(t, fleet.Damaged, fleet.ReasonOf(s.Fetch(t.Context(), flipped, path)))
		require.NoFileExists(t, path)
		require.NoError(t, s.Retain(t.Context(), c, 1, time.Now()))
		require.Equal(t, []fleet.Backup{sound}, listed(t, s, c))
		fresh := putAt(t, s, c, 1, 4, small)
		require.NoError(t, s.Retain(t.Context(), c, 2, time.Now()))
		require.Equal(t, []fleet.Backup{fresh, sound}, listed(t, s, c))
	})
	t.Run("an upload that fails is no backup", func(t *testing.T) {
		c, broken := Cluster{"failed", "u"}, errors.New("the member died")
		_, err := s.put(t.Context(), c, record{Backup: fleet.Backup{}}, io.MultiReader(bytes.NewReader(make([]byte, partBytes+1)), iotest.ErrReader(broken)))
		require.ErrorContains(t, err, broken.Error())
		left, err := s.list(t.Context(), c)
		require.NoError(t, err)
		require.Empty(t, left)
	})
	t.Run("a newer format is refused, and not pruned", func(t *testing.T) {
		c := Cluster{"newer", "u"}
		b := putAt(t, s, c, 1, 1, small)
		require.NoError(t, s.bucket.WriteAll(t.Context(), b.Key+".v2.json", []byte("{}"), nil))
		_, err := s.Newest(t.Context(), c)
		require.ErrorContains(t, err, "format 2")
		require.ErrorContains(t, s.Retain(t.Context(), c, 1, time.Now()), "format 2")
	})
}

func TestDirectory(t *testing.T) { contract(t, open(t, filepath.Join(t.TempDir(), "new dir?#%"))) }

func TestAFileURLIsADirectory(t *testing.T) {
	dir, c := t.TempDir(), Cluster{"shop", "u"}
	b := putAt(t, open(t, "file://"+dir), c, 1, 1, nil)
	require.Equal(t, []fleet.Backup{b}, listed(t, open(t, dir), c))
	for _, wrong := range []string{"", "file://relative/dir", "ftp://store", "s3://%"} {
		_, err := Open(t.Context(), wrong)
		require.Equal(t, fleet.Invalid, fleet.ReasonOf(err), wrong)
	}
}

func TestWhatAFailedUploadLeftIsPrunedOnceItIsOld(t *testing.T) {
	dir, c := t.TempDir(), Cluster{"shop", "u"}
	s := open(t, dir)
	b := putAt(t, s, c, 1, 1, nil)
	old, young := filepath.Join(dir, c.prefix(), "old.db"), filepath.Join(dir, c.prefix(), "young.db")
	require.NoError(t, errors.Join(os.WriteFile(old, nil, 0o600), os.WriteFile(young, nil, 0o600)))
	for _, path := range []string{old, filepath.Join(dir, b.Key), filepath.Join(dir, b.Key+recordSuffix)} {
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-2*abandonedAfter)))
	}
	require.NoError(t, s.Retain(t.Context(), c, 1, time.Now()))
	require.NoFileExists(t, old)
	require.FileExists(t, young)
	require.Len(t, listed(t, s, c), 1)
}

func TestOnlyASnapshotIsPut(t *testing.T) {
	path := filepath.Join(t.TempDir(), "junk")
	require.NoError(t, os.WriteFile(path, []byte(strings.Repeat("junk", 8<<10)), 0o600))
	_, err := open(t, t.TempDir()).Put(t.Context(), Cluster{"shop", "u"}, path, 0)
	require.Equal(t, fleet.Damaged, fleet.ReasonOf(err))
}

func TestAnUploadIsThrottled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // on a simulated clock
		began := time.Now()
		_, err := io.Copy(io.Discard, pace(context.Background(), bytes.NewReader(make([]byte, 11*paceBytes)), paceBytes))
		require.NoError(t, err)
		require.InDelta(t, 10, time.Since(began).Seconds(), 0.01)
	})
}

func TestADirectoryThatCannotBeReadIsNotEmpty(t *testing.T) {
	c := Cluster{"shop", "u"}
	for name, spoil := range map[string]func(dir string) error{
		"the cluster's": func(dir string) error {
			return errors.Join(os.Rename(dir+"/shop", dir+"/away"), os.Symlink("shop", dir+"/shop"))
		},
		"the store's": os.RemoveAll,
		"a mount point with nothing on it": func(dir string) error {
			return errors.Join(os.Rename(dir, dir+".away"), os.Mkdir(dir, 0o700))
		},
	} {
		dir := filepath.Join(t.TempDir(), "store")
		s := open(t, dir)
		b := putAt(t, s, c, 1, 1, []byte("a snapshot"))
		require.NoError(t, spoil(dir))
		_, err := s.Newest(t.Context(), c)
		require.Error(t, err, name)
		_, err = s.Clusters(t.Context())
		require.Error(t, err, name)
		_, err = s.put(t.Context(), c, record{Backup: fleet.Backup{}}, bytes.NewReader(nil))
		require.Error(t, err, name)
		err = s.Fetch(t.Context(), b, filepath.Join(t.TempDir(), "out"))
		require.Error(t, err, name)
		require.Empty(t, fleet.ReasonOf(err), "%s: the backup is not known to be gone", name)
	}
}
