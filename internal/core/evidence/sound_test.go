package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestRule7AStaleTailThatCameBackIsBelowItsFloor(t *testing.T) {
	id := fleet.Identity{UID: "uid", Volume: "c.1", Member: fleet.NewMemberID(1, 1)}
	term := fleet.Generation(1).FirstTerm()
	floor := fleet.Floor{Commit: fleet.Position{Term: term + 2, Index: 42}}
	// The database has the floor's entry, and the log is long enough.
	disk := &fleet.Disk{EtcdCluster: id.UID.EtcdClusterID(1), Member: id.Member, Log: fleet.Log{Base: floor.Commit, Last: floor.Commit}}
	testimony := fleet.Testimony{Identity: id, Disk: disk}

	disk.Written = fleet.Position{Term: term + 2, Index: 61}
	require.Nil(t, Sound(testimony, id, floor))
	disk.Written.Term--
	require.Equal(t, fleet.RolledBack, Sound(testimony, id, floor).Reason)
}
