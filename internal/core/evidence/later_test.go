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
	of := fleet.Identity{Volume: "a.2", Member: fleet.NewMemberID(1, 2)}
	loss := fleet.Losses{}.After(fleet.Certificate{Override: &fleet.Override{}, Case: fleet.Case{
		Opened: 1, Witnesses: []fleet.Witness{{Volume: of.Volume, Member: of.Member}}, Floors: fleet.Floors{of.Member.FloorKey(1): {Commit: at(30)}},
	}})[0]
	ending := func(i fleet.Index) *fleet.Disk { return &fleet.Disk{Log: fleet.LogAt(at(i)), Written: at(i)} }
	require.Nil(t, MirrorUndone(loss, of, ending(30)))
	require.Equal(t, fleet.RolledBack, MirrorUndone(loss, of, ending(20)).Reason)
}
