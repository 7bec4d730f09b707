package ledger

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/lab/slow"
)

func TestACopyFromJustAfterATakeoverStopsOnlyItself(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, first := range map[string]func(*site){
		"the others refute it": func(s *site) {
			s.start(1, 2)
			s.has(1)
			s.start(0)
		},
		"the places refute it": func(s *site) {
			require.NoError(s.t, os.Remove(s.configs[0].Dir+".held")) // or a takeover could bring it up to date
			s.start(0)
			s.says(0, "old copy")
			s.start(1, 2)
		},
	} {
		t.Run(name, bubble.Subtest(func(t *testing.T) {
			s := newSite(t, 3, 3)
			var restore func()
			var a Record
			// On a busy host another takeover may follow, and a copy from before that would only wait.
			for copied, last := fleet.Generation(0), fleet.Generation(1); copied != last; {
				s.stop(0, 1, 2)
				s.start(0)
				s.has(0)
				copied = s.member(0).Generation()
				s.stop(0)
				restore = s.copyOf(0)
				s.start(0, 1, 2)
				s.whole()
				a = s.put(1, fmt.Sprint("a", copied))
				s.heard(0, 1, 2)
				ran := slices.Clone(s.stores)
				s.stop(0, 1, 2)
				for _, store := range ran {
					last = max(last, store.replica.newestGeneration())
				}
			}
			restore()
			first(s)
			s.whole()
			s.has(0, a)
		}))
	}
}

// op2 runs with op0 unchecked, and op0 has heard from its successor.
func TestAReplicaThatHearsOfItsSuccessorStopsOnlyItself(t *testing.T) {
	bubble.Parallel(t, testAReplicaThatHearsOfItsSuccessorStopsOnlyItself)
}

func testAReplicaThatHearsOfItsSuccessorStopsOnlyItself(t *testing.T) {
	b := running(t, 3)
	b.stop(0, 2)
	b.start(2)
	b.ready(2)
	m, err := directory(b.configs[0].Dir).read()
	require.NoError(t, err)
	m = m.clone()
	m.Heard["op2"] = floor{Member: b.member(2) + 1}
	require.NoError(t, directory(b.configs[0].Dir).write(m))
	b.start(0)
	require.Eventually(t, func() bool { return b.member(2) >= m.Heard["op2"].Member }, patience, 10*time.Millisecond)
	b.whole()
	b.put(0, "a")
}

func TestALedgerThatWasRebuiltWithAnOperatorAwayIsTakenOver(t *testing.T) {
	bubble.Parallel(t, testALedgerThatWasRebuiltWithAnOperatorAwayIsTakenOver)
}

func testALedgerThatWasRebuiltWithAnOperatorAwayIsTakenOver(t *testing.T) {
	s := newSite(t, 3, 3)
	s.stop(0, 1, 2)
	s.wipe(0, 1, 2)
	for _, c := range s.configs {
		require.NoError(t, os.Remove(c.Dir+".held"))
	}
	s.start(0, 1)
	require.NoError(t, (&heldBed{bed: s.bed}).rebuild(RebuildRequest{Reason: "every disk is lost", ConfirmedStopped: true}))
	require.Eventually(t, func() bool { return s.stores[1].Voters() == 2 }, patience, 10*time.Millisecond)
	s.settles(4)
	a := s.put(0, "a")
	s.away[0].Store(true)
	s.stop(0)
	s.has(1, a)
	s.away[0].Store(false)
	s.start(0, 2)
	s.whole()
	s.settles(4)
}
