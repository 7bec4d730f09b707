package evidence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestARestoresSnapshotComesBeforeWhatItGaveUp(t *testing.T) {
	at := func(g fleet.Generation, i fleet.Index) fleet.Position {
		return fleet.Position{Term: g.FirstTerm(), Index: i}
	}
	const leapedTo = 12 + RevisionLeap
	imported := fleet.Backup{Key: "imported", Applied: at(7, 5), Revision: 2}
	restored := fleet.Backup{Key: "restored", Applied: at(1, 33), Revision: 10}
	givenUp := &fleet.Backup{Key: "own", Applied: at(1, 40), Revision: 12}
	imports := []fleet.Backup{imported, restored}
	restore := fleet.Origin{Backup: &restored, MinRevision: leapedTo}
	certificates := []fleet.Certificate{{Generation: 1, Origin: fleet.Origin{Backup: &imported}}, {Generation: 2, Origin: restore}}
	want := &fleet.Backup{Key: "restored", Applied: at(2, 34), Revision: leapedTo}

	for name, since := range map[string]struct {
		generation, opened fleet.Generation
		origin             fleet.Origin
		superseded         bool
	}{
		"nothing":                        {2, 2, restore, false},
		"a recovery":                     {3, 3, fleet.Origin{Log: fleet.LogAt(at(2, 50))}, false},
		"a recovery that has not opened": {3, 2, fleet.Origin{Log: fleet.LogAt(at(2, 50))}, false},
		"an override from a survivor":    {3, 3, fleet.Origin{Log: fleet.LogAt(at(2, 50)), MinRevision: leapedTo + RevisionLeap}, true},
	} {
		c := fleet.Cluster{Spec: fleet.Spec{Seed: &imported}, State: fleet.State{Generation: since.generation, Opened: since.opened, Origin: since.origin, History: max(leapedTo, since.origin.MinRevision)}}
		require.Equal(t, want, Fallback(c, certificates, givenUp, imports), name)
		require.Equal(t, want, Fallback(c, certificates, nil, imports), name)
		require.Equal(t, since.superseded, Superseded(*want, c.Opened, c.History), name)
		old := survivors{superseded: &source{log: fleet.LogAt(at(1, 45))}}
		require.Nil(t, old.offer(fleet.Case{Opened: c.Opened, History: c.History}, want), name)

		later := &fleet.Backup{Key: "later", Applied: at(2, 40), Revision: leapedTo + 1}
		require.Equal(t, later, Fallback(c, certificates, later, imports), name)
		require.Equal(t, givenUp, Fallback(c, certificates, givenUp, imports[:1]), "%s: it is not in the store", name)
	}

	back := fleet.Cluster{State: fleet.State{Generation: 3, Opened: 3, Origin: fleet.Origin{Log: fleet.LogAt(at(1, 45)), MinRevision: leapedTo + RevisionLeap}}}
	require.Equal(t, givenUp, Fallback(back, certificates, givenUp, imports), "an override has gone back to what the restore gave up")
}

func TestAHistoryBeganWithWhatItsSourceMadeOfASnapshot(t *testing.T) {
	at := func(g fleet.Generation, i fleet.Index) fleet.Position {
		return fleet.Position{Term: g.FirstTerm(), Index: i}
	}
	seed, opened := fleet.Backup{Key: "restored", Applied: at(1, 33), Revision: 10}, time.Unix(100, 0)
	restore := fleet.Origin{Backup: &seed, MinRevision: RevisionLeap, Revoke: fleet.Revocation{UpTo: time.Minute, After: 1}}
	c := fleet.Cluster{State: fleet.State{Generation: 2, Opened: 2, Origin: restore, History: RevisionLeap, Openings: []fleet.OpenedAt{{Generation: 2, At: opened}}}}
	want := &fleet.Backup{Key: "restored", Applied: at(2, 34), Revision: RevisionLeap, At: opened, Became: fleet.Beginning{Generation: 2, MinRevision: RevisionLeap, Revoke: restore.Revoke}}
	require.Equal(t, want, Began(c, nil, []fleet.Backup{seed}))
	require.Nil(t, Began(c, nil, nil), "it is not in the store")

	// A rebuild on that base has the writes since, so the snapshot must not pass for its beginning.
	c.Generation, c.Opened, c.Origin = 3, 3, fleet.Origin{Backup: want, Archived: at(2, 40), Log: fleet.LogAt(at(2, 50))}
	certificates := []fleet.Certificate{{Generation: 2, Origin: restore}}
	require.Equal(t, want, Began(c, certificates, []fleet.Backup{seed}))
	require.Equal(t, want.Applied, Fallback(c, certificates, nil, []fleet.Backup{seed}).Applied)
}
