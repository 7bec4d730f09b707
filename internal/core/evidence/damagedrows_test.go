package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func damagedRow(t *fleet.Testimony) {
	t.Disk, t.LogOnly, t.Fault = nil, t.Disk, fleet.Refuse(fleet.Damaged, "a row does not match its checksum")
}

func TestRule7ADamagedRowLeavesALogThatCountsAndADatabaseThatDoesNot(t *testing.T) {
	v := Judge(caseOf(witness(1, tail(at(1, 12)), damagedRow), witness(2), absent(3)))
	require.Equal(t, volume(2), v.Origin.Source)
	require.Equal(t, []fleet.Stretch{{Volume: volume(1), After: at(1, 10), Last: at(1, 12)}}, v.Origin.Tail)
	require.Equal(t, []fleet.VolumeID{volume(1)}, v.LogsOnly)
	require.Equal(t, fleet.Damaged, v.Problems[volume(1)].Reason, "the volume must still be replaced")

	v = Judge(caseOf(witness(1, damagedRow), witness(2, damagedRow), absent(3)))
	require.Nil(t, v.Origin)
	require.True(t, v.NoBase)

	require.Equal(t, 1, Judge(caseOf(witness(1, damagedRow), absent(2), absent(3))).Need)
}

func TestRule7SuchALogMustPassEveryOtherCheck(t *testing.T) {
	require.Nil(t, Judge(caseOf(witness(1, unsealed, damagedRow), witness(2), absent(3))).Origin)
	undone := func(t *fleet.Testimony) { t.Undone = "it lacks a vote" }
	require.Nil(t, Judge(caseOf(witness(1, undone, damagedRow), witness(2), absent(3))).Origin)
	short := withFloor(caseOf(witness(1, damagedRow), witness(2, tail(at(1, 12))), absent(3)), 1, fleet.Floor{Commit: at(1, 12)})
	require.Nil(t, Judge(short).Origin)
}

func TestRule7SuchALogIsLeftOutIfTheOthersWillDo(t *testing.T) {
	v := Judge(caseOf(witness(1, tail(at(1, 12)), damagedRow), witness(2), witness(3)))
	require.Equal(t, at(1, 10), v.Origin.Log.Last)
	require.Empty(t, v.LogsOnly)
}
