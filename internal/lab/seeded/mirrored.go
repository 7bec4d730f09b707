package seeded

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/mirror"
	"requorum/internal/wire/api"
)

// A member's side of its mirrors (rule 12). Package mirror decides, and this is what package mirrored
// does with goroutines and sockets.

const (
	answerWait, redialEvery = 5 * time.Second, 300 * ms
	stalledAfter            = 500 * ms
)

// save is a mirror's save, with the entries that it stands for.
type save struct {
	mirror.Save
	after, last *entry
}

func saveOf(hard hardState, after, last *entry) save {
	s := save{mirror.Save{Hard: mirror.Hard{Term: hard.term, Vote: fleet.MemberID(hard.vote), Commit: hard.commit}, After: after.Position}, after, last}
	for _, e := range last.since(after.Index) {
		s.Entries = append(s.Entries, mirror.Entry{Term: e.Term})
		if change := e.change(); change != nil {
			s.Changes = append(s.Changes, fleet.LoggedChange{Change: *change, Index: e.Index})
		}
	}
	return s
}

func (e *entry) config() *mirror.Config {
	return &mirror.Config{At: e.Position, Membership: e.members, Removed: e.removed}
}

// mirrorSet follows every save of a process, with mirrors or without.
type mirrorSet struct {
	// startFloor is the floor that its agent knew as it started the process.
	startFloor fleet.Index
	// saved includes the newest save, which may be in flight, and count numbers that.
	saved  mirror.State
	newest save
	count  uint64
	of     fleet.Identity
	notes  fleet.MirrorNotes
	links  []*link
	// waiter goes on once no link is owed.
	waiter func()
}

// link is one noted mirror.
type link struct {
	mirror.Ref
	keeper *machine
	// One that was noted before the start binds at once, and a new one from its alignment on.
	starting, binds     bool
	synced              uint64
	since               time.Duration
	ahead, full, sealed bool
	base                fleet.Index
	held                fleet.Position
	lost                bool
	conn                *connection
}

// connection carries one message at a time.
type connection struct {
	p     *process
	l     *link
	agent *actor
	// asked numbers the messages that it has sent, and answered the last that was answered.
	asked, answered int
}

func (c *connection) open() bool { return !c.p.dead && c.l.conn == c }

// joinMirrors calls then once every mirror that the volume notes holds what the volume does.
func (p *process) joinMirrors(then func()) {
	p.newest = saveOf(p.hard, p.entries[0], p.synced)
	p.newest.Config = p.state.config()
	p.saved, p.count, p.of = mirror.State{}.Apply(p.newest.Save), 1, p.id
	p.note(p.manifest.Mirrors, true)
	p.whenMirrored(func() {
		p.w.started(p)
		then()
	})
}

func (p *process) note(notes fleet.MirrorNotes, starting bool) {
	p.notes = p.notes.Merge(notes)
	p.links = filter(p.links, func(l *link) bool {
		if !p.notes.Names(l.ID) {
			l.conn = nil
		}
		return l.conn != nil
	})
	for _, noted := range p.notes.Waits {
		if !slices.ContainsFunc(p.links, func(l *link) bool { return l.ID == noted.ID }) {
			l := &link{Ref: mirror.Ref{ID: noted.ID, Of: p.of}, keeper: p.w.machine(noted.Keeper), starting: starting, binds: starting, since: p.w.now}
			p.links = append(p.links, l)
			p.dial(l)
		}
	}
	p.w.after(p.actor, 0, p.goOn)
}

// enter ends the generation's mirrors, and lets go of any save that waits for them.
func (p *process) enter(next fleet.Identity) {
	if next != p.of {
		p.of, p.notes, p.saved.Certificate = next, fleet.MirrorNotes{}, nil
		p.note(fleet.MirrorNotes{}, false)
	}
}

