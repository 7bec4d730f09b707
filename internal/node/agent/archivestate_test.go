package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

func TestALateArchiveStillSaysWhereItEnds(t *testing.T) {
	r, h := archive{due: time.Now(), whole: time.Now().Add(-time.Hour)}, api.VolumeHint{}
	r.reached.Store(7)
	r.describe(&h, time.Second)
	require.True(t, h.Unarchived)
	require.EqualValues(t, 7, h.Archived)
}

func TestAnEarlySnapshotCutsNothingFromASeededLog(t *testing.T) {
	at := func(term fleet.Term, index fleet.Index) fleet.Position {
		return fleet.Position{Term: fleet.Generation(1).FirstTerm() + term, Index: index}
	}
	snapshot := fleet.Backup{Key: "k", Applied: at(1, 30), Revision: 9}
	seeded := fleet.Log{Base: at(0, 20), Runs: []fleet.Position{at(1, 21)}, Last: at(1, 40)}
	require.Equal(t, seeded.Base, startBeside(snapshot, seeded, fleet.Position{}).Last)
	require.Equal(t, snapshot.Applied, startBeside(snapshot, seeded, at(1, 25)).Last, "retention has removed what it uploaded")
	compacted := fleet.Log{Base: at(1, 25), Runs: []fleet.Position{at(1, 26)}, Last: at(1, 40)}
	require.Equal(t, snapshot.Applied, startBeside(snapshot, compacted, fleet.Position{}).Last)
}

func TestAGapIsReportedBeforeTheArchiveIsLate(t *testing.T) {
	r, h := archive{due: time.Now(), whole: time.Now()}, api.VolumeHint{}
	r.gap.Store(true)
	r.describe(&h, time.Hour)
	require.True(t, h.ArchiveGap)
}
