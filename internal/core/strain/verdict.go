package strain

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

const (
	// A machine is slow once it has had slowAfter of trouble. Good times between take that back forgiveness times as slowly.
	slowAfter, forgiveness = 2 * time.Second, 4
	// It is well again when it has had none for wellAfter. A disk that all work has left shows no trouble,
	// so that time doubles with each relapse, up to longestHold. A verdict that ended longer ago than that is forgotten.
	wellAfter, longestHold = 30 * time.Second, 16 * time.Minute
	// Its members are moved when it has had lastingAfter of trouble. A hypervisor's neighbours nearly always leave sooner than that.
	lastingAfter = time.Minute
	// That is done for at most leftAtOnce machines, or one in leftShare. More have a common cause, and would use up the room.
	leftAtOnce, leftShare = 2, 50
	// Trouble counts only for the worst fewSlow machines, or one in worstShare. Where many have some, the work that left one would meet it at the next.
	fewSlow, worstShare = 3, 100
	// No more than fewSlow are slow at once, or one in slowShare. Since a verdict lasts for wellAfter, that bounds the moves that verdicts bring.
	// A machine that has been calm for that long gives its place to one that waits.
	slowShare = 10
)

// Verdict is an operator's on one machine. The zero value is a machine that is not slow.
type Verdict struct {
	// Slow machines get mirrors and members only if no other will do, and lose the mirrors that they keep.
	Slow bool
	// Lasting is set if its members should move too.
	Lasting bool
}

// Panel judges all of a fleet's machines, each against the others. Its zero value finds none slow.
type Panel struct {
	cases  map[fleet.MachineID]*record
	judged time.Time
	// leaving counts the machines whose trouble has lasted, and mayLeave is how many is not too many.
	leaving, mayLeave int
	// slow counts the machines that are, and waiting those that would be if the budget had room.
	slow, waiting int
}

// record is kept for a machine that has lately had trouble.
type record struct {
	// total is how much it has had, and last is when.
	total time.Duration
	last  time.Time
	slow  bool
	// hold is how long its latest verdict outlasts the trouble.
	hold time.Duration
	// own and peers are the readings at that time.
	own, peers Reading
}

// Judge takes the latest reading of each machine that answers.
func (p *Panel) Judge(readings map[fleet.MachineID]Reading, now time.Time) {
	passed := min(now.Sub(p.judged), slowAfter/2) // an operator that was paused has seen nothing meanwhile
	p.judged, p.leaving, p.mayLeave = now, 0, max(leftAtOnce, len(readings)/leftShare)
	p.noteTroubles(readings, passed, now)
	room := max(fewSlow, len(readings)/slowShare) - p.slow
	wanted := p.waiting - room
	p.slow, p.waiting = 0, 0
	for _, id := range slices.Sorted(maps.Keys(p.cases)) {
		c := p.cases[id]
		if c.last.Before(now) {
			c.total -= passed / forgiveness
		}
		_, answers := readings[id]
		switch calm := now.Sub(c.last); {
		case !answers && calm > wellAfter, calm > c.hold+longestHold: // a shorter silence may be part of its trouble
			delete(p.cases, id)
			continue
		case !c.slow && c.total >= slowAfter && room <= 0:
			p.waiting++
		case !c.slow && c.total >= slowAfter:
			c.slow, c.hold, room = true, min(max(2*c.hold, wellAfter), longestHold), room-1
		case c.slow && (calm > c.hold || calm > wellAfter && wanted > 0):
			c.slow, c.total, wanted = false, 0, wanted-1
		case c.total >= lastingAfter && calm < slowAfter:
			c.hold = longestHold // or else, as the emptiest machine, it would soon get the next members
			p.leaving++
		}
		if c.slow {
			p.slow++
		}
	}
}

func (p *Panel) noteTroubles(readings map[fleet.MachineID]Reading, passed time.Duration, now time.Time) {
	var others *peers
	for id, r := range readings {
		if r.Trouble == NoTrouble {
			continue
		}
		if others == nil {
			others = new(peersOf(readings))
		}
		if !r.standsOutFrom(*others) {
			continue
		}
		if p.cases == nil {
			p.cases = map[fleet.MachineID]*record{}
		}
		if p.cases[id] == nil {
			p.cases[id] = new(record)
		}
		c := p.cases[id]
		c.total, c.last, c.own, c.peers = max(c.total, 0)+passed, now, r, others.middle
	}
}

// peers has the fleet's median waits and withheld share, and those at which its worst machines begin.
type peers struct{ middle, worst Reading }

func peersOf(readings map[fleet.MachineID]Reading) (p peers) {
	var syncs, delays []time.Duration
	var withheld []Percent
	for _, r := range readings {
		if r.Sync > 0 {
			syncs = append(syncs, r.Sync)
		}
		delays, withheld = append(delays, r.Delay), append(withheld, r.Withheld)
	}
	p.middle.Sync, p.worst.Sync = middleAndWorst(syncs)
	p.middle.Delay, p.worst.Delay = middleAndWorst(delays)
	p.middle.Withheld, p.worst.Withheld = middleAndWorst(withheld)
	return p
}

func middleAndWorst[T ~int64 | ~uint32](figures []T) (middle, worst T) {
	if len(figures) == 0 {
		return 0, 0
	}
	middle = Median(figures) // which sorts them
	return middle, figures[max(len(figures)-max(fewSlow, len(figures)/worstShare), 0)]
}

// standsOutFrom reports whether a machine is among the worst, and far worse than most. So if most machines are slow, none stands out.
func (r Reading) standsOutFrom(p peers) bool {
	if r.Trouble == SlowDisk {
		return Slower(r.Sync, p.middle.Sync) && r.Sync >= p.worst.Sync
	}
	return Slower(r.Delay, p.middle.Delay) && r.Delay >= p.worst.Delay || r.Withheld >= max(muchWithheld, slowFactor*p.middle.Withheld, p.worst.Withheld)
}

// Of returns the verdict on a machine.
func (p *Panel) Of(id fleet.MachineID) Verdict {
	c := p.cases[id]
	if c == nil || !c.slow {
		return Verdict{}
	}
	return Verdict{Slow: true, Lasting: c.total >= lastingAfter && p.judged.Sub(c.last) < slowAfter && p.leaving <= p.mayLeave}
}

// Why says for a person why a machine is slow, or "" if it is not.
func (p *Panel) Why(id fleet.MachineID) string {
	c := p.cases[id]
	round := func(d time.Duration) time.Duration { return d.Round(100 * time.Microsecond) }
	switch {
	case c == nil || !c.slow:
		return ""
	case c.own.Trouble == SlowDisk:
		return fmt.Sprintf("its syncs take %s, against %s on the other machines", round(c.own.Sync), round(c.peers.Sync))
	case c.own.Withheld >= muchWithheld:
		return fmt.Sprintf("%d%% of its CPU time is withheld, against %d%% on the other machines", c.own.Withheld, c.peers.Withheld)
	}
	return fmt.Sprintf("its work waits %s for a core, against %s on the other machines", round(c.own.Delay), round(c.peers.Delay))
}
