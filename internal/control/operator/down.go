package operator

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/node/threads"
	"requorum/internal/wire/api"
	"requorum/internal/wire/beats"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
	"requorum/internal/wire/word"
)

// listener hears the machines' beats, agrees with the other operators on which racks and zones are down, and spreads that word.
type listener struct {
	o *Operator
	// silent is what this operator finds, fell is when a place last did, and lostAt is when a single machine did.
	silent atomic.Pointer[[]string]
	fell   atomic.Pointer[time.Time]
	lostAt atomic.Pointer[time.Time]
	// doubted has the places that last came into doubt.
	doubted atomic.Pointer[doubt]
	// wantsBeat is when the judge is next worth asking, as the time since the hints began.
	wantsBeat atomic.Int64
	// These wake the loops that would otherwise learn of a finding or a verdict at their next turn.
	found, sweep, recount chan struct{}
	teller                *word.Teller
}

type doubt struct {
	places detect.Down
	since  time.Time
}

func newListener(o *Operator) *listener {
	l := &listener{o: o, found: make(chan struct{}, 1), sweep: make(chan struct{}, 1), recount: make(chan struct{}, 1)}
	l.teller = &word.Teller{Credentials: o.Credentials, Agents: o.Agents, Now: func() word.Moment {
		return word.Moment{Run: o.hints.began.UnixNano(), Stamp: o.hints.stamp()}
	}}
	l.silent.Store(new([]string))
	l.fell.Store(new(time.Time))
	l.doubted.Store(new(doubt))
	l.lostAt.Store(new(time.Time))
	return l
}

func (l *listener) run(ctx context.Context) {
	h, links := l.o.hints, rpc.NewLinkClient(l.o.Credentials, pki.Agent)
	go keepEach(ctx, h.judge.Beaters, func(ctx context.Context, b detect.Beater) {
		h.keepLink(ctx, b.Machine, func(agent string) error {
			return beats.Run(ctx, links, agent, b, func(at time.Time) { l.hear(b.Machine, at) })
		})
	})
	go l.keepRehearsing(ctx)
	var others []chan struct{}
	for id, addr := range l.o.Peers {
		if id != l.o.id {
			others = append(others, make(chan struct{}, 1))
			go l.shareFindings(ctx, addr, others[len(others)-1])
		}
	}
	l.onBeats(ctx, func() {
		now, suspectAfter := time.Now(), l.o.store.CachedSettings().Policy().SuspectsAfter()
		silent := h.judge.Listen(now, suspectAfter)
		if was := l.silent.Swap(&silent); !slices.Equal(*was, silent) {
			for _, other := range others {
				notify(other)
			}
		}
		if h.judge.Hushed() {
			l.o.peers.pace.rouse()
		}
		if falling := h.judge.Falling(); falling != nil {
			threads.Hurry()
			l.doubted.Store(&doubt{falling, now})
			notify(l.recount)
			go l.spread(ctx, tidings{news: falling, down: falling, early: true, others: l.o.peers.prompt()})
		}
		l.agree(ctx, now)
		l.agreeOnMachines(ctx, now)
		if all := h.judge.Unjudged(now, suspectAfter); len(all) > 0 {
			slog.Warn("a silent place is judged slowly, since the others' beats are late too", "place", all[0].Place.Path(), "counted", all[0].Counted, "deaf", all[0].Deaf, "places", len(all))
		}
	})
}

func (l *listener) hear(id fleet.MachineID, at time.Time) {
	l.o.hints.judge.Beat(id, at)
	if due := l.wantsBeat.Load(); int64(at.Sub(l.o.hints.began)) >= due && l.wantsBeat.CompareAndSwap(due, math.MaxInt64) {
		notify(l.found)
	}
}

