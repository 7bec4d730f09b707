package operator

import (
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/api"
	"requorum/internal/wire/kernel"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestTheReplicasThatReachTheMostMachinesDoTheWork(t *testing.T) {
	p := &peers{o: &Operator{id: "op0"}, pulses: map[fleet.OperatorID]pulse{
		"op1": {api.Pulse{Able: true, CutOff: 1}, time.Now().Add(time.Hour)},
		"op2": {api.Pulse{Able: true, CutOff: 4}, time.Now().Add(time.Hour)},
	}}
	p.answered = map[fleet.OperatorID]answer{"op1": {at: time.Now().Add(time.Hour)}, "op2": {at: time.Now().Add(time.Hour)}}
	for cutOff, want := range map[int][]fleet.OperatorID{0: {"op0"}, 1: {"op0", "op1"}, 2: {"op1"}} {
		alive, _ := p.recount(true, cutOff, func(fleet.OperatorID) bool { return false })
		require.Equal(t, want, alive)
	}
	alive, _ := p.recount(true, 0, func(id fleet.OperatorID) bool { return id == "op0" })
	require.Equal(t, []fleet.OperatorID{"op1"}, alive, "its zone is sick")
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
	listener, err := kernel.Listen("127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = rpc.Serve(t.Context(), listener, agent, http.NotFoundHandler()) }()

	h := testHints(t)
	h.judge, h.o.Agents = detect.NewJudge(detect.Timing{SilentAfter: time.Minute}, h.began.Add(-time.Hour)), rpc.NewClient(expired, pki.Agent)
	var probes sync.WaitGroup
	for id := range 200 {
		probes.Go(func() {
			h.probe(t.Context(), scheduling.Machine{ID: fleet.MachineID(rune(id)), Agent: listener.Addr().String()})
		})
		if id%4 == 0 {
			probes.Wait()
		}
	}
	probes.Wait()
	for id := range h.reports {
		h.judge.Sweep(time.Now(), []fleet.MachineID{id}, 0)
		m := h.judge.Of(id, time.Now())
		require.True(t, m.CutOff && m.State != detect.Silent)
	}
}

// answering is an agent whose reports never arrive, and that answers each probe.
type answering struct{}

func (answering) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"full":true}`))}, nil
}

// watch sweeps one machine for a while.
func watch(t *testing.T, h *hints, lasting time.Duration) {
	h.picture.Store(&picture{listed: []fleet.MachineID{"m"}, machines: map[fleet.MachineID]plan.Machine{
		"m": {Machine: scheduling.Machine{ID: "m", Agent: "m:1"}},
	}})
	for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(detect.SweepEvery) {
		h.sweep(t.Context())
	}
	synctest.Wait()
}

func TestAMachineThatOnlyAnswersProbesDoesNotKeepSuspicionSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := testHints(t)
		h.o.Agents = &http.Client{Transport: answering{}}
		h.judge.Heard("m", time.Now())
		time.Sleep(2 * time.Second)
		h.judge.Heard("m", time.Now())
		require.Equal(t, 4*time.Second, h.judge.Allowance(time.Now()))
		watch(t, h, 15*time.Second)
		require.LessOrEqual(t, h.judge.Allowance(time.Now()), DefaultSuspectAfter)
	})
}

// dead is an agent that never answers.
type dead struct{}

func (dead) RoundTrip(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestAMachineIsSilentAsSoonInALargeFleet(t *testing.T) {
	for _, machines := range []int{1, detect.LargeFleet + 1} {
		synctest.Test(t, func(t *testing.T) {
			h := testHints(t)
			h.o.Agents = &http.Client{Transport: dead{}}
			for i := range machines - 1 {
				h.judge.Heard(fleet.MachineID(strconv.Itoa(i)), time.Now())
			}
			time.Sleep(detect.Grace)
			require.Equal(t, machines > 1, h.receive("m", api.Report{Full: true, Echo: h.stamp()}).Rest)
			watch(t, h, DefaultSuspectAfter-4*detect.SweepEvery)
			require.NotEqual(t, detect.Silent, h.sighting("m", "").State)
			watch(t, h, 4*detect.SweepEvery)
			require.Equal(t, detect.Silent, h.sighting("m", "").State)
		})
	}
}
