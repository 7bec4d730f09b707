package member

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/sums"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// markless is set in the environment of a member whose peers never give it a mark, though Raft works.
const markless = "TEST_MARKLESS"

func init() {
	if os.Getenv(markless) != "" {
		askMark = rpc.New[peering.Ref, sample]("peer/unanswered", pki.Member)
	}
}

func TestACopyThatGetsNoVerdictAnswersNobody(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	client, wrong := members[0].client(), members[2]
	c.put(client, "balance", rightValue)
	wrong.bury(client)
	wrong.kill()
	wrong.alter(rightValue, wrongValue)
	require.NoError(t, sums.Resum(etcddir.DatabasePath(wrong.dataDir())))
	cmd := wrong.command()
	cmd.Env = append(cmd.Env, markless+"=1")
	wrong.launch(cmd).await(func(s message.MemberState) bool { return s.Leader != 0 })
	wrong.grant(time.Hour)
	for began := time.Now(); time.Since(began) < markWait+time.Second; {
		require.False(t, wrong.answersWith("balance", wrongValue), "it answers with a value that nobody wrote")
	}
	require.False(t, wrong.state().Serving(wrong.Identity.Member), "so the operator restarts no other member meanwhile")
}

func TestAJoinerWaitsForNoVoterThatItsLeaderHasReplaced(t *testing.T) {
	require.Equal(t, []fleet.MemberID{2, 3}, referees(1, 1, []fleet.MemberID{2, 3}))
	require.Equal(t, []fleet.MemberID{3}, referees(1, 3, []fleet.MemberID{2, 3}))
	require.Empty(t, referees(1, 4, []fleet.MemberID{2, 3}))
}
