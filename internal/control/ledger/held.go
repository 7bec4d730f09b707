package ledger

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/etcdserver"
)

// Raft's commit is not the last word. A write is shown to nobody until it is settled, so that no takeover can lose
// it, and a read waits for the holders' word that there has been none (rule 19). A decision also waits until two
// places hold it, since a copy of the ledger without it would otherwise pass for current (rule 17).

// turn orders calls to the holders among reads. A reply speaks for the reads whose turn was drawn before its call began.
type turn uint64

// progress is what the holders' replies have shown, or else what callers wait for.
type progress struct {
	held, settled int64
	// stands is the last turn at which there had been no takeover, as judged by the view of revision viewed.
	stands turn
	viewed int64
	// polled is the last turn at which every operator said how far it had shown decisions. shown is the furthest.
	polled turn
	shown  int64
	// away is set while too few places answer for a decision.
	away bool
}

func (p progress) lacks(wanted progress) bool {
	return wanted.held > p.held || wanted.settled > p.settled || wanted.stands > p.stands || wanted.polled > p.polled
}

// held is one run of etcd's progress. A takeover uses revisions again that were never settled, so each run begins with none.
type held struct {
	mu           sync.Mutex
	server       *etcdserver.EtcdServer
	have, wanted progress
	// began is a revision from after every decision that earlier runs have shown.
	began int64
	turns atomic.Uint64
	// advanced is closed and replaced when have changes.
	advanced chan struct{}
	// hurry asks for the holders to be called now.
	hurry chan struct{}
	// thin is set while no place can be spared.
	thin atomic.Bool
}

var errRestarted = errors.New("its replica has stopped")

func newHeld() *held {
	return &held{began: math.MaxInt64, advanced: make(chan struct{}), hurry: make(chan struct{}, 1)}
}

// begin gives the waiting to a run of etcd, and end takes it away.
func (h *held) begin(server *etcdserver.EtcdServer, revision int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	close(h.advanced)
	h.server, h.began, h.have, h.wanted, h.advanced = server, revision, progress{}, progress{}, make(chan struct{})
}

func (h *held) end() { h.begin(nil, math.MaxInt64) }

func (h *held) draw() turn { return turn(h.turns.Add(1)) }

func (h *held) progress() (have, wanted progress) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.have, h.wanted
}

// isAwaited reports whether anyone waits for the holders.
func (h *held) isAwaited() bool {
	have, wanted := h.progress()
	return have.lacks(wanted)
}

func (h *held) reached() int64 {
	have, _ := h.progress()
	return have.held
}

// shown is a revision after which this operator has shown no decision.
func (h *held) shown() int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return max(h.began, h.have.held)
}

func (h *held) ask() {
	select {
	case h.hurry <- struct{}{}:
	default:
	}
}

func (h *held) advance(p progress) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if p != h.have {
		close(h.advanced)
		h.have, h.advanced = p, make(chan struct{})
	}
}

// want has the holders called until they have shown this much. It does nothing if server is set, and no longer runs.
func (h *held) want(server *etcdserver.EtcdServer, p progress) (have progress, advanced <-chan struct{}, _ error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if server != nil && server != h.server {
		return progress{}, nil, errRestarted
	}
	was := h.wanted
	h.wanted = progress{held: max(was.held, p.held), settled: max(was.settled, p.settled), stands: max(was.stands, p.stands), polled: max(was.polled, p.polled)}
	if h.wanted != was {
		h.ask()
	}
	return h.have, h.advanced, nil
}

func (h *held) wait(ctx context.Context, server *etcdserver.EtcdServer, wanted progress, enough func(progress) bool) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		have, advanced, err := h.want(server, wanted)
		if err != nil || enough(have) {
			return err
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return fmt.Errorf("a change takes effect once two places have noted it, and they have yet to (see `requorum ledger status`): %w", ctx.Err())
		}
	}
}

// await returns once two places hold a revision.
func (h *held) await(ctx context.Context, revision int64) error {
	return h.wait(ctx, nil, progress{held: revision}, func(p progress) bool { return p.held >= revision })
}

// awaitAnswer returns once a revision may be shown to a caller who drew the turn before it asked.
func (h *held) awaitAnswer(ctx context.Context, server *etcdserver.EtcdServer, revision int64, t turn) error {
	return h.wait(ctx, server, progress{settled: revision, stands: t}, func(p progress) bool {
		return p.settled >= revision && p.viewed >= revision && p.stands >= t
	})
}

// awaitPlaces tries the places first, if they may be too few for a decision. One that is on record and can't take
// effect keeps its cluster's record from any other change.
func (s *Store) awaitPlaces(ctx context.Context, r Record) error {
	if was, _ := s.Peek(r.Spec.Name); !r.NeedsHeldFloor(was.Cluster) {
		return nil
	}
	return s.awaitEnoughPlaces(ctx)
}

func (s *Store) awaitEnoughPlaces(ctx context.Context) error {
	if !s.held.thin.Load() {
		return nil
	}
	revision := s.cache.version()
	err := s.held.wait(ctx, nil, progress{held: revision}, func(p progress) bool { return p.held >= revision && !p.away })
	if wait := s.Waits(); err != nil && wait != nil {
		return fmt.Errorf("the ledger %s", wait)
	}
	return err
}

// isUnshown reports whether a record has a decision which the cache has yet to show.
func (s *Store) isUnshown(r Record) bool {
	was, _ := s.Peek(r.Spec.Name)
	return was.Version < r.Version && r.NeedsHeldFloor(was.Cluster)
}
