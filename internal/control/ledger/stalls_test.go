package ledger

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/lab/known"
	"requorum/internal/wire/kernel"
	"requorum/internal/wire/longlock"
	"requorum/internal/wire/tcp"
)

// stalling passes nothing on while its lock is held. Nothing is lost or refused, as with a process that gets no CPU.
type stalling struct {
	net.Conn
	stall *longlock.Mutex
}

func (c stalling) Write(p []byte) (int, error) {
	c.stall.Lock()
	c.stall.Unlock() //nolint:staticcheck // it only waits
	return c.Conn.Write(p)
}

// startStalling starts a replica whose peers reach it through stalling connections.
func (b *bed) startStalling(replica int, stall *longlock.Mutex) {
	c := &b.configs[replica]
	c.Bind = newHost()
	b.start(replica)
	r := b.stores[replica].replica
	address := r.peers[r.self]
	_, port, _ := net.SplitHostPort(address)
	l, err := kernel.Listen(address)
	require.NoError(b.t, err)
	own := net.JoinHostPort(c.Bind, port)
	go tcp.Serve(b.t.Context(), l, func(in net.Conn) {
		if out, err := kernel.Dial(b.t.Context(), own); err != nil {
			_ = in.Close()
		} else {
			tcp.Join(b.t.Context(), stalling{in, stall}, stalling{out, stall})
		}
	})
}

// In each round one operator runs and the others stall. The holders keep the time: to them no stall lasts over 3 s.
func TestOperatorsThatKeepStallingStopTakingTheLedgerOver(t *testing.T) {
	bubble.Parallel(t, testOperatorsThatKeepStallingStopTakingTheLedgerOver)
}

func testOperatorsThatKeepStallingStopTakingTheLedgerOver(t *testing.T) {
	s := newSite(t, 3, 3)
	s.stop(s.all()...)
	var stall longlock.Mutex
	for _, i := range s.all() {
		s.startStalling(i, &stall)
	}
	newest := func() fleet.Generation {
		return max(s.member(0).Generation(), s.member(1).Generation(), s.member(2).Generation())
	}
	// isTakenOver also counts a takeover before the stall, which a host that is really starved can cause.
	isTakenOver := func(runs fleet.OperatorID) bool {
		before := newest()
		s.whole()
		s.settles(4)
		s.mostQuiet.Store(new(func(caller fleet.OperatorID) time.Duration {
			return map[fleet.OperatorID]time.Duration{runs: quietAfterRival}[caller]
		}))
		defer s.mostQuiet.Store(nil)
		stall.Lock()
		defer stall.Unlock()
		for deadline := time.Now().Add(patience); newest() == before && time.Now().Before(deadline); {
			time.Sleep(stepEvery)
		}
		return newest() > before
	}
	var result error
	// A wait that doubled each time would outlast the fourth stall.
	if isTakenOver("op0") && isTakenOver("op1") && isTakenOver("op2") && isTakenOver("op0") {
		result = errors.New("the ledger was taken over in each of four stalls")
	}
	known.Bug{Name: "starved-operators-take-over-by-turns", Symptom: "taken over in each"}.Always(t, result)
}
