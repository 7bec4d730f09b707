package operator

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/control/ledger"
	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/mirror"
	"requorum/internal/core/plan"
	"requorum/internal/core/reconcile"
	"requorum/internal/wire/api"
)

// This file is all that an operator does between a place's death and the first writes of the clusters that have a will:
//
//  1. Each operator that finds the place down asks the ledger for a verdict. The first write puts every will in effect.
//  2. As its cache shows that, each operator sends the word to the heirs of its own clusters, with no look at any.
//  3. Once the heirs have answered, each cluster gets a reconciler, which begins with the answer and records it.
//
// Until then those clusters get no reconciler, whose looks and swaps would only compete with the heirs. Nothing rests on
// these short cuts: a reconciler can put a will in effect, and send its word, by itself.

// recordWithin is how long a cluster that has opened waits to be recorded, while other heirs are still at work.
const recordWithin = 150 * time.Millisecond

// heralds is safe for concurrent use.
type heralds struct {
	o *Operator
	// giving is the verdict that this operator is writing, if any.
	giving atomic.Pointer[fleet.PlaceVerdict]

	mu      sync.Mutex
	errands map[fleet.ClusterName]*errand
	// unanswered counts the words under way, and answered is closed when that comes to zero.
	unanswered int
	answered   chan struct{}
}

// errand is the word of one will. The fields after over may be read once that is set.
type errand struct {
	will fleet.WillID
	over atomic.Bool
	// reply is nil if the call failed.
	reply          *message.HeirReply
	sent, answered time.Time
}

func newHeralds(o *Operator) *heralds {
	return &heralds{o: o, errands: map[fleet.ClusterName]*errand{}}
}

// giveVerdict returns at once. The clusters that the verdict concerns are held from then on.
func (h *heralds) giveVerdict(ctx context.Context, down detect.Down) {
	verdict := &fleet.PlaceVerdict{At: time.Now(), Down: down.Outline()}
	h.giving.Store(verdict)
	go func() {
		written, err := within(ctx, ledgerTimeout, func(ctx context.Context) (bool, error) { return h.o.store.GiveVerdict(ctx, verdict.Down) })
		if err != nil {
			slog.Warn("the ledger took no verdict, so each will is put in effect by itself", "error", err)
		} else if written {
			slog.Info("a verdict has put wills in effect", "places", verdict.Down, "took", time.Since(verdict.At))
		}
		h.giving.CompareAndSwap(verdict, nil)
		for r := range h.o.store.Each {
			if verdict.Invokes(&r.Cluster) {
				h.o.crew.wake(r.Spec.Name)
			}
		}
	}()
}

// noteChange is called for each record that the cache shows anew.
func (h *heralds) noteChange(name fleet.ClusterName) {
	r, _ := h.o.store.Peek(name)
	if !r.Will.At(fleet.WillInEffect) {
		h.mu.Lock()
		delete(h.errands, name)
		h.mu.Unlock()
	} else if h.o.peers.owner(name) == h.o.id {
		h.errandFor(r)
	}
}

// holds reports whether an owned cluster should get no reconciler yet. It is woken when that ends.
func (h *heralds) holds(r *ledger.Record) bool {
	if verdict := h.giving.Load(); verdict != nil && verdict.Invokes(&r.Cluster) {
		return true
	}
	e := h.errandFor(r)
	return e != nil && !e.over.Load()
}

// outcome returns the errand that has ended for a record's will, or nil.
func (h *heralds) outcome(c *fleet.Cluster) *errand {
	h.mu.Lock()
	defer h.mu.Unlock()
	if e := h.errands[c.Spec.Name]; e != nil && c.Will.At(fleet.WillInEffect) && e.will == c.Will.ID && e.over.Load() && e.reply != nil {
		return e
	}
	return nil
}

