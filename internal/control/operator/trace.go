package operator

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/reconcile"
)

// A worker notes in memory when each stage of a recovery ends. That goes to the ledger only after the gate has opened,
// and after the operator's other recoveries, so it delays no first write.

// timelineTries outlast an election or a takeover of the ledger.
const timelineTries = 5

// stages has when each stage of the recovery under way ended.
type stages map[fleet.Stage]time.Time

// noteStage takes the times of a decision and of its write to the ledger.
func (w *worker) noteStage(before, after *fleet.Cluster, decidedAt time.Time) {
	if before.Will.At(fleet.WillInEffect) && !after.Will.At(fleet.WillInEffect) {
		if after.Opened == before.Opened { // the heir has not recovered it
			w.stages = nil
		} else if w.stages != nil {
			w.stages[fleet.StageOpened] = time.Now()
		}
	}
	if before.Phase == after.Phase || before.Opened == 0 { // a new cluster is not recovered from anything
		return
	}
	if before.Phase == fleet.Open || w.stages == nil {
		w.stages = stages{}
	}
	switch s, now := w.stages, time.Now(); {
	case before.Phase == fleet.Open:
		s[fleet.StageLooked], s[fleet.StageClosed] = decidedAt, now
		w.noteLoss(before, decidedAt)
	case after.Phase == fleet.Opening:
		s[fleet.StageSealed], s[fleet.StageDecided] = decidedAt, now
	case after.Phase == fleet.Open:
		s[fleet.StageStarted], s[fleet.StageOpened] = decidedAt, now
	}
}

// noteWord takes when the word of a will was sent, and when the heir first answered. heirs has the stages
// that the heir timed, if it has said.
func (w *worker) noteWord(c *fleet.Cluster, sent, answered time.Time, heirs map[fleet.Stage]time.Duration) {
	if w.stages[fleet.StageInvoked].IsZero() && c.Will.At(fleet.WillInEffect) {
		w.stages = stages{fleet.StageInvoked: sent, fleet.StageServing: answered}
		for stage, after := range heirs {
			if at := sent.Add(after); at.Before(answered) { // or else it had the word from somebody else first
				w.stages[stage] = at
			}
		}
		w.noteLoss(c, sent)
	}
}

// noteLoss takes when the cluster's lost machines were last heard, and when the last of their places was taken for down.
func (w *worker) noteLoss(c *fleet.Cluster, looked time.Time) {
	sight := w.o.hints.sightAt(looked)
	raise := func(stage fleet.Stage, to time.Time) {
		if to.After(w.stages[stage]) && !to.After(looked) {
			w.stages[stage] = to
		}
	}
	for _, m := range c.Members {
		if seen := sight(m.Machine, m.Volume); seen.State >= detect.Suspect {
			raise(fleet.StageLastHeard, looked.Add(seen.Outlived-seen.Age))
			if seen.Judged > 0 {
				raise(fleet.StageVerdict, looked.Add(-seen.Judged))
			}
		}
	}
}

// endStages ends the timeline of a recovery whose first gate has just been opened.
func (w *worker) endStages(ctx context.Context, c *fleet.Cluster) {
	s := w.stages
	if w.stages = nil; s[fleet.StageOpened].IsZero() {
		return
	}
	if s[fleet.StageServing].IsZero() {
		s[fleet.StageServing] = time.Now()
	}
	t := fleet.Timeline{UID: c.UID, Generation: c.Generation, By: w.o.id}
	for _, stage := range fleet.Stages {
		if at, known := s[stage]; known {
			t.Stages = append(t.Stages, fleet.StageEnd{Stage: stage, At: at.UTC().Round(time.Microsecond)})
		}
	}
	slices.SortStableFunc(t.Stages, func(a, b fleet.StageEnd) int { return a.At.Compare(b.At) })
	w.log.Info("recovered", "generation", c.Generation, "hot", c.Origin.Hot, "byWill", !s[fleet.StageInvoked].IsZero(), "looks", w.looks,
		"took", s[fleet.StageServing].Sub(t.Stages[0].At))
	go w.o.keepTimeline(ctx, w.name, t)
}

func (o *Operator) keepTimeline(ctx context.Context, name fleet.ClusterName, t fleet.Timeline) {
	o.crew.turns.awaitCalm(ctx)
	var err error
	for try := 0; try < timelineTries && ctx.Err() == nil; try++ {
		limited, cancel := context.WithTimeout(ctx, ledgerTimeout)
		if err = o.store.PutTimeline(limited, name, t); err != nil {
			<-limited.Done()
		}
		if cancel(); err == nil {
			return
		}
	}
	slog.Info("a recovery's timeline was not kept", "cluster", name, "generation", t.Generation, "error", err)
}

// awaitCalm holds back work that can wait, for as long as mustWait says.
func (t *turns) awaitCalm(ctx context.Context) {
	for since := time.Now(); ctx.Err() == nil && t.mustWait(since); {
		time.Sleep(reconcile.CalmFor / 2)
	}
}

// mustWait reports whether a write that can wait, and has since then, should still leave the ledger to any operator's recoveries.
func (t *turns) mustWait(since time.Time) bool {
	return t.holdRepairs(since) > 0 || t.load().Shut > 0 && time.Since(since) < reconcile.LongestHold
}
