package member

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestALeaderRemovesNoVoterThatItsQuorumNeeds(t *testing.T) {
	t.Parallel()
	_, members := whole(t)
	members[2].kill()
	var answer error
	eventually(t, func() error {
		members[0], members[1] = members[1], members[0] // either may lead
		remove := fleet.Change{Kind: fleet.Remove, Member: members[1].Identity.Member}
		answer = members[0].propose(fleet.Proposal{Change: remove, From: members[0].state().Membership})
		if fleet.ReasonOf(answer) == fleet.Behind {
			return nil
		}
		return answer
	})
	require.Equal(t, fleet.Behind, fleet.ReasonOf(answer))
	require.Len(t, members[0].state().Membership.Voters(), 3)
}
