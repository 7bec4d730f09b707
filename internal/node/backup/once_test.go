package backup

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// onceContract is what every kind of store must do to break a tie.
func onceContract(t *testing.T, s *Store) {
	ctx, want := t.Context(), map[string][]byte{}
	require.NoError(t, s.CheckConditions(ctx, "fleet"))
	ties := map[string][][]byte{}
	var sides errgroup.Group
	for round := range 20 {
		name, seen := fmt.Sprint("tie/", round), make([][]byte, 3)
		ties[name] = seen
		for side := range seen {
			sides.Go(func() (err error) {
				seen[side], err = s.CreateOnce(ctx, "fleet", name, fmt.Append(nil, "side ", side))
				return err
			})
		}
	}
	require.NoError(t, sides.Wait())
	for name, seen := range ties {
		late, err := s.CreateOnce(ctx, "fleet", name, []byte("too late"))
		require.NoError(t, err)
		require.Contains(t, string(late), "side ")
		for _, stands := range seen {
			require.Equal(t, string(late), string(stands))
		}
		want[name] = late
	}
	_, err := s.CreateOnce(ctx, "fleet", "other", nil)
	require.NoError(t, err)
	names, err := s.OnceNames(ctx, "fleet", "tie/")
	require.NoError(t, err)
	require.Equal(t, slices.Sorted(maps.Keys(want)), names)
	require.NoError(t, s.DeleteOnce(ctx, "fleet", "tie/1"))
	delete(want, "tie/1")
	for _, name := range names {
		content, err := s.ReadOnce(ctx, "fleet", name)
		require.NoError(t, err)
		require.Equal(t, want[name], content)
	}
	names, err = s.OnceNames(ctx, "another fleet", "")
	require.NoError(t, err)
	require.Empty(t, names)
	left, err := s.objects(ctx, operatorsPrefix("fleet"))
	require.NoError(t, err)
	require.Len(t, left, len(want)+1, "neither a trial nor a loser leaves anything")
}

func TestAStoreWhoseConditionsFailBreaksNoTie(t *testing.T) {
	writes := map[string]int{}
	for name, fault := range map[string]fault{
		"it ignores them": func(_ http.ResponseWriter, r *http.Request) bool {
			r.Header.Del("If-None-Match")
			return false
		},
		"it lets a second racer through": func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPut {
				writes[r.URL.Path]++
			}
			if writes[r.URL.Path] == 2 {
				r.Header.Del("If-None-Match")
			}
			return false
		},
		"it refuses them": func(w http.ResponseWriter, r *http.Request) bool {
			conditional := r.Header.Get("If-None-Match") != ""
			if conditional {
				http.Error(w, "<Error><Code>NotImplemented</Code></Error>", http.StatusNotImplemented)
			}
			return conditional
		},
	} {
		f := newFaultyS3(t)
		s := open(t, "s3://bucket"+f.query)
		f.set(fault)
		_, err := s.CreateOnce(t.Context(), "fleet", "tie", []byte("mine"))
		require.ErrorIs(t, err, ErrUnconditional, name)
		require.NotContains(t, f.keys(), onceKey("fleet", "tie"), name)
		_, err = s.Conditional()
		require.ErrorIs(t, err, ErrUnconditional, name)
	}
}

func TestAStoreThatIsAwayGetsNoVerdictAndNamesNoWinner(t *testing.T) {
	f := newFaultyS3(t)
	s := open(t, "s3://bucket"+f.query)
	f.set(answer(always, "", "/trial-"))
	require.Error(t, s.CheckConditions(t.Context(), "fleet"))
	works, fault := s.Conditional()
	require.False(t, works)
	require.NoError(t, fault)

	f.set(answer(always, "", "PUT", "/once/"))
	_, err := s.CreateOnce(t.Context(), "fleet", "tie", []byte("first"))
	require.ErrorContains(t, err, "does not show")
	f.set(answer(always, "<html>Back soon</html>", "GET", "/once/"))
	_, err = s.CreateOnce(t.Context(), "fleet", "tie", []byte("second"))
	require.Error(t, err)
	f.set(answer(always, "", "PUT", "/once/"))
	stands, err := s.CreateOnce(t.Context(), "fleet", "tie", []byte("third"))
	require.NoError(t, err)
	require.Equal(t, "second", string(stands))
}

func TestAMissingMountBreaksNoTie(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "store")
	s := open(t, dir)
	_, err := s.CreateOnce(t.Context(), "fleet", "tie", []byte("first"))
	require.NoError(t, err)
	require.NoError(t, os.Rename(dir, dir+".away"))
	_, err = s.CreateOnce(t.Context(), "fleet", "tie", []byte("second"))
	require.ErrorIs(t, err, ErrUnmarked)
	_, err = s.OnceNames(t.Context(), "fleet", "")
	require.ErrorIs(t, err, ErrUnmarked)
}
