package member

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/sums"
)

// readmit makes a member that has been removed into a joiner with its data, and a new ID.
func (p *process) readmit() *process {
	p.c.serial++
	p.Identity.Member, p.Starts = fleet.NewMemberID(p.Identity.Generation(), p.c.serial), 0
	return p.rewrite(fleet.AsWarm, fleet.Origin{}).run()
}

func TestACopyThatRejoinsIsComparedBeforeItVotes(t *testing.T) {
	t.Parallel()
	for _, wrong := range []bool{false, true} {
		c, members := whole(t)
		leader, away := members[0], members[2]
		client := leader.client()
		c.put(client, "balance", rightValue)
		away.bury(client)
		away.kill()
		leader.change(fleet.Remove, away)
		if wrong {
			away.alter(rightValue, wrongValue)
			require.NoError(t, sums.Resum(etcddir.DatabasePath(away.dataDir())))
		}
		leader.join(away.readmit())
		require.False(t, away.state().Uncompared)
		require.Equal(t, wrong, leader.state().Corrupt)
	}
}
