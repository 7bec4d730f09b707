package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// openedOn is the record with which a generation of a cluster named shop opened.
func openedOn(uid fleet.ClusterUID, g fleet.Generation, seed *fleet.Backup) fleet.RecordCopy {
	c := fleet.NewCluster(uid, fleet.Spec{Name: "shop"})
	c.Generation, c.Opened, c.Openings = g, g, []fleet.OpenedAt{{Generation: g, At: time.Now()}}
	if seed != nil {
		c.History, c.Origin = 1e9, fleet.Origin{Backup: seed, MinRevision: 1e9}
	}
	return fleet.RecordCopy{Fleet: fleet.ID("of-" + uid), Version: int64(g), Record: c}
}

func archive(t *testing.T, s *Store, uid fleet.ClusterUID, after, last fleet.Position, revision fleet.Revision) Segment {
	g := Segment{After: after, Last: last, Revision: revision, At: time.Now()}
	require.NoError(t, s.PutSegment(t.Context(), Cluster{"shop", uid}, &g, Contents{}))
	return g
}

func putDeleted(t *testing.T, s *Store, last fleet.RecordCopy) {
	last.Record.Deleting = true
	last.Version++
	require.NoError(t, s.PutDeletion(t.Context(), last))
}

func survivors(t *testing.T, s *Store) (mayHaveSuccessor map[fleet.ClusterUID]bool) {
	all, err := s.Remains(t.Context(), "shop")
	require.NoError(t, err)
	mayHaveSuccessor = map[fleet.ClusterUID]bool{}
	for _, r := range all {
		if r.Survives() {
			mayHaveSuccessor[r.UID] = r.PossibleSuccessor != ""
		}
	}
	return mayHaveSuccessor
}

func TestEachClusterSurvivesThatHasDataAndWasNotDeleted(t *testing.T) {
	s := open(t, t.TempDir())
	putAt(t, s, Cluster{"shop", "z-first"}, 9, 9, nil)
	archive(t, s, "young", at(0, 0), at(1, 2), 1)
	require.NoError(t, s.PutRecordCopy(t.Context(), fleet.RecordCopy{Record: fleet.NewCluster("never-opened", fleet.Spec{Name: "shop"})}))
	require.Equal(t, map[fleet.ClusterUID]bool{"z-first": false, "young": false}, survivors(t, s))
	putDeleted(t, s, openedOn("young", 1, nil))
	require.Equal(t, map[fleet.ClusterUID]bool{"z-first": false}, survivors(t, s))
}

func TestASuccessorEndsAClusterOnceItOpensUnlessThatWritesOn(t *testing.T) {
	s, ctx := open(t, t.TempDir()), t.Context()
	archive(t, s, "old", at(0, 0), at(1, 9), 5)
	require.NoError(t, s.NoteSuccession(ctx, Cluster{"shop", "old"}, at(1, 9), "new"))
	require.Len(t, survivors(t, s), 1, "the restore may never open")

	restored := openedOn("new", 2, &fleet.Backup{Key: "shop/imported/gone"})
	require.NoError(t, s.PutBeginning(ctx, restored))
	putDeleted(t, s, restored)
	require.Empty(t, survivors(t, s))

	archive(t, s, "old", at(1, 9), at(1, 12), 7)
	require.Len(t, survivors(t, s), 1, "its fleet was not lost after all")
}

func TestARestoreByAnEarlierReleaseLeavesItsPredecessorInDoubt(t *testing.T) {
	s := open(t, t.TempDir())
	archive(t, s, "old", at(0, 0), at(1, 9), 5)
	putDeleted(t, s, openedOn("new", 2, &fleet.Backup{Key: "shop/imported/gone"}))
	require.Equal(t, map[fleet.ClusterUID]bool{"old": true}, survivors(t, s))

	inPlace := openedOn("new", 3, &fleet.Backup{Key: "shop/imported/later"})
	inPlace.Record.Openings = append([]fleet.OpenedAt{{Generation: 2}}, inPlace.Record.Openings...)
	require.NoError(t, s.PutBeginning(t.Context(), inPlace))
	require.Equal(t, map[fleet.ClusterUID]bool{"old": true}, survivors(t, s), "a later restore in place says nothing of the first")
}

func TestTwoFleetsTicketsDoNotSayWhichClusterCameFirst(t *testing.T) {
	s, old, restored := open(t, t.TempDir()), openedOn("old", 1, nil), openedOn("new", 2, &fleet.Backup{Key: "shop/imported/gone"})
	old.Record.Made, restored.Record.Made = 900, 20
	require.NoError(t, s.PutRecordCopy(t.Context(), old))
	putDeleted(t, s, restored)
	require.Empty(t, survivors(t, s), "the last release has erased it")
	archive(t, s, "old", at(0, 0), at(1, 9), 5)
	require.Equal(t, map[fleet.ClusterUID]bool{"old": true}, survivors(t, s))
}
