package acceptance

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/known"
	"requorum/internal/node/backup"
	"requorum/internal/wire/access"
)

func TestAClusterThatTheStoreIsAheadOfStopsServing(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	u := up(t, siteOn(dir)+"clusters: [{name: shop}]")
	u.awaitArchived(u.put(u.etcd(), "early"))
	store, err := backup.Open(t.Context(), dir)
	require.NoError(t, err)
	defer store.Close()
	term := fleet.Generation(100).FirstTerm() // which no election or recovery reaches meanwhile
	later := backup.Segment{After: fleet.Position{Term: term, Index: 900}, Last: fleet.Position{Term: term, Index: 920}, Revision: 22, At: time.Now()}
	require.NoError(t, store.PutSegment(t.Context(), backup.Cluster{Name: "shop", UID: u.shopUID()}, &later, backup.Contents{}))
	var state message.State
	u.eventually(func(t *assert.CollectT) {
		out, _ := u.try("backup", "shop")
		require.Contains(t, out, "the backup store has entry")
	})
	u.eventually(func(t *assert.CollectT) {
		state = report[access.Explanation](t, u, "explain", "shop").Summary.State
		require.Contains(t, []message.State{message.Healthy, message.Blocked}, state)
	})
	if state == message.Healthy {
		err = errors.New("it serves without the store's last writes")
	}
	known.Bug{Name: "a copy serves on behind its store", Symptom: "serves without"}.Always(t, err)
}
