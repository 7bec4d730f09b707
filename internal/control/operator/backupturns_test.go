package operator

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func noBase(fleet.Cluster, time.Time) (time.Time, bool) { return time.Time{}, false }

// hourly returns an hourly schedule, a cluster that opened long ago, and one of its slots.
func hourly() (*backupTurns, fleet.Cluster, time.Time) {
	b := &backupTurns{Backups: Backups{Every: time.Hour}, running: map[fleet.ClusterUID]bool{}}
	c := fleet.Cluster{UID: "uid", Spec: fleet.Spec{Name: "a"}, State: fleet.State{Phase: fleet.Open, Opened: 1, Openings: []fleet.OpenedAt{{}}}}
	return b, c, b.nextSlot("a", time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
}

func TestANewOwnerTakesUpTheBackupThatWasDue(t *testing.T) {
	b, c, slot := hourly()
	now, young := slot.Add(time.Second), c
	young.UID, young.Openings = "young", []fleet.OpenedAt{{At: now}}
	b.own([]fleet.Cluster{c, young}, now, noBase)
	require.Equal(t, []backupTurn{{cluster: c, due: slot, inherited: true}}, b.begin(now, true))
	require.Empty(t, b.begin(now, true), "it is running")
	b.end(backupTurn{cluster: c}, now, now, nil)
	require.Empty(t, b.begin(slot.Add(time.Hour), true))
	require.Len(t, b.begin(now.Add(time.Hour), true), 2)
}

func TestOutagesWithoutEndOnlySlowBackupsDown(t *testing.T) {
	b, c, slot := hourly()
	var clusters []fleet.Cluster
	for i := range 3 {
		c.UID = fleet.ClusterUID(fmt.Sprint(i))
		clusters = append(clusters, c)
	}
	b.own(clusters, slot, noBase)
	require.Empty(t, b.begin(slot.Add(incidentLimit), false))
	now := slot.Add(incidentLimit + time.Second)
	for range clusters {
		begun := b.begin(now, false)
		require.Len(t, begun, 1)
		require.Empty(t, b.begin(now, false))
		b.end(begun[0], now, now, nil)
	}
	require.Empty(t, b.begin(now, true))
}

func TestBackupsThatHaveStoppedAreLate(t *testing.T) {
	for err, after := range map[error]time.Duration{
		errors.New("no space left on device"): lateAfter, fleet.Refuse(fleet.Busy, "no member serves"): time.Hour + lateAfter,
	} {
		b, c, slot := hourly()
		b.own([]fleet.Cluster{c}, slot, noBase)
		b.end(backupTurn{cluster: c}, slot, slot.Add(time.Second), err)
		require.Empty(t, b.late(slot.Add(after)))
		now := slot.Add(after + time.Second)
		require.Equal(t, map[fleet.ClusterUID]time.Duration{c.UID: after + time.Second}, b.late(now))
		b.end(backupTurn{cluster: c}, now, now, nil)
		require.Empty(t, b.late(now))
	}
}

func TestASlowFailureDoesNotPutBackupsOffForHours(t *testing.T) {
	b, c, slot := hourly()
	b.own([]fleet.Cluster{c}, slot, noBase)
	failed := slot.Add(30 * time.Minute)
	b.end(backupTurn{cluster: c}, slot, failed, errors.New("timed out"))
	require.Len(t, b.begin(failed.Add(time.Hour+backupCheckEvery), true), 1)
}

func TestAMemberThatWaitsToBeReplacedIsBackedUpLast(t *testing.T) {
	c := fleet.Cluster{State: fleet.State{Members: []fleet.Member{
		{Volume: "unsound", Evict: &fleet.Eviction{Unsound: true}}, {Volume: "leaving", Evict: &fleet.Eviction{}}, {Volume: "leader"}, {Volume: "follower"}, {Volume: "down"},
	}}}
	var order []fleet.VolumeID
	for _, m := range backupOrder(c, func(m fleet.Member) (bool, bool) { return m.Volume != "down", m.Volume == "leader" }) {
		order = append(order, m.Volume)
	}
	require.Equal(t, []fleet.VolumeID{"follower", "leader", "leaving"}, order)
}

func TestAHistoryThatBeganAgainGetsABaseAtOnceEvenInAnOutage(t *testing.T) {
	b, c, slot := hourly()
	b.own([]fleet.Cluster{c}, slot, noBase)
	b.end(backupTurn{cluster: c}, slot, slot, nil)
	c.Generation, c.Opened, c.Baseless = 2, 2, 2
	b.own([]fleet.Cluster{c}, slot, noBase)
	begun := b.begin(slot, false)
	require.Len(t, begun, 1)

	c.Generation, c.Opened = 3, 3
	b.own([]fleet.Cluster{c}, slot, noBase)
	b.end(begun[0], slot, slot, errors.New("it lost its quorum"))
	successor, _, _ := hourly()
	require.True(t, successor.awaitsBase(c), "neither a recovery nor a change of operator forgets it")
	later := slot.Add(backupCheckEvery)
	b.end(b.begin(later, false)[0], later, later, nil)
	require.Empty(t, b.begin(later, true))
}

func TestAGapIsShownAndGetsItsSnapshotAtOnceEvenAmidAnOutage(t *testing.T) {
	b, c, slot := hourly()
	b.own([]fleet.Cluster{c}, slot, noBase)
	b.end(backupTurn{cluster: c}, slot, slot, nil)
	now := slot.Add(time.Second)
	require.Empty(t, b.begin(now, false))
	b.noteGaps([]fleet.Cluster{c}, now)
	require.Contains(t, b.late(now), c.UID)
	begun := b.begin(now, false)
	require.Len(t, begun, 1)
	b.end(begun[0], now, now, nil)
	require.Empty(t, b.begin(now.Add(time.Second), true), "the leader has yet to say that it is closed")
	b.noteGaps(nil, now)
	require.Empty(t, b.late(now))
	require.Empty(t, b.begin(now.Add(time.Minute), true))
}

func TestASlowFailureDoesNotPutOffTheSnapshotThatARestoreNeeds(t *testing.T) {
	for _, baseless := range []fleet.Generation{0, 1} {
		b, c, slot := hourly()
		c.Baseless = baseless
		b.own([]fleet.Cluster{c}, slot, noBase)
		if baseless == 0 {
			b.noteGaps([]fleet.Cluster{c}, slot)
		}
		failed := slot.Add(time.Minute)
		b.end(b.begin(slot, true)[0], slot, failed, errors.New("slow down"))
		require.Len(t, b.begin(failed.Add(time.Minute), true), 1)
	}
}
