package operator

import (
	"context"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestAFollowerComparesTheStoreForALeaderThatIsTooNew(t *testing.T) {
	t.Parallel()
	for _, agrees := range []bool{true, false} {
		bed, mux, h := admintest.Start(t), http.NewServeMux(), testHints(t)
		creds, agent := bed.Credentials(pki.Operator, "op0"), bed.Credentials(pki.Agent, "m")
		store, err := backup.Open(t.Context(), t.TempDir())
		require.NoError(t, err)
		t.Cleanup(func() { store.Close() })
		for _, installation := range []string{"copy", "original"} {
			store.WriteAs(creds.Fleet, installation)
			require.NoError(t, store.Claim(t.Context(), "it is wanted"))
		}
		end := fleet.Position{Term: fleet.Generation(1).FirstTerm(), Index: 50}
		api.LookMember.Handle(mux, func(context.Context, api.LookRequest) (message.MemberState, error) {
			return message.MemberState{Proved: true, Term: end.Term, Commit: 90}, nil
		})
		api.FlushArchive.Handle(mux, func(ctx context.Context, id fleet.Identity) (none rpc.None, _ error) {
			if id.Volume == "a.1" {
				return none, fleet.Refuse(fleet.RolledBack, "it is too new to compare")
			} else if agrees && id.Volume == "a.3" {
				return none, store.NoteSameHistory(ctx, backup.Cluster{Name: "a", UID: "u"})
			}
			return none, nil
		})
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		go func() { _ = rpc.Serve(t.Context(), listener, agent, mux) }()

		o, address, c := h.o, listener.Addr().String(), fleet.NewCluster("u", fleet.Spec{Name: "a"})
		o.hints, o.backups, o.Agents, o.Members = h, store, rpc.NewClient(creds, pki.Agent), rpc.NewClient(creds, pki.Agent)
		for _, v := range []fleet.VolumeID{"a.1", "a.2", "a.3"} {
			m := fleet.Member{Volume: v, Machine: "m"}
			m.Address.Control = address
			c.Members = append(c.Members, m)
		}
		leader := hint(true, 90)
		leader.Leads = true
		h.take("m", api.Report{Full: true, Volumes: []api.VolumeHint{leader}}, true)
		h.picture.Store(&picture{machines: map[fleet.MachineID]plan.Machine{"m": {Machine: scheduling.Machine{ID: "m", Agent: address}}}})
		require.Equal(t, !agrees, o.lacks(t.Context(), c, end))
	}
}