// mirror begins a save.
func (p *process) mirror(s save) {
	p.saved, p.newest, p.count = p.saved.Apply(s.Save), s, p.count+1
	p.saved.Earlier = nil
	for _, l := range p.links {
		if l.synced == p.count-1 {
			l.since = p.w.now
		}
		if l.synced > 0 && l.conn.asked == l.conn.answered {
			l.conn.send(s, p.count)
		}
	}
}

func (p *process) owes(l *link) bool { return l.binds && l.synced < p.count }

func (p *process) whenMirrored(then func()) {
	p.waiter = then
	p.goOn()
}

func (p *process) goOn() {
	if then := p.waiter; then != nil && !slices.ContainsFunc(p.links, p.owes) {
		defer p.crashOnPanic()
		p.waiter = nil
		then()
	}
}

// logState is the member's, from the first entry that it has in memory.
func (p *process) logState() mirror.State {
	p.saved = p.saved.Trim(p.entries[0].Index)
	return p.saved
}

func (p *process) dial(l *link) {
	c := &connection{p: p, l: l, agent: l.keeper.agent}
	l.conn = c
	c.ask(func() { l.keeper.take(c) })
}

// ask sends the keeper a message, and dials again if no answer comes. A keeper that lost power resets nothing.
func (c *connection) ask(do func()) {
	p, wait := c.p, answerWait
	if c.asked++; c.agent.dead && !c.l.keeper.off {
		wait = redialEvery
	}
	asked := c.asked
	c.carry(p.host, c.agent, do)
	p.w.after(p.actor, wait, func() {
		if c.open() && c.answered < asked {
			p.dial(c.l)
		}
	})
}

// carry delivers as TCP does: once, however late, and perhaps after the sender has given up.
func (c *connection) carry(from host, to *actor, do func()) {
	switch w := c.p.w; {
	case to.dead:
	case !w.net.carries(from, to.host) && !w.net.spareKeepers:
		if c.open() || w.chance(0.8) {
			w.after(nil, redialEvery, func() { c.carry(from, to, do) })
		}
	case w.net.chaotic > 0 && w.chance(0.05):
		w.after(to, w.lateness(), do)
	default:
		w.after(to, w.latency(), do)
	}
}

// answer is the keeper's reply. With nil it hangs up.
func (c *connection) answer(do func()) {
	p := c.p
	c.carry(c.agent.host, p.actor, func() {
		if c.open() && do != nil {
			do()
		} else if c.open() {
			c.hangUp()
		}
	})
}

func (c *connection) hangUp() {
	c.p.w.after(c.p.actor, redialEvery, func() {
		if c.open() {
			c.p.dial(c.l)
		}
	})
}

// align makes the mirror equal to the member, once a write has shown that the volume is still its own.
func (c *connection) align(theirs mirror.Hello, held *entry) {
	p, l := c.p, c.l
	p.w.after(p.actor, p.w.between(ms/2, p.syncTime), func() {
		if !c.open() {
			return
		} else if !p.proves() {
			c.hangUp()
			return
		}
		if !l.ahead && l.starting && l.synced == 0 && p.saved.Outrun(theirs) {
			l.ahead = !p.topUp(theirs, held)
		}
		if l.ahead {
			p.w.count("mirror ahead of its volume")
			return
		}
		if l.synced > 0 && p.saved.Forgot(theirs, l.held) || l.starting && l.synced == 0 && p.saved.ForgotFloor(theirs, p.startFloor) {
			c.lose()
			return
		}
		aligning := p.logState().Align(theirs)
		s := saveOf(hardState{}, p.newest.last.at(aligning.After.Index), p.newest.last)
		aligning.Entries, l.binds = s.Entries, true
		s.Save = aligning
		c.send(s, p.count)
	})
}

