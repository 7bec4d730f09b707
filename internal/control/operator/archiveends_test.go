package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestTheArchivesEndOutlastsARecoveryButNotAnOverride(t *testing.T) {
	var ends archiveEnds
	c := &fleet.Cluster{UID: "uid"}
	ends.raise(fleet.Identity{UID: c.UID, Member: fleet.NewMemberID(1, 1)}, 90)
	ends.raise(fleet.Identity{UID: c.UID, Member: fleet.NewMemberID(2, 4)}, 40)
	require.EqualValues(t, 90, ends.of(c))
	c.FenceThrough = 1
	require.EqualValues(t, 40, ends.of(c))
}
