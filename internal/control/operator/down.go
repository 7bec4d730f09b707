package operator

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"requorum/internal/control/ledger"
	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/place"
	"requorum/internal/node/threads"
	"requorum/internal/wire/api"
	"requorum/internal/wire/beats"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// listener hears the machines' beats, agrees with the other operators on which racks and zones are down, and spreads that word.
type listener struct {
	o *Operator
	// silent is what this operator finds, and fell is when a place last did.
	silent atomic.Pointer[[]string]
	fell   atomic.Pointer[time.Time]
	// These wake the loops that would otherwise learn of a finding or a verdict at their next turn.
	found, sweep, recount chan struct{}
}

func newListener(o *Operator) *listener {
	l := &listener{o: o, found: make(chan struct{}, 1), sweep: make(chan struct{}, 1), recount: make(chan struct{}, 1)}
	l.silent.Store(new([]string))
	l.fell.Store(new(time.Time))
	return l
}

func (l *listener) run(ctx context.Context) {
	h, links := l.o.hints, rpc.NewLinkClient(l.o.Credentials, pki.Agent)
	go keepEach(ctx, h.judge.Beaters, func(ctx context.Context, b detect.Beater) {
		h.keepLink(ctx, b.Machine, func(agent string) error {
			return beats.Run(ctx, links, agent, b, func(at time.Time) { h.judge.Beat(b.Machine, at) })
		})
	})
	var others []chan struct{}
	for id, addr := range l.o.Peers {
		if id != l.o.id {
			others = append(others, make(chan struct{}, 1))
			go l.shareFindings(ctx, addr, others[len(others)-1])
		}
	}
	everyOr(ctx, detect.ListenEvery, l.found, func() {
		now, suspectAfter := time.Now(), l.o.store.CachedSettings().Policy().SuspectsAfter()
		silent := h.judge.Listen(now, suspectAfter)
		if was := l.silent.Swap(&silent); !slices.Equal(*was, silent) {
			for _, other := range others {
				notify(other)
			}
		}
		if falling := h.judge.Falling(); falling != nil {
			threads.Hurry()
			go l.spread(ctx, falling, falling, true)
		}
		l.agree(ctx, now)
		if all := h.judge.Unjudged(now, suspectAfter); len(all) > 0 {
			slog.Warn("a silent place is judged slowly, since the others' beats are late too", "place", all[0].Place.Path(), "counted", all[0].Counted, "deaf", all[0].Deaf, "places", len(all))
		}
	})
}

// shareFindings tells another operator of each change, in order, and repeats any but an empty finding.
func (l *listener) shareFindings(ctx context.Context, addr string, changed <-chan struct{}) {
	var said []string
	everyOr(ctx, detect.RepeatEvery, changed, func() {
		if silent := *l.silent.Load(); len(said)+len(silent) > 0 {
			said = silent
			_, _ = ask(ctx, detect.Beat, api.TellSilent, l.o.peers.client, addr, silent) // one that is not repeated runs out
		}
	})
}

func (l *listener) takeFinding(ctx context.Context, silent []string) (rpc.None, error) {
	l.o.hints.judge.TakeFinding(fleet.OperatorID(rpc.Caller(ctx).Name), silent, time.Now())
	notify(l.found)
	return rpc.None{}, nil
}

func (l *listener) agree(ctx context.Context, now time.Time) {
	judge := l.o.hints.judge
	was := judge.Down()
	fallen := judge.Agree(now, len(l.o.Peers))
	if len(fallen) == 0 {
		if since := now.Sub(*l.fell.Load()); len(judge.Down()) < len(was) && since < detect.Timeout-detect.Beat {
			slog.Warn("a place that was taken for down is heard again", "after", since, "of", was.Paths())
		}
		return
	}
	l.fell.Store(&now)
	l.o.crew.turns.noteHurry()
	notify(l.recount)
	notify(l.sweep)
	go l.spread(ctx, fallen, judge.Down(), false)
	slog.Warn("a place is down", "places", fallen.Paths())
}

