package operator

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/fleet"
	"requorum/internal/ledger"
	"requorum/internal/plan"
)

const (
	// How long a worker waits for news before it looks again: at a cluster that is down, at one that
	// is blocked or takes writes, and at one that only waits its turn.
	urgentEvery, routineEvery, queuedEvery = 500 * time.Millisecond, time.Second, 10 * time.Second
	// catchUpEvery is the pace while a learner catches up, which no report announces.
	catchUpEvery = 100 * time.Millisecond
	// lingerFor spans a rewrite or a boot of a small member.
	lingerFor = 400 * time.Millisecond
	// routineDelay holds back the first look at a cluster that still seems to take writes, since the
	// same fault has probably taken others down.
	routineDelay = time.Second
	// maxLook is how far a look can outlast its time-outs and still be acted on. The operator itself
	// may have been paused in the middle of it.
	maxLook       = 4 * time.Second
	ledgerTimeout = 3 * time.Second
	// retryPause follows a pass that failed.
	retryPause = 50 * time.Millisecond
)

// worker reconciles one cluster.
type worker struct {
	o              *Operator
	name           fleet.ClusterName
	log            *slog.Logger
	signal, nudged chan struct{}
	// since is when the trouble began.
	since time.Time
	// floorsRead is the generation in which the ledger's and peers' floors were last read.
	floorsRead fleet.Generation
	// unproved is set if the last look waited for proof of a quorum, and got none.
	unproved bool
	// counted is where the worker is counted, among the down or the degraded; nil for neither.
	counted *atomic.Int64
	// leaveLine is set while it waits for a routine turn.
	leaveLine atomic.Pointer[context.CancelFunc]
	// shut is set from when a call that opens the cluster's gates fails, until the next look.
	shut atomic.Bool
	// looked is set once a look has ended. yield is the turn's, during one.
	looked bool
	yield  func()
	mutes  *mutes

	mu         sync.Mutex // guards the rest
	memory     plan.Memory
	conclusion string
	jobs       map[lane]*job
	results    map[fleet.VolumeID]result
	comparison *plan.Comparison
	backups    listed
}

func newWorker(o *Operator, name fleet.ClusterName) *worker {
	return &worker{
		o: o, name: name, log: slog.With("cluster", name), signal: make(chan struct{}, 1), nudged: make(chan struct{}, 1), since: time.Now(), yield: func() {},
		jobs: map[lane]*job{}, results: map[fleet.VolumeID]result{}, mutes: newMutes(),
	}
}

func (w *worker) run(ctx context.Context) {
	defer w.want(ctx, fleet.Cluster{}, nil)
	defer w.count(nil)
	var record ledger.Record
	for ctx.Err() == nil {
		cached, exists := w.o.store.Cached(w.name)
		if cached.Version > record.Version {
			record = cached
		}
		if !exists || !w.o.crew.mayWork(record.Cluster) {
			return
		}
		pause := routineDelay - time.Since(w.since)
		urgent := w.urgent(record.Cluster)
		if w.count(w.o.crew.turns.counter(record.Cluster, urgent)); urgent || pause <= 0 {
			var err error
			if record, pause, err = w.pass(ctx, record, urgent); err != nil {
				w.log.Debug("the pass failed", "error", err)
				pause = retryPause
			}
		}
		if pause > 0 && w.idle() && !w.o.crew.needsLook(record.Cluster) {
			return
		}
		w.rest(ctx, record, pause)
		w.linger(ctx)
	}
}

// rest waits for news, a record that is not the worker's own, or the end of its share.
func (w *worker) rest(ctx context.Context, record ledger.Record, pause time.Duration) {
	for over := time.After(pause); ; {
		select {
		case <-w.nudged:
			if r, exists := w.o.store.Cached(w.name); exists && r.Version <= record.Version && w.o.crew.mayWork(r.Cluster) {
				continue
			}
		case <-w.signal:
		case <-over:
		case <-ctx.Done():
		}
		return
	}
}

