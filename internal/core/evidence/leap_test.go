package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestRule10AnEarlierLeapIsNotCountedAsLoss(t *testing.T) {
	const leapedTo = 100 + RevisionLeap
	floor := fleet.Floor{Commit: fleet.Position{Term: fleet.Generation(2).FirstTerm(), Index: 150}, Revision: leapedTo + 40}
	c := fleet.Case{Opened: 2, Closing: 2, History: leapedTo, Floors: fleet.Floors{fleet.FloorKey(fleet.NewMemberID(2, 1)): floor}}
	backup := &fleet.Backup{Applied: fleet.Position{Term: fleet.Generation(1).FirstTerm(), Index: 90}, Revision: 80}
	require.EqualValues(t, 40, Blocked(c, Judge(c), backup).LostRevisions)
}

func TestRule10ARebuildDisownsNoBackup(t *testing.T) {
	c := fleet.Case{Opened: 1002, Closing: 1002, LeapPast: 500}
	backup := &fleet.Backup{Applied: fleet.Position{Term: fleet.Generation(1).FirstTerm(), Index: 90}, Revision: 80}
	block := Blocked(c, Judge(c), backup)
	require.False(t, block.Superseded)
	require.EqualValues(t, 80, block.GuaranteedRevision)
	origin, refusal := Overridden(c, fleet.Override{Block: block})
	require.Nil(t, refusal)
	require.EqualValues(t, 500+RevisionLeap, origin.MinRevision)
}
