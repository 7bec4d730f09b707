package gateway

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// A burden is how a member behaves once it has had clients for a while: what it says, if anything, and whether it still answers them.
type burden func(had time.Duration) (_ api.Readiness, answers bool)

type move struct {
	at     time.Duration
	gentle bool
}

// movesUnder plays a crowd of clients on three members, and returns each time that it is moved.
func movesUnder(t *testing.T, lasting time.Duration, load burden) (moves []move) {
	synctest.Test(t, func(t *testing.T) {
		p := newPool(t.Context(), "shop", &http.Client{Transport: make(asks, 1000)}, false)
		for i := range 3 {
			b := &backend{from: map[string]bool{}}
			p.backends[fleet.Address{Control: fmt.Sprint("member:", i)}] = b
			p.hear(b, api.IsReady)
		}
		for p.now < lasting {
			_, loaded, connections, _ := p.pick()
			forget, arrived := p.note(loaded, "gateway:7"), p.now
			for loaded.connections != nil && p.now < lasting {
				for _, b := range p.backends {
					said, answers := api.IsReady, false
					if b == loaded {
						said, answers = load(p.now - arrived)
					}
					b.answering.Store(answers)
					if said != 0 && p.now%api.ReadinessEvery == 0 {
						p.hear(b, said)
					}
				}
				p.advance()
			}
			if loaded.connections == nil {
				moves = append(moves, move{p.now, connections.Err() == nil})
			}
			forget()
		}
	})
	return moves
}

// after returns the burden of a member that is well at first.
func after(well time.Duration, said api.Readiness, answers bool) burden {
	return func(had time.Duration) (api.Readiness, bool) {
		if had < well {
			return api.IsReady, true
		}
		return said, answers
	}
}

func TestClientsThatOverloadEveryMemberAreSeldomMovedAndNeverCut(t *testing.T) {
	for name, load := range map[string]burden{"it says so": after(time.Second, api.IsSlow, true), "it is too busy to": after(time.Second, 0, true)} {
		moves := movesUnder(t, 2*time.Minute, load)
		require.Less(t, moves[0].at, 2*time.Second, "the first member may be slow by itself")
		require.LessOrEqual(t, len(moves), 6, name)
		for _, m := range moves {
			require.True(t, m.gentle, name)
		}
	}
}

func TestEachDeathMovesClientsASecondAfterTheLastWord(t *testing.T) {
	// Each answers its clients until just before its next word is due.
	moves := movesUnder(t, 7*time.Second, after(time.Second+api.ReadinessEvery, 0, false))
	require.Equal(t, []move{{at: 2 * time.Second}, {at: 4 * time.Second}, {at: 6 * time.Second}}, moves)
}

func TestOnlySlownessThatAMoveExplainsIsWaitedOut(t *testing.T) {
	const moved = time.Minute
	says := func(said api.Readiness, since, now time.Duration) word {
		return word{readiness: said, wasReady: moved + since - api.ReadinessEvery, heard: moved + now}
	}
	first := says(api.IsSlow, 0, 0)
	d := damping{}.see(first, moved).move(first, moved)
	holds := func(said api.Readiness, since, now time.Duration) bool {
		w := says(said, since, now)
		return d.see(w, moved+now).holds(w, moved+now)
	}
	for _, said := range []api.Readiness{api.IsSlow, api.IsWaiting} {
		require.False(t, holds(said, loadShowsAfter/2, loadShowsAfter/2), "two members of one sick zone")
		require.True(t, holds(said, 2*time.Second, 3*time.Second))
		require.False(t, holds(said, 2*time.Second, 2*time.Second+firstPatience))
		require.False(t, holds(said, calmAfter, calmAfter))
	}
	require.False(t, holds(api.IsSick, 2*time.Second, 3*time.Second))
	require.False(t, holds(api.IsFrozen, 2*time.Second, 3*time.Second))
}