// linger lets one look serve all the commands that are under way, while many clusters are down.
func (w *worker) linger(ctx context.Context) {
	for over := time.After(lingerFor); w.o.crew.turns.stormy() && w.commanding(); {
		select {
		case <-w.signal:
		case <-over:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (w *worker) count(in *atomic.Int64) {
	if w.counted != nil {
		w.counted.Add(-1)
	}
	if w.counted = in; in != nil {
		in.Add(1)
	}
}

func (w *worker) urgent(c fleet.Cluster) bool {
	return w.shut.Load() || w.o.crew.urgent(c)
}

func (w *worker) thorough(c fleet.Cluster) bool { return w.urgent(c) || w.o.hints.survey(c).down() }

// awaitTurn returns false if the cluster went down while it waited among those that take writes. In a
// storm that line is minutes long.
func (w *worker) awaitTurn(ctx context.Context, c fleet.Cluster, urgent bool) (turn, bool) {
	if urgent && c.Opened != 0 {
		return w.o.crew.turns.take(c, w.since, !w.looked), true
	}
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	w.leaveLine.Store(&leave)
	defer w.leaveLine.Store(nil)
	w.hurry(c) // the news may have come just now
	return w.o.crew.turns.takeRoutine(ctx)
}

// hurry takes the worker out of that line, if it is there and the cluster is down.
func (w *worker) hurry(c fleet.Cluster) {
	if leave := w.leaveLine.Load(); leave != nil && c.Opened != 0 && w.urgent(c) {
		(*leave)()
	}
}

// pass looks, decides and acts once. It returns the newest record and how long to wait for news.
func (w *worker) pass(ctx context.Context, record ledger.Record, urgent bool) (ledger.Record, time.Duration, error) {
	turn, ok := w.awaitTurn(ctx, record.Cluster, urgent)
	if !ok {
		return record, 0, nil
	}
	defer turn.end()
	w.yield = turn.yield
	select {
	case <-w.signal: // this pass covers it
	default:
	}
	w.reap()
	began := time.Now()
	w.shut.Store(false)
	thorough := urgent || w.thorough(record.Cluster)
	seen, current, err := w.observe(ctx, record, thorough)
	if err != nil {
		return record, 0, err
	}
	if current.Version != record.Version || time.Since(began) > maxLook+w.o.patience() || !w.o.crew.mayWork(current.Cluster) {
		return current, 0, nil
	}
	w.looked = true
	decision := w.decide(ctx, seen, thorough)
	pause := w.pace(decision, seen, urgent)
	if decision.Forget {
		if _, unfinished := w.o.backingUp.Load(record.UID); unfinished {
			return record, pause, nil // it would be left beside the one that is kept
		}
		w.o.thinBackups(ctx, record.Cluster)
		ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
		defer cancel()
		return record, pause, w.o.store.Delete(ctx, record)
	}
	if decision.Record != nil {
		current, err = within(ctx, ledgerTimeout, func(ctx context.Context) (ledger.Record, error) {
			return w.o.store.Put(ctx, ledger.Record{Cluster: *decision.Record, Version: record.Version}, decision.Certificate)
		})
		if err != nil {
			return record, 0, err
		}
		w.recorded(record.Cluster, current.Cluster)
		if decision.Certificate != nil {
			w.floorsRead = current.Generation // it has none yet
		}
	}
	// A new record may allow more. But a command's end brings a look anyway.
	if commanded := w.want(ctx, current.Cluster, decision.Steps); decision.Record != nil && !commanded {
		pause = 0
	}
	return current, pause, nil
}

func (w *worker) decide(ctx context.Context, seen plan.Observation, thorough bool) plan.Decision {
	decision := plan.Next(seen, w.recall())
	if thorough && decision.Verdict == plan.Blocked && seen.Cluster.Blocked == nil {
		seen.Backup = w.newestBackup(ctx, seen.Cluster)
		decision = plan.Next(seen, w.recall())
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if decision.Conclusion != w.conclusion {
		w.log.Info(decision.Conclusion, "generation", seen.Cluster.Generation, "verdict", decision.Verdict)
	}
	w.memory, w.conclusion = decision.Memory, decision.Conclusion
	return decision
}

// recorded drops what is known of volumes that have left the record. It logs why a member is
// replaced, which the record forgets once that is done.
func (w *worker) recorded(before, after fleet.Cluster) {
	for _, m := range after.Members {
		if was := before.Member(m.Volume); m.Evict != nil && was != nil && (was.Evict == nil || *was.Evict != *m.Evict) {
			w.log.Warn("a member is to be replaced", "volume", m.Volume, "why", m.Evict.Why)
		}
	}
	for _, r := range before.Retired {
		if !after.HasRetired(r.Volume) {
			w.o.inventory.forget(r.Volume)
		}
	}
	if after.Opened != before.Opened {
		w.o.hints.pruneFloors(after)
	}
}

func (w *worker) pace(d plan.Decision, seen plan.Observation, urgent bool) time.Duration {
	pause, c := routineEvery, seen.Cluster
	switch {
	case d.Verdict == plan.Blocked:
		return pause
	case d.Verdict == plan.None && !d.Due.IsZero():
		return min(pause, time.Until(d.Due)) // such as a bad leader's grace
	case c.HasLearner() && c.Proposal == nil:
		return catchUpEvery
	case urgent && c.Opened != 0:
		pause = urgentEvery
	case w.onlyQueued():
		pause = queuedEvery
	}
	// The end of a scheduler call brings a look, and so does a report. Only a grace ends unannounced.
	if poll := w.o.crew.turns.poll(urgent); w.awaitsScheduler(d, seen) && poll > pause {
		// An operator that is behind starts a second move only beside one that is slow.
		if !d.Due.IsZero() && (anyMoving(seen) || !w.o.crew.turns.behind()) {
			poll = min(poll, max(time.Until(d.Due), pause))
		}
		return poll
	}
	return pause
}

func anyMoving(seen plan.Observation) bool {
	for _, s := range seen.Volumes {
		if s.Moving != nil {
			return true
		}
	}
	return false
}

// awaitsScheduler reports whether nothing but the scheduler's calls can take the cluster further.
func (w *worker) awaitsScheduler(d plan.Decision, seen plan.Observation) bool {
	moving, proved := len(d.Steps) > 0 || anyMoving(seen), false
	for _, s := range seen.Volumes {
		proved = proved || s.Member != nil && s.Member.Proved
	}
	onlyMoves := !slices.ContainsFunc(d.Steps, func(s plan.Step) bool { return s.Schedule == "" })
	return moving && onlyMoves && (proved || seen.Cluster.Phase == fleet.Open && w.fewInReach(seen))
}
