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
	require.Equal(t, fleet.OutOfReach, c.Unproved.Cause)
	require.Equal(t, []fleet.VolumeID{vol(2), vol(3)}, c.Unproved.Missing)
	require.EqualValues(t, "m3", c.Member(vol(3)).Machine)

	found.Known["m2"], found.Known["m3"] = true, true
	require.Equal(t, fleet.Empty, with(nameOnly, found).Unproved.Cause, "those machines have said what they have")
}

func TestAClusterThatLeftOnlyItsArchiveIsBlockedUntilItsVolumesReturn(t *testing.T) {
	found := Findings{Stored: []Stored{{UID: uid}}}
	c := with(nameOnly, found)
	require.Equal(t, uid, c.UID)
	require.NotNil(t, c.Unproved)
	require.Equal(t, c, with(c, found), "a second look changes nothing")

	found.Volumes = whole(1, 3)
	requireState(t, with(c, found), fleet.Open, 1, 1)
}
