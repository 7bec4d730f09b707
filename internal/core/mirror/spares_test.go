package mirror

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestADeposedLeadersTailIsNotTrimmedIntoACommit(t *testing.T) {
	s := State{}.Apply(Save{Hard: Hard{Term: 1, Commit: 2}, Entries: []Entry{{Term: 1}, {Term: 1}, {Term: 1}, {Term: 1}}, Config: &Config{}})
	s = s.Trim(s.Spares(10))
	require.Equal(t, fleet.Index(2), s.Disk(fleet.Identity{}).Commit.Index)
}
