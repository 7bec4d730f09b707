package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// madeBy01 turns the replicas of a ledger that has never run into what release 0.1 made.
func (b *bed) madeBy01() {
	for _, path := range b.dirs(b.all()...) {
		m, err := directory(path).read()
		require.NoError(b.t, err)
		m.Founded = 0
		require.NoError(b.t, directory(path).write(m))
	}
}

func TestANewFleetBeginsAtTheNewestVersion(t *testing.T) {
	t.Parallel()
	b := running(t, 3)
	for _, s := range b.stores {
		require.Equal(t, fleet.NewestVersion, s.FleetVersion())
		require.Equal(t, fleet.NewestVersion, s.CopyOf(Record{}).FleetVersion)
	}
}

func TestAFleetOfRelease01KeepsItsVersionUntilThatIsRaised(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	b.madeBy01()
	b.start(b.all()...)
	b.whole()
	b.put(0, "a")
	require.Equal(t, fleet.Version01, b.stores[0].FleetVersion())

	t.Log("one operator's cache falls behind, and misses the raise")
	behind, goOn := make(chan struct{}), make(chan struct{})
	defer close(goOn)
	b.stores[1].OnChange(func(name fleet.ClusterName) {
		if name == "b" {
			close(behind)
			<-goOn
		}
	})
	b.put(0, "b")
	<-behind
	require.NoError(t, b.stores[0].UpdateSettings(t.Context(), func(s *fleet.Settings) { s.Version = fleet.Version02 }))
	_, err := b.stores[1].Get(t.Context(), "a")
	require.NoError(t, err)
	require.Equal(t, fleet.Version02, b.stores[1].FleetVersion(), "it would write the record back in the old form")
}
