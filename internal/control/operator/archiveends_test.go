package operator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

func TestTheArchivesEndOutlastsARecoveryButNotAnOverride(t *testing.T) {
	var ends archiveEnds
	c := &fleet.Cluster{UID: "uid"}
	ends.raise(nil, fleet.Identity{UID: c.UID, Member: fleet.NewMemberID(1, 1)}, 90)
	ends.raise(nil, fleet.Identity{UID: c.UID, Member: fleet.NewMemberID(2, 4)}, 40)
	require.EqualValues(t, 90, ends.of(c))
	c.FenceThrough = 1
	require.EqualValues(t, 40, ends.of(c))
}

func TestAReportOfAKnownMemberTakesNoLockThatTheFleetShares(t *testing.T) {
	h, c := testHints(t), &fleet.Cluster{UID: "u"}
	report := func(archived fleet.Index) {
		v := hint(true, archived)
		v.Archived = archived
		h.take("m", api.Report{Full: true, Volumes: []api.VolumeHint{v}}, true)
	}
	report(5)
	h.archived.mu.Lock()
	h.floors.mu.Lock()
	taken := make(chan struct{})
	go func() { report(6); close(taken) }()
	select {
	case <-taken:
	case <-time.After(time.Minute):
		t.Fatal("the report waits for a lock")
	}
	h.floors.mu.Unlock()
	h.archived.mu.Unlock()
	require.EqualValues(t, 6, h.archived.of(c))

	h.forgetFloors(c.UID)
	require.Zero(t, h.archived.of(c))
	report(7)
	require.EqualValues(t, 7, h.archived.of(c), "a cluster that was forgotten is heard of again")
}
