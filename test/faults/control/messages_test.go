package control_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// post keeps copies of commands and reports, to deliver them again.
type post struct {
	*stage
	mu      sync.Mutex
	kept    []call
	clients map[string]*http.Client
}

func (p *post) keep(c call) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.kept = append(p.kept, c)
}

// deliver sends a call as its first sender did. A refusal is what a stale one deserves.
func (p *post) deliver(c call) {
	from, server := c.Operator, pki.Agent
	switch {
	case c.Moment == arriving:
		from, server, c.Addr = c.From, pki.Operator, p.Fleet.Layout().Peers()[fleet.OperatorID(c.Operator)]
	case c.Path == orchestrator.DoCall.Path:
		server, c.Addr = pki.Platform, p.Fleet.Layout().Scheduler.Addr()
	case strings.Contains(c.Path, "/member/"):
		server = pki.Member
	}
	p.mu.Lock()
	client := p.clients[from+string(server)]
	if client == nil {
		creds, err := pki.Load(layout.Dir(p.Fleet.Dir).Credentials(from))
		if err != nil {
			p.mu.Unlock()
			p.Error(err)
			return
		}
		client = rpc.NewClient(creds, server)
		p.clients[from+string(server)] = client
	}
	p.mu.Unlock()
	ctx, cancel := context.WithTimeout(p.ctx, time.Second)
	defer cancel()
	_, _ = rpc.Method[json.RawMessage, json.RawMessage]{Path: c.Path}.Call(ctx, client, c.Addr, c.Body)
}

// replay delivers, in a random order, every copy that is wanted.
func (p *post) replay(wanted func(call) bool) int {
	p.mu.Lock()
	all := slices.DeleteFunc(slices.Clone(p.kept), func(c call) bool { return !wanted(c) })
	p.mu.Unlock()
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	for some := range slices.Chunk(all, 32) {
		var group sync.WaitGroup
		for _, c := range some {
			group.Go(func() { p.deliver(c) })
		}
		group.Wait()
	}
	return len(all)
}

// Lateness is counted in generations: each command comes again during and after every later recovery.
func TestCommandsAndReportsArriveTwiceAndLate(t *testing.T) {
	t.Parallel()
	t.Run("cold", func(t *testing.T) { twiceAndLate(t, fourClusters, func(s *stage) { s.outage("a-0") }) })
	t.Run("hot", func(t *testing.T) { twiceAndLate(t, allMirrored, func(s *stage) { s.hotOutage("a", false) }) })
}

func twiceAndLate(t *testing.T, scenario string, outage func(*stage)) {
	play(t, scenario, func(s *stage) {
		p := &post{stage: s, clients: map[string]*http.Client{}}
		var copies sync.WaitGroup
		s.lose(func(c call) bool {
			if c.Moment == before && c.effect().kind != "" {
				p.keep(c)
				go p.deliver(c)
			} else if c.Path == api.SendReport.Path && rand.N(20) == 0 {
				p.keep(c)
			}
			return false
		})
		// The scheduler can't know that a call is stale, so a late detach does take a member away.
		harmless := func(c call) bool { return c.Path != orchestrator.DoCall.Path }
		for range 3 {
			copies.Go(func() {
				time.Sleep(time.Second)
				p.replay(harmless)
			})
			outage(s)
			copies.Wait()
		}
		s.heal()
		s.whole("")
		s.undisturbed(func() {
			require.Greater(s, p.replay(harmless), 50)
			s.whole("")
		})
		require.Greater(s, p.replay(func(call) bool { return true }), 50)
		s.whole("")
	})
}

func TestEveryKindOfCommandAndReplyIsLost(t *testing.T) {
	kinds := []string{"seal", "source", "warm", "run", "add-learner", "promote", "renew", "detach", "attach", "start"}
	scenario := "traffic: {writesPerSecond: 100}\nfleet:\n  rebalance: false\n  mirror: none\n  topology: {machinesPerRack: 2}\n  clusters:\n"
	for _, kind := range kinds {
		scenario += fmt.Sprintf("  - {name: %s, layout: [z0, z0, z1]}\n", kind)
	}
	play(t, scenario, func(s *stage) {
		s.meddle(cold)
		// Each cluster loses the first command of its kind, and the first reply to one.
		traps := arm(around([]moment{before, after}, kinds...)...)
		s.lose(func(c call) bool {
			e := c.effect()
			if c.Path == api.SendReport.Path {
				return rand.N(10) == 0
			}
			return (e.kind == "renew" || string(e.volume.Cluster()) == e.kind) && traps.spring(fmt.Sprint(c.Moment, " ", e.kind))
		})
		s.kill("keep", "z0r0")
		for _, name := range s.Clusters("") {
			s.recovered(fleet.Cluster{Spec: fleet.Spec{Name: name}, State: fleet.State{Opened: 1}})
		}
		s.whole("")
		// A lost report breaks its line, and the replies on that, so a trap may have met no reply to lose.
		for round := 0; len(traps.left()) > 0; round++ {
			require.Less(s, round, maxRounds, "no recovery reached %v", traps.left())
			s.revive("all")
			s.allHeard()
			for _, trap := range traps.left() {
				_, kind, _ := strings.Cut(trap, " ")
				s.outage(fleet.ClusterName(kind))
			}
		}
	})
}
