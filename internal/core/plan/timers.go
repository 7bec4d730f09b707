package plan

import (
	"time"

	"requorum/internal/core/fleet"
)

// A timer runs from the first pass that observes its condition to hold, and ends with a pass that does not.
// Only observe starts or keeps one. Asking how long a condition has lasted changes nothing.

// answer is what one pass can tell of a condition.
type answer uint8

const (
	no      answer = iota // clears its timer
	yes                   // starts its timer, or lets it run
	unknown               // leaves its timer as it is
)

func answerOf(holds bool) answer {
	if holds {
		return yes
	}
	return no
}

// watch is a condition as this pass finds it, and how long it must last before the planner acts.
type watch struct {
	Condition
	holds answer
	grace time.Duration
}

// watchOf describes a condition of this generation. The volume is empty for one of the whole cluster.
func (p *planner) watchOf(t timer, v fleet.VolumeID, holds bool, grace time.Duration) watch {
	return watch{Condition{timer: t, Volume: v, Generation: p.Cluster.Generation}, answerOf(holds), grace}
}

// ofProcess is a condition of the member's present process, so that a restart is given time to work.
// The agent must have answered.
func (p *planner) ofProcess(t timer, m fleet.Member) Condition {
	return Condition{timer: t, Volume: m.Volume, Progress: [3]uint64{uint64(m.ID), uint64(p.Volumes[m.Volume].Agent.Starts)}}
}

// ran reports whether the last pass left the condition's timer running.
func (p *planner) ran(c Condition) bool {
	_, running := p.before[c]
	return running
}

// began is when a condition that holds now was first seen.
func (p *planner) began(c Condition) time.Time {
	if p.ran(c) {
		return p.before[c]
	}
	return p.Now
}

func (p *planner) age(c Condition) time.Duration { return p.Now.Sub(p.began(c)) }

// lasted reports whether a condition holds, and has for at least its grace.
func (p *planner) lasted(w watch) bool { return w.holds == yes && p.age(w.Condition) >= w.grace }

// observe hands timers on to the next pass, and asks for that pass by the end of their graces.
func (p *planner) observe(watches ...watch) {
	for _, w := range watches {
		if w.holds == no || w.holds == unknown && !p.ran(w.Condition) {
			continue
		}
		p.out.Memory[w.Condition] = p.began(w.Condition)
		ends := p.began(w.Condition).Add(w.grace)
		if w.holds == yes && ends.After(p.Now) && (p.out.Due.IsZero() || ends.Before(p.out.Due)) {
			p.out.Due = ends
		}
	}
}

// observeMembers times what may be wrong with each volume. It runs once a pass, whatever the pass goes on to ask.
func (p *planner) observeMembers() {
	for v := range p.Volumes {
		p.observe(p.absence(v))
	}
	if p.Cluster.Phase == fleet.Closing { // its members are stopped on purpose
		return
	}
	for _, m := range p.Cluster.Members {
		p.observe(p.suspect(m).watch, p.hang(m, hungGrace), p.hang(m, restartGrace), p.hang(m, stuckGrace))
		p.keepPlaceInLine(m)
	}
}

// wait is for a timer that begins when the planner comes to wait for something, and not when a member's state changes.
func (p *planner) wait(w watch) (over bool) {
	p.observe(w)
	return p.lasted(w)
}

// startTimer starts a condition's timer, or lets it run.
func (p *planner) startTimer(c Condition) { p.observe(watch{Condition: c, holds: yes}) }
