package reconcile

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
)

const (
	// How long a reconciler waits for news before it looks again: at a cluster that is down, and at one that only waits its turn.
	urgentEvery, queuedEvery = 500 * time.Millisecond, 10 * time.Second
	// RoutineEvery is the same for one that is blocked or takes writes.
	RoutineEvery = time.Second
	// CatchUpEvery is the pace while a learner or a new mirror catches up, which no report announces.
	CatchUpEvery = 100 * time.Millisecond
)

// pace is how long to wait for news after a decision.
func (r *Reconciler) pace(d *decision, urgent bool) time.Duration {
	pause, c := RoutineEvery, &d.seen.Cluster
	switch {
	case d.Verdict == plan.Blocked, r.paused:
		return pause
	case aligns(d.seen):
		return CatchUpEvery
	case d.Verdict == plan.None && !d.Due.IsZero():
		return min(pause, d.Due.Sub(r.now)) // such as a bad leader's grace
	case c.HasLearner() && c.Proposal == nil:
		return CatchUpEvery
	case urgent && c.Opened != 0:
		pause = urgentEvery
	case r.onlyQueued():
		pause = queuedEvery
	}
	// The end of a scheduler call brings a look, and so does a report. Only a grace ends unannounced.
	if poll := r.view.Load().Poll(urgent); r.awaitsScheduler(d) && poll > pause {
		if !d.Due.IsZero() {
			poll = min(poll, max(d.Due.Sub(r.now), pause))
		}
		return poll
	}
	return pause
}

// aligns reports whether a member of an open generation is at work on a new mirror.
func aligns(seen *plan.Observation) bool {
	return seen.Cluster.Phase == fleet.Open && slices.ContainsFunc(seen.Cluster.Mirrors, func(m fleet.Mirror) bool {
		state := seen.Volumes[m.Of.Volume].Member
		return m.State == fleet.Attaching && state != nil &&
			slices.ContainsFunc(state.Mirrors, func(s message.MirrorStatus) bool { return s.ID == m.ID && !s.Aligned && s.Problem == "" })
	})
}

// awaitsScheduler reports whether nothing but the scheduler's calls can take the cluster further.
func (r *Reconciler) awaitsScheduler(d *decision) bool {
	moving, proved := len(d.Steps) > 0, false
	for _, s := range d.seen.Volumes {
		moving = moving || s.Moving != nil
		proved = proved || s.Member != nil && s.Member.Proved
	}
	onlyMoves := !slices.ContainsFunc(d.Steps, func(s plan.Step) bool { return s.Schedule == "" })
	return moving && onlyMoves && (proved || d.seen.Cluster.Phase == fleet.Open && r.fewInReach(d.seen))
}

// fewInReach reports whether a majority of the voters are on silent machines, or have left theirs.
func (r *Reconciler) fewInReach(seen *plan.Observation) bool {
	voters, inReach := 0, 0
	for _, m := range seen.Cluster.Members {
		if m.Role == fleet.Voter {
			voters++
			if seen.Volumes[m.Volume].Where.Machine == m.Machine && !r.view.Machine(m.Machine).Silent {
				inReach++
			}
		}
	}
	return inReach < fleet.Majority(voters)
}
