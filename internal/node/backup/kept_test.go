package backup

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAKeptCopyIsStoredCheckedAndErasedWithItsCluster(t *testing.T) {
	key, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	encrypted, _ := keyed(t, key)
	for _, s := range []*Store{open(t, t.TempDir()), encrypted} {
		shop, ctx := Cluster{"shop", "u"}, t.Context()
		put := func(readings ...string) (Object, error) {
			return s.PutKept(ctx, shop, "shop.1.jsonl", func() (io.ReadCloser, error) {
				defer func() { readings = readings[1:] }()
				return io.NopCloser(strings.NewReader(readings[0])), nil
			})
		}
		get := func(o Object) (string, error) {
			in, err := s.OpenKept(ctx, o)
			if err != nil {
				return "", err
			}
			defer in.Close()
			content, err := io.ReadAll(in)
			return string(content), err
		}
		_, err := put("secret", "SECRET")
		require.Equal(t, fleet.Damaged, fleet.ReasonOf(err), "it changed between the two readings")
		_, err = put("", "")
		require.NoError(t, err)

		o, err := put("secret", "secret")
		require.NoError(t, err)
		require.NoError(t, s.NoteKept(ctx, shop, "shop.1", []byte("{}")))
		content, err := get(o)
		require.NoError(t, err)
		require.Equal(t, "secret", content)
		stored, err := os.ReadFile(filepath.Join(s.dir, o.Key))
		require.NoError(t, err)
		require.Equal(t, s != encrypted, strings.Contains(string(stored), "secret"))

		stored[len(stored)-1]++
		require.NoError(t, os.WriteFile(filepath.Join(s.dir, o.Key), stored, 0o600))
		_, err = get(o)
		require.Error(t, err)

		clusters, err := s.Clusters(ctx)
		require.NoError(t, err)
		require.Empty(t, clusters, "an upload is no backup")
		_, err = s.Erase(ctx, shop)
		require.NoError(t, err)
		notes, err := s.KeptNotes(ctx, shop)
		require.NoError(t, err)
		require.Empty(t, notes)
	}
}