// spread tells the clusters that the news concerns of all that is down. A zone may fall rack by rack, and the others know enough.
func (l *listener) spread(ctx context.Context, news, down detect.Down, early bool) {
	parts := inParts(slices.Collect(l.o.store.Each), func(records []*ledger.Record) downWords {
		part := downWords{}
		for _, r := range records {
			if !news.Of(&r.Cluster, l.o.hints.siteOf).Equal(message.Down{}) {
				word := down.Of(&r.Cluster, l.o.hints.siteOf)
				word.Early = early
				l.address(part, &r.Cluster, word)
			}
		}
		return part
	})
	words := downWords{}
	for _, part := range parts {
		words.add(part)
	}
	l.send(ctx, words)
}

// tellOfExit tells a cluster's members that their leader's process has ended.
func (l *listener) tellOfExit(ctx context.Context, name fleet.ClusterName) {
	if r, found := l.o.store.Peek(name); found {
		words := downWords{}
		l.address(words, &r.Cluster, l.o.hints.judge.Down().Of(&r.Cluster, l.o.hints.siteOf))
		l.send(ctx, words)
	}
}

// downWords has what each machine is to pass on. It hears only of those that its own members work with, so the cost of a
// verdict grows no faster than the fleet.
type downWords map[fleet.MachineID]map[fleet.VolumeID]message.Down

func (words downWords) add(more downWords) {
	for id, word := range more {
		if words[id] == nil {
			words[id] = word
		} else {
			maps.Copy(words[id], word)
		}
	}
}

func (l *listener) address(words downWords, c *fleet.Cluster, word message.Down) {
	for _, m := range c.Members {
		if !slices.Contains(word.Members, m.ID) && l.o.hints.exited(m) {
			word.Exited = append(word.Exited, m.ID)
		}
	}
	for _, m := range c.Members {
		if m.Machine == "" || slices.Contains(word.Members, m.ID) {
			continue
		}
		if words[m.Machine] == nil {
			words[m.Machine] = map[fleet.VolumeID]message.Down{}
		}
		words[m.Machine][m.Volume] = word
	}
}

func (l *listener) send(ctx context.Context, words downWords) {
	for id, word := range words {
		go ask(ctx, detect.Timeout, api.TellDown, l.o.Agents, l.o.hints.machine(id).Agent, word) //nolint:errcheck // its members then wait for their own time-outs
	}
}

func (h *hints) siteOf(id fleet.MachineID) fleet.Site { return h.machine(id).Site() }

// exited reports whether a member's agent has said so.
func (h *hints) exited(member fleet.Member) bool {
	m := h.find(member.Machine)
	if m == nil {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	v := m.volumes[member.Volume]
	return v != nil && v.Exited
}

// operatorDown reports whether another operator fell with a place that is down.
func (l *listener) operatorDown(id fleet.OperatorID) bool {
	down := l.o.hints.judge.Down()
	return len(down) > 0 && id != l.o.id && detect.OperatorDown(l.o.peers.unheard(id), time.Since(*l.fell.Load()), down[fleet.Zone(l.o.Zones[id]).Place()])
}

// holderDown is the same for anything that holds the ledger's floor.
func (l *listener) holderDown(h place.Holder) bool {
	if h.Operator != "" {
		return l.operatorDown(h.Operator)
	}
	return h.Machine != "" && l.o.hints.judge.Down()[l.o.hints.siteOf(h.Machine).RackPlace()]
}

func (p *peers) unheard(id fleet.OperatorID) time.Duration {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return time.Since(p.answered[id])
}

// dropFallen takes their shares from the operators that fell with a place, and the ledger's lead too.
func (p *peers) dropFallen(ctx context.Context) {
	for id := range p.o.Peers {
		if p.o.listener.operatorDown(id) {
			go p.o.store.ReplaceDownLeader(ctx)
			p.mu.Lock()
			delete(p.pulses, id)
			p.mu.Unlock()
		}
	}
}