// errandFor sends the word of a will in effect, unless it has. It returns nil if that is left to a reconciler.
func (h *heralds) errandFor(r *ledger.Record) *errand {
	if !r.Will.At(fleet.WillInEffect) || r.Hold != nil || len(h.o.hints.judge.Down())+len(h.o.hints.judge.Lost()) == 0 {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if e := h.errands[r.Spec.Name]; e != nil && e.will == r.Will.ID {
		return e
	}
	e := &errand{will: r.Will.ID, sent: time.Now()}
	h.errands[r.Spec.Name] = e
	if h.unanswered++; h.unanswered == 1 {
		h.answered = make(chan struct{})
	}
	h.o.crew.turns.shut.Add(1)
	go h.run(h.o.crew.ctx, r, e, h.answered)
	return e
}

func (h *heralds) run(ctx context.Context, r *ledger.Record, e *errand, allAnswered <-chan struct{}) {
	e.reply = h.tell(ctx, &r.Cluster)
	e.answered = time.Now()
	h.o.crew.turns.noteHurry()
	h.o.crew.turns.shut.Add(-1)
	h.mu.Lock()
	if h.unanswered--; h.unanswered == 0 {
		close(h.answered)
	}
	h.mu.Unlock()
	if e.opened() {
		select {
		case <-allAnswered:
		case <-time.After(recordWithin):
		}
	}
	e.over.Store(true)
	h.o.crew.wake(r.Spec.Name)
}

func (e *errand) opened() bool {
	return e != nil && e.reply != nil && e.reply.Stage == message.HeirOpened
}

// tell returns nil if the heir has not answered by the time that a reconciler would ask again. It does not ask if it has no
// floor of some voter, as after its own start. A reconciler first reads those from the ledger and the other operators (rule 7).
func (h *heralds) tell(ctx context.Context, c *fleet.Cluster) *message.HeirReply {
	word, inEffect := plan.WordOf(c, h.o.hints.floorsOf(c.UID), h.o.hints.machines())
	unheard := func(m fleet.Member) bool { _, has := word.Floors[c.Identity(m).FloorKey()]; return !has }
	if !inEffect || slices.ContainsFunc(c.Members, unheard) {
		return nil
	}
	standby := c.Will.Standbys[0]
	word.StandbysFrom = h.o.judgeStandby(c, standby.Site.Machine, mirror.Ref{ID: standby.ID, Of: c.Will.Heir}).From
	word.DownSince = detect.BeganByVerdict(*c, time.Now(), h.o.hints.sighting, h.o.listener.machineDown)
	reply, err := ask(ctx, reconcile.ResendAfter, api.TellHeir, h.o.Agents, word.Agents[c.Will.HeirsMachine()], word)
	if err != nil {
		slog.Info("an heir has yet to answer the word", "cluster", c.Spec.Name, "error", err)
		return nil
	}
	return &reply
}

// nameHeir lets the gateways send their clients to the heir of a new will, if it has several survivors. Nothing waits for it.
func (o *Operator) nameHeir(ctx context.Context, c *fleet.Cluster) {
	survivors := slices.DeleteFunc(slices.Clone(c.Members), func(m fleet.Member) bool { return c.Will.Voter(m.Volume).Tenure == "" })
	if len(survivors) < 2 {
		return
	}
	for _, m := range survivors {
		if _, err := ask(ctx, commandTimeout, api.NameHeir, o.Members, m.Address.Control, c.Will.Heir); err != nil {
			slog.Debug("a survivor was not told of its heir", "volume", m.Volume, "error", err)
		}
	}
}

// showWill lets the heir of a will that has just been made or amended connect to those whom it would call. Nothing waits for it.
func (o *Operator) showWill(ctx context.Context, c *fleet.Cluster) {
	word, _ := plan.WordOf(c, nil, o.hints.machines())
	if _, err := ask(ctx, commandTimeout, api.ShowWill, o.Agents, word.Agents[c.Will.HeirsMachine()], word); err != nil {
		slog.Debug("an heir was not shown its will", "cluster", c.Spec.Name, "error", err)
	}
}
