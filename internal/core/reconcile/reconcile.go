// Package reconcile is all that an operator decides about one cluster: when to look at it, whom to ask and for
// how long, what to remember, and when to take, repeat or give up a step. It is pure, in the manner of Raft's
// RawNode: Step takes the time and an event, and returns effects. A driver performs those, and gives their
// answers back as events. The operator is one driver, and the seeded simulation is another.
package reconcile

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
)

// Version is the ledger's version of a record.
type Version int64

// Record is a cluster's record at one version.
type Record struct {
	fleet.Cluster
	Version Version
}

// Planner is plan.Next, or something that stands in for it.
type Planner func(plan.Observation, plan.Memory) plan.Decision

// Reconciler sees to one cluster, from when it is in doubt until it no longer is. All that it remembers may
// be lost at any moment, since the operator that takes the cluster over starts with a new one.
type Reconciler struct {
	view    View
	planner Planner
	agenda
	loop
	knowledge
	ahead
	trail trail
	// jobs has at most one for each lane, oldest first.
	jobs      []*job
	permitted permitted
	// acted is the record that the last steps followed from.
	acted *Record
}

// New returns a reconciler that does nothing until it is given Start, Note or Inspect.
func New(view View, planner Planner) *Reconciler {
	return &Reconciler{view: view, planner: planner, knowledge: newKnowledge(), permitted: permitted{}}
}

// Step takes an event, and returns the effects to perform, in order. None may be waited for before the next is
// begun. The slice is the reconciler's own again at the next Step.
func (r *Reconciler) Step(now time.Time, event Event) []Effect {
	clear(r.effects)
	r.now, r.effects, r.surveyed = now, r.effects[:0], nil
	if r.finished {
		return nil
	}
	switch e := event.(type) {
	case Start:
		r.start(e)
	case Note:
		r.note(e)
	case Inspect:
		r.inspect(e.Record)
	case Tick:
		r.tick()
	case answer:
		r.answered(e)
	case Progress:
		r.progressed(e.Of)
	case Nudge:
		r.nudged = true
		r.leaveLineIfDown()
	case Report:
		r.takeReport()
	case News:
		r.takeNews()
	}
	if r.look != nil {
		r.look.advance()
	}
	r.wakeIfDue()
	return r.effects
}

// Event is something that has happened. The answer to a call is one too: see Call.
type Event interface{ event() }

// The first event is one of these.
type (
	// Start has it take passes until nothing is left to do, the cluster is no longer this operator's, or a
	// pause of it begins or ends.
	// Heir, if set, is the reply to a word that the operator has already sent.
	Start struct{ Heir *message.HeirReply }
	// Note has it decide on a finding with no look, whosever the cluster is, and see the decision's steps out.
	Note struct {
		Record  *Record
		Finding plan.Finding
	}
	// Inspect has it take one look and change nothing. The look comes back as Observed.
	Inspect struct{ Record *Record }
)

type (
	// Tick says that the time which Due gave has come.
	Tick struct{}
	// News says that something in the view has changed.
	News struct{}
	// Report is news that an agent reported, which may only echo the reconciler's own commands.
	Report struct{}
	// Nudge says that the record, or whose it is, may have changed.
	Nudge struct{}
	// Progress says that a call's stream has moved, so the call is not lost.
	Progress struct{ Of CallID }
)

func (Start) event()    {}
func (Note) event()     {}
func (Inspect) event()  {}
func (Tick) event()     {}
func (News) event()     {}
func (Report) event()   {}
func (Nudge) event()    {}
func (Progress) event() {}
func (answer) event()   {}
