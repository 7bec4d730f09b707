package operator

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/control/ledger"
	"requorum/internal/core/admission"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
)

const (
	// How long a worker waits for news before it looks again: at a cluster that is down, at one that
	// is blocked or takes writes, and at one that only waits its turn.
	urgentEvery, routineEvery, queuedEvery = 500 * time.Millisecond, time.Second, 10 * time.Second
	// catchUpEvery is the pace while a learner catches up, which no report announces.
	catchUpEvery = 100 * time.Millisecond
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
	// news is signal's twin, for a look that is under way.
	news chan struct{}
	// since is when the trouble began.
	since time.Time
	// floorsRead is the generation in which the ledger's and peers' floors were last read.
	floorsRead fleet.Generation
	floorsAt   time.Time
	// passed is when its last pass ended.
	passed time.Time
	// unproved is set if the last look waited for proof of a quorum, and got none.
	unproved bool
	// counted is where the worker is counted, among the down or the degraded; nil for neither.
	counted *atomic.Int64
	// leaveLine is set while it waits for a routine turn.
	leaveLine atomic.Pointer[context.CancelFunc]
	// shut is set from when a call that opens the cluster's gates fails, until the next look.
	shut atomic.Bool
	// acted is the record that the last steps followed from.
	acted atomic.Pointer[ledger.Record]
	// reconciles is false for one that only takes a look for a person.
	reconciles bool
	// following is set while it waits for the replies to a hot recovery's commands. Reports then only echo those.
	following atomic.Bool
	// looks counts those that it has begun.
	looks atomic.Int64
	// looked is set once a look has ended. turn is the one under way.
	looked  bool
	turn    turn
	mutes   *mutes
	lookups *lookups

	mu         sync.Mutex // guards the rest
	memory     plan.Memory
	conclusion string
	// unopened is why the last decision's record was kept from the ledger, if the backup store did that.
	unopened   error
	jobs       map[lane]*job
	results    map[fleet.VolumeID]result
	comparison *plan.Comparison
	// mirrors has what keepers said in the generation mirrorsIn.
	mirrors   map[fleet.MirrorID]fleet.MirrorTestimony
	mirrorsIn fleet.Generation
	trail     trail
	stages    stages
}

func newWorker(o *Operator, name fleet.ClusterName) *worker {
	return &worker{
		o: o, name: name, log: slog.With("cluster", name), signal: make(chan struct{}, 1), nudged: make(chan struct{}, 1), news: make(chan struct{}, 1),
		since: time.Now(), passed: time.Now(), turn: turn{yield: func() {}, pause: func() {}},
		jobs: map[lane]*job{}, results: map[fleet.VolumeID]result{}, mutes: newMutes(), lookups: new(lookups),
	}
}

func (w *worker) run(ctx context.Context) {
	defer w.want(ctx, fleet.Cluster{}, nil)
	defer w.count(nil)
	w.reconciles = true
	var record ledger.Record
	for ctx.Err() == nil {
		cached, exists := w.o.store.Peek(w.name)
		if cached.Version > record.Version {
			record = ledger.Record{Cluster: cached.Clone(), Version: cached.Version}
		}
		if !exists || !w.o.crew.mayWork(record.Cluster) {
			return
		}
		pause := max(routineDelay-time.Since(w.since), w.o.crew.turns.holdRepairs(w.passed))
		urgent := w.urgent(record.Cluster)
		if w.count(w.o.crew.turns.counter(record.Cluster, urgent)); urgent || pause <= 0 {
			var err error
			if record, pause, err = w.pass(ctx, record, urgent); err != nil {
				w.log.Debug("the pass failed", "error", err)
				pause = retryPause
			}
			w.passed = time.Now()
		}
		if pause > 0 && w.idle() && !w.o.crew.needsLook(record.Cluster) {
			return
		}
		w.following.Store(onCourse(record.Cluster) && w.commanding())
		w.rest(ctx, record, pause)
		w.following.Store(false)
	}
}

