package control_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestAnAgentReachesOnlyTheMembersOnItsMachine(t *testing.T) {
	play(t, oneCluster, func(s *stage) {
		c, machines := s.record("a"), s.Fleet.Layout().Machines
		m, id := c.Members[0], c.Identity(c.Members[0])
		spare := machines[slices.IndexFunc(machines, func(at layout.Machine) bool {
			return !slices.ContainsFunc(c.Members, func(m fleet.Member) bool { return m.Machine == at.ID })
		})]
		own, stranger := must(pki.Load(s.credentials(string(m.Machine))))(s), must(pki.Load(s.credentials(string(spare.ID))))(s)

		s.undisturbed(func() {
			members := rpc.NewClient(stranger, pki.Member)
			_, err := api.SnapshotMember.Open(s.ctx, members, m.Address.Control, id)
			require.Equal(s, fleet.Denied, fleet.ReasonOf(err))
			_, err = api.PushLease.Call(s.ctx, members, m.Address.Control, api.Lease{Identity: id, Duration: time.Hour})
			require.Equal(s, fleet.Denied, fleet.ReasonOf(err))

			madeUp := api.VolumeHint{Volume: m.Volume, UID: c.UID, Member: m.ID + 100}
			tooHigh := api.VolumeHint{Volume: c.Members[1].Volume, UID: c.UID, Member: c.Members[1].ID, Floor: fleet.Floor{Starts: 1000}}
			for _, operator := range s.Fleet.Layout().Operators {
				operators, at := rpc.NewClient(stranger, pki.Operator), operator.Addr()
				ask := api.LeaseRequest{Members: []fleet.Identity{id}}
				require.Empty(s, must(api.RenewLease.Call(s.ctx, operators, at, ask))(s).Covers)
				require.Equal(s, ask.Members, must(api.RenewLease.Call(s.ctx, rpc.NewClient(own, pki.Operator), at, ask))(s).Covers)
				_, err = api.SignCertificate.Call(s.ctx, operators, at, api.SignRequest{PublicKey: must(stranger.Dir.PublicKey())(s), Volume: m.Volume})
				require.Equal(s, fleet.Mismatch, fleet.ReasonOf(err))

				report := api.Report{Volumes: api.VolumeHints{madeUp, tooHigh}}
				for range 2 { // first as a late report, and then as a timely one
					report.Echo = must(api.SendReport.Call(s.ctx, operators, at, report))(s).Stamp
				}
				floors := must(api.AskFloors.Call(s.ctx, rpc.NewClient(must(pki.Load(s.credentials("op0")))(s), pki.Operator), at, []fleet.ClusterUID{c.UID}))(s)[0]
				require.NotContains(s, floors, madeUp.Member)
				require.Less(s, floors[fleet.FloorKey(tooHigh.Member)].Starts, tooHigh.Floor.Starts)
			}
		})
		s.restartOperators()
		s.working("op0", "op1", "op2")
		s.outage("a")
		s.whole("")

		var logs []byte
		dir := layout.Dir(s.Fleet.Dir)
		for _, operator := range s.Fleet.Layout().Operators {
			logs = append(logs, must(os.ReadFile(dir.Log("operator-"+string(operator.ID))))(s)...)
		}
		require.Regexp(s, `issued a certificate.*agent/`+string(m.Machine)+`.*member/a/`+string(c.UID), string(logs))
		require.Contains(s, string(must(os.ReadFile(pki.Dir(dir.Authority()).IssuedLog()))(s)), "requorum://agent/"+string(spare.ID))
	})
}
