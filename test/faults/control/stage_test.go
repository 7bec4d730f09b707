package control_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/review"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/drill"
	"requorum/internal/lab/drill/drilltest"
	"requorum/internal/lab/sim"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

const patience, pollEvery = 2 * time.Minute, 100 * time.Millisecond

var crash = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: ).*|.*copies differ.*`)

// stage is a running fleet under load, as a test's script sees it.
type stage struct {
	*drill.Drill
	*testing.T
	ctx context.Context
	// referee sees every call of every operator, may hold it up, and says whether it is lost.
	referee atomic.Pointer[func(call) (lost bool)]
}

// play runs a script against a scenario's fleet, and then requires that every history is right and
// that every certificate follows from its testimony.
func play(t *testing.T, scenario string, script func(*stage)) {
	t.Parallel()
	binary, err := os.Executable()
	require.NoError(t, err)
	sc, s := drilltest.Scenario(t, scenario), &stage{T: t}
	s.lose(func(call) bool { return false })
	server := &http.Server{Handler: s}
	defer server.Close()
	sc.Faults = append(sc.Faults, drill.Step{At: 2 * time.Second, Func: func(ctx context.Context, d *drill.Drill) error {
		s.Drill, s.ctx = d, ctx
		listener, err := net.Listen("unix", filepath.Join(d.Fleet.Dir, socket))
		if err != nil {
			return err
		}
		go func() { _ = server.Serve(listener) }() // until it is closed
		script(s)
		return nil
	}})
	r := drilltest.Run(t, sc, drill.Options{Binary: binary, Settled: func(context.Context, *drill.Drill) error {
		s.audit()
		return nil
	}})
	require.Empty(t, r.Failures(), "seed %d", r.Seed)
}

func (s *stage) audit() {
	recoveries := 0
	for _, name := range s.Clusters("") {
		var h api.History
		s.eventually(func() (err error) {
			h, err = access.Read(s.ctx, s.Admin, api.GetHistory, name)
			return err
		})
		for _, finding := range review.Audit(h) {
			require.Empty(s, finding.Problem, name)
		}
		recoveries += len(h.Record.Openings) - 1
	}
	s.Logf("%d recoveries", recoveries)
	// A part that crashed, or a copy that diverged, is soon mended and so hidden. `go test -race`
	// reaches every part.
	for _, pattern := range []string{"logs/*.log", "machines/*/agent/logs/*.log"} {
		for _, log := range must(filepath.Glob(filepath.Join(s.Fleet.Dir, pattern)))(s) {
			text, _ := os.ReadFile(log) // an agent may have just removed it
			require.Empty(s, string(crash.Find(text)), log)
		}
	}
}

func (s *stage) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var c call
	if json.NewDecoder(r.Body).Decode(&c) == nil && (*s.referee.Load())(c) {
		w.WriteHeader(http.StatusGone)
	}
}

func (s *stage) lose(referee func(call) bool) { s.referee.Store(&referee) }

func (s *stage) heal() { s.lose(func(call) bool { return false }) }

// machine returns the agent's or member's machine that a call is to or from, if any.
func (s *stage) machine(c call) string {
	host, _, _ := net.SplitHostPort(c.Addr)
	for _, m := range s.Fleet.Layout().Machines {
		if m.Address == host || string(m.ID) == c.From {
			return string(m.ID)
		}
	}
	return ""
}

// effect is what a call changes.
type effect struct {
	// kind is a scheduler's verb, a kind of rewrite or membership change, seal, run, renew, restart or a step of a hot recovery.
	kind   string
	volume fleet.VolumeID
	// learner is the subject of a membership change, which goes to volume.
	learner fleet.MemberID
	mirror  fleet.MirrorID
}

// effect is zero for a call that changes nothing.
func (c call) effect() effect {
	var body struct {
		Verb, Kind   string
		Volume       fleet.VolumeID
		Seal         fleet.Generation
		Identity     fleet.Identity
		To, Proposal json.RawMessage
		Notes        fleet.MirrorNotes
	}
	_ = json.Unmarshal(c.Body, &body) // each kind of call has only some of these
	switch c.Path {
	case orchestrator.DoCall.Path:
		return effect{kind: body.Verb, volume: body.Volume}
	case api.Testify.Path:
		if body.Seal != 0 {
			return effect{kind: "seal", volume: body.Volume}
		}
	case api.Rewrite.Path:
		_ = json.Unmarshal(body.To, &body.Identity)
		return effect{kind: body.Kind, volume: body.Identity.Volume}
	case api.Run.Path:
		return effect{kind: "run", volume: body.Identity.Volume}
	case api.Propose.Path:
		var p fleet.Proposal
		_ = json.Unmarshal(body.Proposal, &p)
		return effect{kind: string(p.Kind), volume: body.Identity.Volume, learner: p.Member}
	case api.NoteMirrors.Path:
		if len(body.Notes.Released) > 0 {
			return effect{kind: "release", volume: body.Identity.Volume}
		}
		return effect{kind: "attach-mirror", volume: body.Identity.Volume}
	case api.TestifyMirror.Path:
		var req message.TestifyMirrorRequest
		if json.Unmarshal(c.Body, &req) == nil && req.Seal {
			return effect{kind: "seal-mirror", mirror: req.ID}
		}
	case api.ReadTail.Path:
		return effect{kind: "read-tail"}
	case api.PutTail.Path, api.Carry.Path:
		_ = json.Unmarshal(body.To, &body.Identity)
		return effect{kind: path.Base(c.Path), volume: body.Identity.Volume}
	case api.OpenGate.Path:
		return effect{kind: "renew"}
	}
	return effect{}
}

func (s *stage) eventually(check func() error) {
	s.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(pollEvery) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(deadline) {
			require.NoError(s, err)
		}
	}
}

func (s *stage) record(name fleet.ClusterName) (r fleet.Cluster) {
	s.Helper()
	s.eventually(func() (err error) {
		r, err = s.Record(s.ctx, name)
		return err
	})
	return r
}

func (s *stage) put(name fleet.ClusterName) error {
	ctx, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	if _, err := s.Client(name).Put(ctx, "control", "x"); err != nil {
		return fmt.Errorf("%s takes no write: %w", name, err)
	}
	return nil
}

// whole waits until a fresh look finds nothing to do about any of a group's clusters.
func (s *stage) whole(group string) {
	s.Helper()
	for _, name := range s.Clusters(group) {
		s.eventually(func() error { return s.isWhole(name) })
	}
}

func (s *stage) isWhole(name fleet.ClusterName) error {
	a, err := s.Admin.Assess(s.ctx, name)
	whole := a.Summary.State == message.Healthy || a.Summary.State == message.Full && a.Summary.Voters == a.Summary.Members
	if err == nil && (a.Verdict != "none" || !whole || !a.Record.Settled()) {
		return fmt.Errorf("%s is %s: %s", name, a.Summary.State, a.Conclusion)
	}
	return err
}

// allHeard waits until an operator hears all of the machines.
func (s *stage) allHeard() {
	s.Helper()
	s.eventually(func() error {
		view, err := s.Admin.Overview(s.ctx)
		if err == nil && slices.ContainsFunc(view.Machines, func(m api.MachineView) bool { return m.Silent }) {
			return errors.New("a machine is silent")
		}
		return err
	})
}

// kill kills zones, racks, machines or operators, and tells the drill whom that hit.
func (s *stage) kill(volumes sim.Volumes, targets ...string) {
	s.Helper()
	var victims []drill.Member
	for _, p := range s.processes(drill.MemberProcess, targets...) {
		victims = append(victims, drill.Member{Volume: fleet.VolumeID(p.Name)})
	}
	require.NoError(s, s.Harm(s.ctx, victims, func() (err error) {
		for _, target := range targets {
			err = errors.Join(err, s.Fleet.Kill(s.ctx, target, volumes))
		}
		return err
	}))
}

func (s *stage) revive(target string) { require.NoError(s, s.Fleet.Revive(s.ctx, target)) }

// outage kills the machines of a majority of a cluster, and revives them once it has recovered.
func (s *stage) outage(name fleet.ClusterName) {
	s.Helper()
	r := s.record(name)
	s.kill(sim.Keep, string(r.Members[0].Machine), string(r.Members[1].Machine))
	s.recovered(r)
	s.whole("")
	s.revive("all")
	s.allHeard()
}

// recovered waits until a cluster takes writes in a later generation.
func (s *stage) recovered(was fleet.Cluster) {
	s.Helper()
	s.eventually(func() error {
		if r := s.record(was.Spec.Name); r.Opened <= was.Opened {
			return fmt.Errorf("%s has not recovered: generation %d is %s, blocked by %+v", r.Spec.Name, r.Generation, r.Phase, r.Blocked)
		}
		return s.put(was.Spec.Name)
	})
}

// blocked waits until the ledger says why a cluster waits.
func (s *stage) blocked(name fleet.ClusterName) (block *fleet.Block) {
	s.Helper()
	s.eventually(func() error {
		if block = s.record(name).Blocked; block == nil {
			return fmt.Errorf("%s is not blocked", name)
		}
		return nil
	})
	return block
}

// processes lists those of a role in any of the places.
func (s *stage) processes(role string, places ...string) []sim.Process {
	all, err := s.Fleet.Ps(s.ctx)
	if err != nil {
		s.Error(err)
	}
	return slices.DeleteFunc(all, func(p sim.Process) bool {
		return p.Role != role || !slices.ContainsFunc(places, func(place string) bool { return place == "all" || strings.HasPrefix(p.Machine, place) })
	})
}

func send(signal syscall.Signal, processes []sim.Process) {
	for _, p := range processes {
		_ = syscall.Kill(p.PID, signal) // it may have just ended
	}
}

// undisturbed requires that a fault restarts and moves no member, and changes no generation.
func (s *stage) undisturbed(fault func()) {
	s.Helper()
	look := func() (all []string) {
		for _, p := range s.processes(drill.MemberProcess, "all") {
			all = append(all, fmt.Sprint(p.Volume, " ", p.PID))
		}
		for _, name := range s.Clusters("") {
			r := s.record(name)
			all = append(all, fmt.Sprint(name, " ", r.Generation, r.Phase, r.Serial))
		}
		return all
	}
	was := look()
	fault()
	require.Equal(s, was, look())
}