// onBeats calls f about every ListenEvery. Beats wake the process that often, so its own timer is only for their gaps.
func (l *listener) onBeats(ctx context.Context, f func()) {
	const soonest, latest = detect.ListenEvery * 2 / 3, detect.ListenEvery * 4 / 3
	for gap := time.NewTimer(latest); ctx.Err() == nil; gap.Reset(latest) {
		l.wantsBeat.Store(int64(time.Since(l.o.hints.began) + soonest))
		f()
		select {
		case <-gap.C:
		case <-l.found:
		case <-ctx.Done():
		}
	}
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
	fallen := judge.Agree(now, l.electorate())
	if len(fallen) == 0 {
		if since := now.Sub(*l.fell.Load()); len(judge.Down()) < len(was) && since < detect.Timeout-detect.Beat {
			slog.Warn("a place that was taken for down is heard again", "after", since, "of", was.Paths())
		}
		return
	}
	l.fell.Store(&now)
	l.o.heralds.giveVerdict(ctx, judge.Down())
	l.o.crew.turns.noteHurry()
	notify(l.recount)
	notify(l.sweep)
	go l.spread(ctx, tidings{news: fallen, down: judge.Down(), others: judge.Witnesses(fallen, now)})
	go l.tellOfLoss(ctx, nil, fallen)
	slog.Warn("a place is down", "places", fallen.Paths())
}

// electorate is how many operators a verdict takes a majority of. One that has taken the ledger over is its only voter,
// and has shown by that that it reaches most of the site. So it need not wait for the word of those that it has replaced.
func (l *listener) electorate() int { return cmp.Or(l.o.store.Voters(), len(l.o.Peers)) }

// operatorMissed reports whether another operator does not answer, while a place has missed a beat or worse.
func (l *listener) operatorMissed(id fleet.OperatorID) bool {
	return id != l.o.id && l.o.peers.unheard(id) >= 2*heartbeatEvery && l.o.hints.judge.Hushed()
}

func (h *hints) siteOf(id fleet.MachineID) fleet.Site { return h.machine(id).Site() }

// operatorDown reports whether another operator fell with a place that is down, or with machines that are lost.
func (l *listener) operatorDown(id fleet.OperatorID) bool {
	judge := l.o.hints.judge
	return l.operatorLost(id) || len(judge.Down()) > 0 && id != l.o.id && judge.Down().Took(detect.Absence{
		Zone: fleet.Zone(l.o.zones()[id]), Unheard: l.o.peers.unheard(id), SinceVerdict: time.Since(*l.fell.Load()), Agrees: slices.Contains(judge.Agreeing(), id),
	})
}

// operatorInDoubt reports whether another operator is down, or is about to be.
func (l *listener) operatorInDoubt(id fleet.OperatorID) bool {
	d := l.doubted.Load()
	absence := detect.Absence{Zone: fleet.Zone(l.o.Zones[id]), Unheard: l.o.peers.unheard(id), SinceVerdict: time.Since(d.since)}
	return id != l.o.id && d.places.MayTake(absence) || l.operatorDown(id)
}

// holderDown is operatorDown for anything that holds the ledger's floor.
func (l *listener) holderDown(h place.Holder) bool {
	if h.Operator != "" {
		return l.operatorDown(h.Operator)
	}
	return h.Machine != "" && l.machineDown(h.Machine)
}

// machineDown reports whether a verdict names a machine, or its rack.
func (l *listener) machineDown(id fleet.MachineID) bool {
	_, lost := l.o.hints.judge.Lost()[id]
	return lost || l.o.hints.judge.Down()[l.o.hints.siteOf(id).RackPlace()]
}

func (p *peers) unheard(id fleet.OperatorID) time.Duration {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.answered[id].unheard()
}

// dropFallen takes their shares from the operators that fell with a place. It takes the ledger's lead while they are only
// in doubt, so that the election is over when the verdict has to be written.
func (p *peers) dropFallen(ctx context.Context) {
	for id := range p.o.Peers {
		if p.o.listener.operatorInDoubt(id) {
			go p.o.store.ReplaceLeader(ctx, p.o.listener.operatorInDoubt)
		}
		if p.o.listener.operatorDown(id) {
			p.mu.Lock()
			delete(p.pulses, id)
			p.mu.Unlock()
		}
	}
}
