package restate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAVolumeOnAMachineThatNothingListsIsUnreadAndNotDestroyed(t *testing.T) {
	record := running(1, 3)
	for i := range record.Members {
		record.Members[i].Machine = fleet.MachineID(fmt.Sprint("m", i+1))
	}
	found := Findings{Volumes: []Finding{noted(holding(1, 1, 3), record)}, Known: map[fleet.MachineID]bool{"m1": true}}
	c := with(nameOnly, found)
	require.Equal(t, fleet.OutOfReach, c.Hold.Cause)
	require.Equal(t, []fleet.VolumeID{vol(2), vol(3)}, c.Hold.Missing)
	require.EqualValues(t, "m3", c.Member(vol(3)).Machine)

	found.Known["m2"], found.Known["m3"] = true, true
	require.Equal(t, fleet.Empty, with(nameOnly, found).Hold.Cause, "those machines have said what they have")
}

func TestAClusterThatLeftOnlyItsArchiveIsBlockedUntilItsVolumesReturn(t *testing.T) {
	found := Findings{Stored: []Stored{{UID: uid}}}
	c := with(nameOnly, found)
	require.Equal(t, uid, c.UID)
	require.NotNil(t, c.Hold)
	require.Equal(t, c, with(c, found), "a second look changes nothing")

	found.Volumes = whole(1, 3)
	requireState(t, with(c, found), fleet.Open, 1, 1)
}

// The mirrors may have been sealed, for a recovery from the archive on machines that nothing lists.
func TestAKeeperThatNothingListsIsASilentMachine(t *testing.T) {
	found := Findings{Known: map[fleet.MachineID]bool{}}
	for i, f := range whole(1, 3) {
		if f = noted(f, running(1, 3)); i > 0 {
			f.Mirrors.Waits = []fleet.MirrorLink{{ID: fleet.MirrorID(fmt.Sprint("mirror", i)), Keeper: "far"}}
		}
		found.Volumes = append(found.Volumes, f)
	}
	c := with(nameOnly, found)
	require.NotNil(t, c.Hold)
	require.False(t, found.Complete())

	found.Known["far"] = true
	for _, f := range found.Volumes[1:] {
		found.Mirrors = append(found.Mirrors, fleet.MirrorTestimony{ID: f.Mirrors.Waits[0].ID, Machine: "far", Of: f.Testimony.Identity, Disk: f.Testimony.Disk})
	}
	requireState(t, with(c, found), fleet.Open, 1, 1)
}

// A whole later generation may be on machines that are off, and that only the lost ledger knew. An old list of machines passes for whole.
func TestMachinesThatNothingNamesMayHaveALaterGeneration(t *testing.T) {
	running := func() Findings {
		found := Findings{Known: map[fleet.MachineID]bool{"far": true}}
		for i, f := range whole(1, 3) {
			if f = noted(f, running(1, 3)); i > 0 {
				id := fleet.MirrorID(fmt.Sprint("mirror", i))
				f.Mirrors.Waits = []fleet.MirrorLink{{ID: id, Keeper: "far"}}
				found.Mirrors = append(found.Mirrors, fleet.MirrorTestimony{ID: id, Machine: "far", Of: f.Testimony.Identity, Disk: f.Testimony.Disk})
			}
			found.Volumes = append(found.Volumes, f)
		}
		return found
	}
	for name, c := range map[string]struct {
		change  func(*Findings)
		blocked bool
	}{
		"the store is unread":           {func(f *Findings) { f.StoreUnread = true }, true},
		"a majority's mirrors are gone": {func(f *Findings) { f.Mirrors = nil }, true},
		"or sealed":                     {func(f *Findings) { f.Mirrors[0].Sealed, f.Mirrors[1].Sealed = true, true }, true},
		"and the volumes were sealed on their return": {func(f *Findings) {
			f.Mirrors = nil
			for _, v := range f.Volumes {
				v.Testimony.SealedThrough = 1
			}
		}, true},
		"one mirror is gone": {func(f *Findings) { f.Mirrors = f.Mirrors[:1] }, false},
	} {
		t.Run(name, func(t *testing.T) {
			found := running()
			c.change(&found)
			require.Equal(t, c.blocked, with(nameOnly, found).Hold != nil)
		})
	}

	found := running()
	found.StoreUnread = true
	waiting := with(nameOnly, found)
	require.Equal(t, fleet.StoreAway, waiting.Hold.Cause)
	found.Version = 60
	require.NotNil(t, with(nameOnly, found).Hold, "its volumes returned after the rebuild")
	require.NotNil(t, with(waiting, found).Hold, "the machines in reach are on record again")
	requireState(t, with(waiting, running()), fleet.Open, 1, 1)
}
