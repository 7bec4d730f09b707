package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/ledger/restate"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/node/backup"
)

func TestARecordThatTurnsOutToBeANamesakesLeavesNoCertificates(t *testing.T) {
	bubble.Parallel(t, testARecordThatTurnsOutToBeANamesakesLeavesNoCertificates)
}

func testARecordThatTurnsOutToBeANamesakesLeavesNoCertificates(t *testing.T) {
	s, backups := withBackups(t)
	old := newRecord("a")
	old.Generation, old.Opened, old.Hold = 2, 2, &fleet.Hold{Why: "its volumes are out of reach"}
	old, err := s.Put(t.Context(), old, &fleet.Certificate{Generation: 2})
	require.NoError(t, err)
	later := Record{fleet.NewCluster("later", old.Spec), 1 << 20}
	later.Made, later.Generation, later.Opened = 1<<19, 1, 1
	require.NoError(t, backups.PutRecordCopy(t.Context(), s.CopyOf(later)))

	require.Equal(t, later.UID, lookTwice(t, s).UID)
	deleted, err := s.read(t.Context(), under(deletedOf("a")))
	require.NoError(t, err)
	require.Equal(t, []fleet.ClusterUID{old.UID}, deletedUIDs(deleted)["a"])
	certificates, err := s.Certificates(t.Context(), "a")
	require.NoError(t, err)
	require.Empty(t, certificates, "its own second generation would be refused")
}

func TestARunningClusterIsBlockedWhenALaterNamesakeShows(t *testing.T) {
	bubble.Parallel(t, testARunningClusterIsBlockedWhenALaterNamesakeShows)
}

func testARunningClusterIsBlockedWhenALaterNamesakeShows(t *testing.T) {
	s, backups := withBackups(t)
	revived := newRecord("a")
	revived.Made, revived.Generation, revived.Opened = 1, 1, 1
	later := Record{Cluster: fleet.NewCluster("later", revived.Spec)}
	ticket, err := s.Ticket(t.Context())
	require.NoError(t, err)
	later.Made, later.Generation, later.Opened = ticket, 1, 1
	require.NoError(t, backups.PutRecordCopy(t.Context(), s.CopyOf(later)))
	_, err = s.Put(t.Context(), revived, nil)
	require.NoError(t, err)

	now := lookTwice(t, s)
	require.Equal(t, revived.UID, now.UID)
	require.NotNil(t, now.Hold)
	require.Contains(t, now.Hold.Why, "[later]")
}

func TestARecordGoesWhenALaterNamesakeShowsToHaveBeenDeletedToo(t *testing.T) {
	bubble.Parallel(t, testARecordGoesWhenALaterNamesakeShowsToHaveBeenDeletedToo)
}

func testARecordGoesWhenALaterNamesakeShowsToHaveBeenDeletedToo(t *testing.T) {
	s, backups := withBackups(t)
	old := newRecord("a")
	old.Made, old.Generation, old.Opened, old.Hold = 1, 1, 1, &fleet.Hold{Plan: "u", Why: "the store can't be read"}
	_, err := s.Put(t.Context(), old, nil)
	require.NoError(t, err)
	later := Record{fleet.NewCluster("later", old.Spec), 1 << 20}
	later.Made, later.Deleting = 1<<19, true
	require.NoError(t, backups.PutRecordCopy(t.Context(), s.CopyOf(later)))

	for range 2 { // the leader's own look may win the first race
		_, _, err = s.prove(t.Context(), []fleet.ClusterName{"a"}, restate.Survey{})
		require.NoError(t, err)
	}
	_, err = s.Get(t.Context(), "a")
	require.Equal(t, fleet.NotFound, fleet.ReasonOf(err))
}

func TestAVolumeThatAppearsIsLookedIntoThoughItsNameJustWas(t *testing.T) {
	bubble.Parallel(t, testAVolumeThatAppearsIsLookedIntoThoughItsNameJustWas)
}

func testAVolumeThatAppearsIsLookedIntoThoughItsNameJustWas(t *testing.T) {
	s := suspects{waiting: map[clue]bool{}, resting: map[clue]time.Time{}}
	seen, fresh := clue{name: "a", stray: "a.1"}, clue{name: "a", stray: "a.2"}
	s.add(seen)
	s.clear(s.due(), restate.Survey{})
	s.add(seen)
	s.add(fresh)
	require.Equal(t, []clue{fresh}, s.due())
}

func withBackups(t *testing.T) (*Store, *backup.Store) {
	b := newBed(t, 1)
	backups, err := backup.Open(t.Context(), t.TempDir())
	require.NoError(t, err)
	require.NoError(t, backups.Mark(t.Context()))
	b.configs[0].Scheduler, b.configs[0].Backups = noVolumes{}, backups
	b.start(0)
	return b.stores[0], backups
}

// lookTwice returns the record of a. The leader's own look may win the first race.
func lookTwice(t *testing.T, s *Store) (now Record) {
	for range 2 {
		_, _, err := s.prove(t.Context(), []fleet.ClusterName{"a"}, restate.Survey{})
		require.NoError(t, err)
		now, err = s.Get(t.Context(), "a")
		require.NoError(t, err)
	}
	return now
}
