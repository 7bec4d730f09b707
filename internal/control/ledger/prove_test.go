package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/ledger/restate"
	"requorum/internal/core/fleet"
	"requorum/internal/platform/backup"
)

func TestARecordThatTurnsOutToBeANamesakesLeavesNoCertificates(t *testing.T) {
	t.Parallel()
	b := newBed(t, 1)
	backups, err := backup.Open(t.Context(), t.TempDir())
	require.NoError(t, err)
	require.NoError(t, backups.Mark(t.Context()))
	b.configs[0].Scheduler, b.configs[0].Backups = noVolumes{}, backups
	b.start(0)
	s := b.stores[0]

	old := newRecord("a")
	old.Generation, old.Opened, old.Unproved = 2, 2, &fleet.Block{Why: "its volumes are out of reach"}
	old, err = s.Put(t.Context(), old, &fleet.Certificate{Generation: 2})
	require.NoError(t, err)
	later := Record{fleet.NewCluster("later", old.Spec), 1 << 20}
	later.Generation, later.Opened = 1, 1
	require.NoError(t, backups.PutRecordCopy(t.Context(), s.CopyOf(later)))

	var now Record
	for range 2 { // the leader's own look may win the first race
		_, _, err = s.prove(t.Context(), []fleet.ClusterName{"a"}, restate.Survey{})
		require.NoError(t, err)
		now, err = s.Get(t.Context(), "a")
		require.NoError(t, err)
	}
	require.Equal(t, later.UID, now.UID)
	certificates, err := s.Certificates(t.Context(), "a")
	require.NoError(t, err)
	require.Empty(t, certificates, "its own second generation would be refused")
}
