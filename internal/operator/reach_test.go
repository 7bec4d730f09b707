package operator

import (
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
	"requorum/internal/pki"
	"requorum/internal/rpc"
)

func TestAPeersWordCountsOnlyIfItHeardTheMachineLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mine, theirs := testHints(t), testHints(t)
		vouched := func() bool {
			mine.takeWord(time.Now(), theirs.vouch([]fleet.MachineID{"m"}))
			return mine.reports["m"].vouchedFor()
		}
		mine.take("m", api.Report{Full: true}, true)
		time.Sleep(api.ReportEvery)
		theirs.take("m", api.Report{Full: true}, true)
		time.Sleep(time.Second)
		require.False(t, vouched(), "a dying machine's last report may reach only one replica")
		theirs.take("m", api.Report{}, true)
		require.True(t, vouched())
		time.Sleep(vouchTrusted)
		require.False(t, vouched(), "it may have died since")
	})
}

func TestTheReplicasThatReachTheMostMachinesDoTheWork(t *testing.T) {
	p := &peers{o: &Operator{id: "op0"}, pulses: map[fleet.OperatorID]pulse{
		"op1": {api.Pulse{Able: true, CutOff: 1}, time.Now().Add(time.Hour)},
		"op2": {api.Pulse{Able: true, CutOff: 4}, time.Now().Add(time.Hour)},
	}}
	for cutOff, want := range map[int][]fleet.OperatorID{0: {"op0"}, 1: {"op0", "op1"}, 2: {"op1"}} {
		alive, _ := p.recount(true, cutOff)
		require.Equal(t, want, alive)
	}
}

func TestAnAgentThatRefusesThisOperatorIsNeverSilent(t *testing.T) {
	authority, err := pki.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	issue := func(role pki.Role, life time.Duration) *pki.Credentials {
		dir := pki.Dir(t.TempDir())
		authority.Life = life
		require.NoError(t, authority.Issue(dir, pki.Identity{Role: role, Name: "x"}, "127.0.0.1"))
		creds, err := pki.Load(dir)
		require.NoError(t, err)
		return creds
	}
	agent, expired := issue(pki.Agent, time.Hour), issue(pki.Operator, -time.Minute)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = rpc.Serve(t.Context(), listener, agent, http.NotFoundHandler()) }()

	h := testHints(t)
	h.began, h.o.SuspectAfter, h.o.Agents = h.began.Add(-time.Hour), time.Minute, rpc.NewClient(expired, pki.Agent)
	var probes sync.WaitGroup
	for id := range 200 {
		probes.Go(func() {
			h.probe(t.Context(), orchestrator.Machine{ID: fleet.MachineID(rune(id)), Agent: listener.Addr().String()})
		})
		if id%4 == 0 {
			probes.Wait()
		}
	}
	probes.Wait()
	for _, m := range h.reports {
		require.True(t, m.refused && !m.silent)
	}
}