// topUp reports whether the volume could take what a mirror has more. held is the end of the mirror's log.
func (p *process) topUp(theirs mirror.Hello, held *entry) bool {
	shape, end, possible := p.saved.TopUp(theirs)
	if !possible || p.w.chance(0.1) { // the keeper may fail before it has been read
		return false
	}
	after := p.newest.last.at(shape.After.Index)
	last := after
	if end != shape.After {
		last = p.w.history.graft(after, held)
	}
	p.hard = hardState{shape.Hard.Term, uint64(shape.Hard.Vote), shape.Hard.Commit}
	p.entries = append(p.entries[:after.Index+1-p.entries[0].Index], last.since(after.Index)...)
	p.synced, p.syncedTerm = last, p.hard.term
	p.write(func() { p.files.last, p.files.hardState = last, p.hard })
	p.mirror(saveOf(p.hard, after, last))
	p.w.count("volume topped up")
	return true
}

// lose gives the mirror up. The member waits for it until it is released.
func (c *connection) lose() {
	c.p.w.count("mirror lost")
	c.l.lost = true
	c.hangUp()
}

// proves reports whether a fresh write reaches the member's own volume, which is not sealed.
func (p *process) proves() bool {
	return p.writable() && !p.disk.hangs() && p.attached() && p.files.damage != damagedManifest && p.files.manifest.Admits(p.id) == nil
}

func (c *connection) send(s save, count uint64) {
	p, l := c.p, c.l
	c.ask(func() {
		l.keeper.save(c, s, count, func(base fleet.Index, full bool) {
			if l.synced == 0 {
				p.w.reached("aligned", p.disk, nil)
			}
			l.held, l.lost = s.Last(), false
			c.answered, l.synced, l.base, l.full = c.asked, max(l.synced, count), base, full
			if count < p.count {
				c.send(p.newest, p.count)
			}
			p.goOn()
		})
	})
}

func (p *process) mirrors() (all []message.MirrorStatus) {
	if p.count == 0 {
		for _, noted := range p.manifest.Mirrors.Waits {
			all = append(all, message.MirrorStatus{ID: noted.ID})
		}
	}
	for _, l := range p.links {
		status := message.MirrorStatus{ID: l.ID, Aligned: l.synced > 0, Ahead: l.ahead, Sealed: l.sealed, Lost: l.lost, Base: l.base, Full: l.full, Down: p.keeperDown(l)}
		if l.synced < p.count {
			status.Waited, status.Stalls, status.Overdue = p.w.now-l.since, l.binds, p.mirrorOverdue(l)
		}
		all = append(all, status)
	}
	return all
}

// heldUp reports whether a mirror stalls the member, or soon will.
func (p *process) heldUp() bool {
	return slices.ContainsFunc(p.links, func(l *link) bool { return p.stalledBy(l) || p.keeperDown(l) })
}

// stalledBy goes by the mirror itself, and not by a verdict on its keeper.
func (p *process) stalledBy(l *link) bool {
	return p.owes(l) && p.w.now-l.since >= stalledAfter || p.mirrorOverdue(l) || l.full || l.ahead || l.lost
}

// tell is the member's half of NoteMirrors.
func (p *process) tell(id fleet.Identity, notes fleet.MirrorNotes, reply func(*message.MemberState, *fleet.Refusal)) {
	if refusal := p.update(p.files.manifest.Note(id, notes)); refusal != nil {
		reply(nil, refusal)
		return
	}
	if p.count > 0 && p.of == id {
		p.note(p.manifest.Mirrors, false)
	}
	p.awaitMirrors(notes, func() {
		if p.id == id {
			reply(p.look(), nil)
		}
	})
}

// awaitMirrors gives the mirrors that the notes name a moment to be aligned.
func (p *process) awaitMirrors(notes fleet.MirrorNotes, then func()) {
	until := p.w.now + api.AlignWait
	p.await(func() bool {
		return p.w.now >= until || !slices.ContainsFunc(p.links, func(l *link) bool { return l.synced == 0 && notes.Names(l.ID) })
	}, then)
}
