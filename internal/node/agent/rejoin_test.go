package agent_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// nextJoin makes the volume a joiner of the next generation, whose etcd cluster was named by that lineage.
func (c *tenant) nextJoin(t fleet.Testimony, lineage fleet.Generation) message.RewriteRequest {
	g, to := c.id.Generation()+1, c.id
	to.Member = fleet.NewMemberID(g, 2)
	return message.RewriteRequest{Kind: fleet.AsWarm, From: c.id.Member, To: to.In(g, lineage), Origin: fleet.Origin{Log: t.Disk.Log}}
}

func TestAMemberRejoinsInItsOwnProcessEvenIfItsAgentDies(t *testing.T) {
	slow.Test(t)
	for name, step := range map[string]string{"it lives": "", "it dies": "rejoin: answered"} {
		t.Run(name, func(t *testing.T) {
			c := newWorld(t).newMachine().create("shop")
			pids := c.pids()
			c.restartAgent(step)
			c.eventually("the member is taken over", func() bool { return must(c.machine, api.AskReport, rpc.None{}).Volumes[0].Serving })
			req := c.nextJoin(c.freeze(), 1)
			_, err := call(c.machine, api.Rewrite, req)
			require.Equal(t, step == "", err == nil, err)
			c.restartAgent("")
			must(c.machine, api.Rewrite, req)
			_, err = call(c.machine, api.Testify, c.sealRequest())
			refused(t, fleet.Mismatch, err)
			c.id = req.To
			c.outliveChecks()
			require.Equal(t, pids, c.pids())
			require.True(t, c.state().Rejoined)

			c.signal(syscall.SIGKILL)
			c.eventually("it is restarted as the joiner", func() bool { return c.look().Starts == 2 && len(c.pids()) == 1 })
			require.Equal(t, req.To, c.look().Identity)
		})
	}
}

func TestAMemberThatCannotRejoinAsItRunsIsRewritten(t *testing.T) {
	slow.Test(t)
	m := newWorld(t).newMachine()
	paused, cold := m.create("paused"), m.create("cold")
	requests := map[*tenant]message.RewriteRequest{paused: paused.nextJoin(paused.freeze(), 1), cold: cold.nextJoin(cold.freeze(), 2)}
	paused.signal(syscall.SIGSTOP)
	for c, req := range requests {
		must(m, api.Rewrite, req)
		require.Empty(t, c.pids())
		c.id = req.To
		must(m, api.Run, c.permit())
	}
}

func TestAJoinersTailGoesToItsMachinesKeeperFirst(t *testing.T) {
	slow.Test(t)
	for name, lineage := range map[string]fleet.Generation{"it runs on": 1, "it is stopped": 2} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			c, keeper := w.newMachine().create("shop"), w.newMachine()
			must(c.machine, api.NoteMirrors, message.MirrorsRequest{Identity: c.id, Notes: keeper.mirrorOn("only")})
			c.eventually("it is aligned", func() bool { return c.state().Mirrors[0].Aligned })
			c.write(1)
			client := c.client()
			defer client.Close()
			keeper.killAgent()
			c.eventually("a write is logged, and waits for the mirror", func() bool {
				c.put(client)
				d, err := etcddir.Read(c.data())
				return err == nil && d.Log.Last.Index > c.state().Commit
			})
			sealed := c.freeze()
			req := c.nextJoin(sealed, lineage)
			req.Origin = fleet.Origin{After: 1, Log: sealed.Disk.Log.Through(sealed.Disk.Commit.Index)}
			must(c.machine, api.Rewrite, req)
			require.Equal(t, lineage == 1, len(c.pids()) == 1)

			kept := must(c.machine, api.ListMirrors, rpc.None{})
			require.Len(t, kept, 1)
			require.Equal(t, []any{c.id, true, sealed.Disk.Log.Last}, []any{kept[0].Of, kept[0].Sealed, kept[0].Disk.Log.Last})
		})
	}
}