// rest waits for news, a record that is not the worker's own, or the end of its share.
func (w *worker) rest(ctx context.Context, record ledger.Record, pause time.Duration) {
	for over := time.After(pause); ; {
		select {
		case <-w.nudged:
			if r, exists := w.o.store.Peek(w.name); exists && r.Version <= record.Version && w.o.crew.mayWork(r.Cluster) {
				continue
			}
		case <-w.signal:
		case <-over:
		case <-ctx.Done():
		}
		return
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

func (w *worker) thorough(c fleet.Cluster) bool { return w.urgent(c) || w.o.hints.survey(c).Down() }

// awaitTurn returns false if the cluster went down while it waited among those that take writes. In a
// storm that line is minutes long.
func (w *worker) awaitTurn(ctx context.Context, c fleet.Cluster, urgent bool) (turn, bool) {
	need := needOf(c, urgent, !w.looked || w.o.hints.hurried(c), w.since, time.Now())
	if need.Class <= admission.Hedge {
		return w.o.crew.turns.take(ctx, need)
	}
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	w.leaveLine.Store(&leave)
	defer w.leaveLine.Store(nil)
	w.hurry(c) // the news may have come just now
	return w.o.crew.turns.take(ctx, need)
}

// hurry takes the worker out of that line, if it is there and the cluster is down.
func (w *worker) hurry(c fleet.Cluster) {
	if leave := w.leaveLine.Load(); leave != nil && needOf(c, w.urgent(c), true, w.since, time.Now()).Class <= admission.Hedge {
		(*leave)()
	}
}

// pass looks, decides and acts once. It returns the newest record and how long to wait for news.
func (w *worker) pass(ctx context.Context, record ledger.Record, urgent bool) (ledger.Record, time.Duration, error) {
	w.settle()
	if seen, ok := w.follow(record); ok {
		w.o.crew.turns.noteHurry()
		return w.act(ctx, record, seen, w.decide(ctx, seen, true), false)
	}
	turn, ok := w.awaitTurn(ctx, record.Cluster, urgent)
	if !ok {
		return record, 0, nil
	}
	defer turn.end()
	w.turn = turn
	w.beginTrail()
	w.settle()
	w.looks.Add(1)
	began := time.Now()
	w.shut.Store(false)
	thorough := urgent || w.thorough(record.Cluster)
	seen, current, err := w.observe(ctx, record, thorough)
	if errors.Is(err, errNoAlarm) {
		return record, 0, nil
	} else if err != nil {
		return record, 0, err
	}
	if w.outdated(record, current, began) || !w.o.crew.mayWork(current.Cluster) {
		return current, 0, nil
	}
	w.looked = true
	return w.act(ctx, record, seen, w.decide(ctx, seen, thorough), true)
}

// outdated reports whether a look that began with a record can no longer be acted on.
func (w *worker) outdated(record, current ledger.Record, began time.Time) bool {
	return current.Version != record.Version || time.Since(began) > maxLook+w.o.hints.timing().Patience()
}

// settle takes in what has ended, since the pass that begins now covers it.
func (w *worker) settle() {
	select {
	case <-w.signal:
	default:
	}
	w.reap()
}

// act writes a decision's record, and then takes its steps.
func (w *worker) act(ctx context.Context, record ledger.Record, seen plan.Observation, decision plan.Decision, looked bool) (_ ledger.Record, _ time.Duration, err error) {
	current, pause := record, w.pace(decision, seen, w.urgent(record.Cluster))
	if decision.Forget {
		if err := w.o.keepDeletion(ctx, record); err != nil {
			return record, pause, err
		}
		ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
		defer cancel()
		return record, pause, w.o.forget(ctx, record)
	}
	if err := w.tellStore(ctx, record, decision.Record); err != nil {
		return record, 0, err
	}
	if decision.Record != nil {
		current, err = within(ctx, ledgerTimeout, func(ctx context.Context) (ledger.Record, error) {
			return w.o.store.Put(ctx, ledger.Record{Cluster: *decision.Record, Version: record.Version}, decision.Certificate)
		})
		if err != nil {
			w.beginTrail()
			return record, 0, err
		}
		w.recorded(record.Cluster, current.Cluster)
		if record.Opened == 0 && current.Opened != 0 {
			go w.o.copyFirstRecord(ctx, current)
		}
		w.noteStage(record.Cluster, current.Cluster, seen.Now)
		if decision.Certificate != nil {
			w.floorsRead = current.Generation // it has none yet
		}
	}
	w.extendTrail(seen, current.Version, looked)
	w.acted.Store(&current)
	// A new record may allow more. But a command's end brings a look anyway.
	if commanded := w.want(ctx, current.Cluster, decision.Steps); decision.Record != nil && !commanded {
		pause = 0
	}
	return current, pause, nil
}

func (w *worker) decide(ctx context.Context, seen plan.Observation, thorough bool) plan.Decision {
	decision := w.next(seen, w.recall())
	if decision.WantsArchive {
		if seen.Archive = w.archive(ctx, seen.Cluster); seen.Archive != nil {
			decision = w.next(seen, w.recall())
		}
	}
	if thorough && decision.Verdict == plan.Blocked && seen.Cluster.Blocked == nil {
		seen.Backup = w.newestBackup(ctx, seen.Cluster)
		decision = w.next(seen, w.recall())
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
	w.o.archiveUpToMirrors(before, after)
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
		if !d.Due.IsZero() {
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
