package agent_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestAMemberThatHasLearntOfItsRemovalIsNotStartedAgain(t *testing.T) {
	slow.Test(t)
	w := newWorld(t)
	leader, learner := w.newMachine().create("shop"), w.newMachine().attachAs(identity("shop", 2, 1))
	must(learner.machine, api.Rewrite, message.RewriteRequest{Kind: fleet.AsEmpty, To: learner.id})
	must(learner.machine, api.Run, learner.permit())
	operator := rpc.NewClient(w.credentials(pki.Identity{Role: pki.Operator, Name: "proposer"}), pki.Member)
	defer operator.CloseIdleConnections()
	change := func(kind fleet.ChangeKind, members int) {
		w.eventually("the change is made", func() bool {
			from := leader.state().Membership
			if len(from) != members {
				proposal := fleet.Proposal{From: from, Change: fleet.Change{Kind: kind, Member: learner.id.Member, URLs: []string{learner.at.PeerURL()}}}
				_, _ = api.Propose.Call(t.Context(), operator, leader.at.Control, message.ProposeRequest{Identity: leader.id, Proposal: proposal}) // or it is asked again
			}
			return len(from) == members
		})
	}
	change(fleet.AddLearner, 2)
	w.eventually("the learner knows its leader", func() bool {
		s, err := api.LookMember.Call(t.Context(), operator, learner.at.Control, api.LookRequest{Identity: learner.id})
		return err == nil && len(s.Membership) == 2
	})
	starts := learner.look().Starts
	change(fleet.Remove, 1)

	w.eventually("it ends", func() bool { return learner.look().Crashes > 0 })
	learner.outliveChecks()
	require.Equal(t, starts, learner.look().Starts)
	require.Empty(t, learner.pids())
}
