package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAMirrorThatIsReadLaterMustHoldItsFloor(t *testing.T) {
	at := func(i fleet.Index) fleet.Position {
		return fleet.Position{Term: fleet.Generation(1).FirstTerm(), Index: i}
	}
	of := fleet.Identity{Member: fleet.NewMemberID(1, 2)}
	certificates := []fleet.Certificate{{Case: fleet.Case{Opened: 1, Floors: fleet.Floors{of.Member.FloorKey(1): {Commit: at(30)}}}}}
	ending := func(i fleet.Index) *fleet.Disk { return &fleet.Disk{Log: fleet.LogAt(at(i)), Written: at(i)} }
	require.Nil(t, MirrorUndone(certificates, of, ending(30)))
	require.Equal(t, fleet.RolledBack, MirrorUndone(certificates, of, ending(20)).Reason)
}
