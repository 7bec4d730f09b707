package reconcile

import (
	"errors"
	"maps"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
)

// yieldAfter is how long a look keeps its turn once it waits only for machines that seem dead.
const yieldAfter = 10 * time.Millisecond

// look is one fresh look at a cluster's volumes and members.
type look struct {
	r       *Reconciler
	cluster *fleet.Cluster
	done    func(*look, error)
	askedAt time.Time
	// thorough waits even for members on machines that are known to be silent, once.
	thorough bool
	// hasty is set when the last look waited in vain for a proof, and too few voters are in reach
	// to give one. This look then gives followers only as long as a sound cluster needs.
	hasty bool
	// skimped is set once it has left out any other question. A full one takes no short cut.
	skimped, full bool
	hurry
	// unread is set if it reads nothing of the ledger.
	readsFloors, unread bool

	inquiries []*inquiry
	// reads are of the ledger, and others are the questions to other operators and to members that were given up.
	reads, others, timers task
	// idle is set once it only waits for time-outs.
	idle bool

	seen plan.Observation
	// current is the record as the ledger has it.
	current *Record
	floors  fleet.Floors
	// proved is set once a member has proved a quorum.
	proved bool
	err    error
}

// observe reads the record from the ledger while it looks at the members of an earlier copy of it.
// The observation holds only if the two turn out to be one version.
func (r *Reconciler) observe(thorough bool, done func(*look, error)) {
	c := &r.record.Cluster
	l := &look{r: r, cluster: c, done: done, askedAt: r.now, thorough: thorough, full: r.doubtful, floors: fleet.Floors{}}
	l.seen = plan.Observation{Cluster: *c, Volumes: r.known(c), Chores: r.view.Chores(c)}
	l.hasty = !l.full && r.unproved && r.fewInReach(&l.seen)
	r.look = l
	l.readLedger()
	for i := range c.Members {
		m := &c.Members[i]
		l.inquiries = append(l.inquiries, &inquiry{look: l, volume: m.Volume, member: m, Seen: l.seen.Volumes[m.Volume]})
	}
	for _, retired := range c.Retired {
		l.inquiries = append(l.inquiries, &inquiry{look: l, volume: retired.Volume, Seen: l.seen.Volumes[retired.Volume]})
	}
	l.judgeHurry()
	l.askGivenUp()
	for _, q := range l.inquiries {
		q.begin()
	}
}

func (l *look) readLedger() {
	r, c := l.r, l.cluster
	if l.mayGoAhead() {
		l.unread, l.current = true, r.record
		r.readFloorsAhead(c)
		r.emit(Yield{r.turn}) // it needs no handshake, and a zone's would otherwise wait for each other's round trips
		return
	}
	r.emit(ReadRecord{call(r, &l.reads, 0, func(current *Record, err error) { l.current, l.err = current, errors.Join(l.err, err) })})
	// A recovery that follows from this look reads them no more.
	l.readsFloors = r.floorsRead != c.Generation || c.Phase == fleet.Closing || l.thorough && r.now.Sub(r.floorsAt) > followFor
	if !l.readsFloors {
		return
	}
	r.emit(AskOperators{call(r, &l.others, 0, func(None, error) {}), c.UID})
	r.emit(ReadFloors{call(r, &l.reads, 0, func(floors fleet.Floors, err error) {
		l.floors.Merge(floors)
		l.err = errors.Join(l.err, err)
	}), c.UID})
}

// advance ends the look if nothing is left to wait for. It keeps its turn only while answers are expected.
func (l *look) advance() {
	if l.reads.pending() || slices.ContainsFunc(l.inquiries, (*inquiry).expectsAnswer) {
		return
	}
	if !l.idle {
		l.idle = true
		l.leaveTurn()
	}
	if l.others.pending() || slices.ContainsFunc(l.inquiries, (*inquiry).pending) {
		return
	}
	if l.early {
		l.awaitAlarm()
	} else {
		l.conclude()
	}
}

func (l *look) leaveTurn() {
	switch r := l.r; {
	case l.early:
		r.releaseTurn() // it has asked nothing of the overdue, so its waits take no socket
	case r.turn != 0:
		r.after(&l.timers, yieldAfter, func() { r.emit(Yield{r.turn}) })
	}
}

// close ends the asking. A floor is true whatever becomes of the look.
func (l *look) close() {
	l.r.abandon(&l.timers)
	l.r.look = nil
	l.r.raiseFloors(l.cluster.UID, l.floors)
}

func (r *Reconciler) raiseFloors(uid fleet.ClusterUID, floors fleet.Floors) {
	maps.DeleteFunc(floors, func(key fleet.FloorKey, _ fleet.Floor) bool { return key.Generation() == 0 })
	if len(floors) > 0 {
		r.emit(RaiseFloors{uid, floors})
	}
}

// conclude makes the observation out of the answers.
func (l *look) conclude() {
	r, c := l.r, l.cluster
	l.close()
	if !r.paused && (l.hurried || l.early) {
		r.emit(Hurry{})
	}
	for _, q := range l.inquiries {
		l.seen.Volumes[q.volume] = q.found()
	}
	r.unproved = l.thorough && !l.proved
	// A source that is cut off commits alone, and only the others' testimony shows a better one.
	if l.proved && c.Phase != fleet.Opening {
		r.forgetTestimony(c)
	}
	if l.err != nil {
		l.done(l, l.err)
		return
	}
	if l.readsFloors {
		r.floorsRead, r.floorsAt = c.Generation, r.now
	}
	l.askOwners(c.Retired)
}

// askOwners marks the retired volumes that hold the data of another cluster, which a person has deleted.
// It takes a failure for no, which only keeps more.
func (l *look) askOwners(retired []fleet.Retired) {
	for i, old := range retired {
		s := l.seen.Volumes[old.Volume]
		if (old.Keep || old.Deleting) && l.hasOnlyAnothersLog(s) {
			l.r.emit(FindDeleted{call(l.r, &l.reads, 0, func(uid fleet.ClusterUID, err error) {
				if uid != "" && err == nil {
					s.OwnerDeleted, s.DeletedLog = true, uid
					l.seen.Volumes[old.Volume] = s
				}
				l.askOwners(retired[i+1:])
			}), s.Agent.LogOwner})
			return
		}
		if s.Agent == nil || s.Agent.Identity.UID == "" || s.Agent.Identity.UID == l.cluster.UID {
			continue
		}
		l.r.emit(WasDeleted{call(l.r, &l.reads, 0, func(deleted bool, err error) {
			s.OwnerDeleted = deleted && err == nil
			l.seen.Volumes[old.Volume] = s
			l.askOwners(retired[i+1:])
		}), s.Agent.Identity})
		return
	}
	l.deliver()
}

// hasOnlyAnothersLog reports whether a volume has no manifest, and a log that does not seem to be this cluster's.
func (l *look) hasOnlyAnothersLog(s plan.Seen) bool {
	return s.Agent != nil && s.Agent.LogOwner != fleet.LogOwner{} && !s.Agent.LogOwner.IsOf(l.cluster.UID, fleet.ShortReach)
}

func (l *look) deliver() {
	r := l.r
	r.complete(&l.seen, l.floors)
	l.seen.Comparison, r.comparison = r.comparison, nil
	// The backup store is asked only about a cluster that is blocked.
	if !l.thorough || l.cluster.Blocked == nil {
		l.done(l, nil)
		return
	}
	r.emit(FindBackup{call(r, &l.reads, 0, func(found *fleet.Backup, _ error) {
		l.seen.Backup = found
		l.done(l, nil)
	}), l.cluster})
}
