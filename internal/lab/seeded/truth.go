package seeded

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// truth is what really happened, which no part of the simulated system can see.
type truth struct {
	// tips has each generation's highest committed entry.
	tips map[fleet.Generation]*entry
	// openings has each generation that opened.
	openings []opening
	// override is the one that the generation being built rests on, if any.
	override *fleet.Override
	// yielding is the record that it found, if it must give way to that one's majority.
	yielding *fleet.Cluster
	// overriddenDoubt is the same for a record that was unproved.
	overriddenDoubt *overriddenDoubt
	// announced is the last generation whose opening the store was told of.
	announced fleet.Generation
	// chosen is the history that it chose.
	chosen *entry
	seen   seen
	// unseen are the rollbacks that no surviving floor showed, of volumes that were then trusted.
	unseen    []*undone
	proposals []fleet.Proposal
	// givenUp has the volumes that may hold writes which an override dropped, each with that override's generation.
	givenUp map[fleet.VolumeID]fleet.Generation
	// sealed has the generation through which each volume was counted as sealed.
	sealed map[fleet.VolumeID]fleet.Generation
	// progressed is when a generation was last decided.
	progressed time.Duration
	// forgetful is set once the ledger has been lost, or has gone back.
	forgetful bool
	missed    missed
	// released has each mirror that ever was.
	released map[fleet.MirrorID]bool
	scrubbed map[scrubbed]bool
	// discarded has each mirror whose destruction was ever ordered.
	discarded map[fleet.MirrorID]bool
	// acknowledged has each write that a client was told of.
	acknowledged []*entry
	// overrode is the generation that the override took for the last to open.
	overrode fleet.Generation
	// lastAsked is when the latest call that each generation answered was sent.
	lastAsked map[fleet.Generation]time.Duration
	mirrored  map[fleet.MirrorID]mirrored
	// onlyARow is set if a source was given a damaged row, and nothing else has happened that could block the cluster.
	onlyARow bool
	// will is the last whose heir opened.
	will *fleet.Will
	// contested is set while a closed generation is put on record as one that may have opened.
	contested   bool
	contestedAt time.Duration
	// broughtBack is the last survivor that an heir gave a new ID.
	broughtBack fleet.Identity
	// carried has the member that kept its ID into each generation.
	carried map[fleet.Generation]fleet.MemberID
}

type opening struct {
	generation fleet.Generation
	// first is all that it had committed when it opened.
	first      *entry
	overridden bool
	at         time.Duration
	// presumed is set while only a contest says that the generation may have opened. Its gate has not opened, and
	// a reply from it is a breach.
	presumed bool
}

// seen is the newest state that any client has been shown.
type seen struct {
	generation fleet.Generation
	entry      *entry
	revision   fleet.Revision
	// at is when a request was sent, in the copy that goes with it.
	at time.Duration
}

// opened is the last generation that did, or zero.
func (t *truth) opened() fleet.Generation {
	if len(t.openings) == 0 {
		return 0
	}
	return t.openings[len(t.openings)-1].generation
}

// successor returns the generation that opened next after g.
func (t *truth) successor(g fleet.Generation) *opening {
	i := slices.IndexFunc(t.openings, func(o opening) bool { return o.generation == g })
	if i < 0 || i+1 == len(t.openings) {
		return nil
	}
	return &t.openings[i+1]
}

// committed checks that a generation has one history, and adds nothing to it once it is replaced.
func (w *world) committed(p *process, e *entry) {
	g := p.id.Generation()
	// A joiner replays its own past as it boots. That counts once the generation builds on it.
	// A detached process may commit a stale tail, on hearing a heartbeat that was meant for its
	// successor. It must show that to nobody, which the checks of replies see to.
	if e.committedIn == g || e.Term.Generation() != g || p.detached && e.Term != p.term() {
		return
	}
	tip := w.truth.tips[g]
	switch {
	case tip == nil || e.holds(tip):
		w.truth.tips[g] = e
	case !tip.holds(e):
		w.lost("one history in a generation", p.String()+" commits another", tip.firstMissing(e), e.firstMissing(tip))
	}
	for marked := e; marked != nil && marked.committedIn != g; marked = marked.parent {
		marked.committedIn = g
		w.checkOnce(p, marked)
	}
	if next := w.truth.successor(g); next != nil && !next.overridden && !next.first.holds(e) {
		w.lost("the old generation never commits again", p.String()+" did", e.firstMissing(next.first))
	}
}

// answered checks one reply to a client. before is what clients had seen when the request was sent.
func (w *world) answered(p *process, write bool, before seen, e *entry) {
	t, g := &w.truth, p.id.Generation()
	w.count(map[bool]string{true: "writes acknowledged", false: "reads answered"}[write])
	if write {
		w.checkSpread(p, e)
	}
	if write {
		t.acknowledged = append(t.acknowledged, e)
	}
	next := t.successor(g)
	t.lastAsked[g] = max(t.lastAsked[g], before.at)
	switch {
	case w.ledger.forgotten && before.at >= w.ledger.forgottenAt:
		w.breach("a deleted cluster answers nobody", "%v did", p)
	case !slices.ContainsFunc(t.openings, func(o opening) bool { return o.generation == g && !o.presumed }):
		w.breach("shut until open", "%v answered in a generation that never opened", p)
	// A reply may be held up, if its call came in time and its generation can commit nothing more.
	case before.generation > g || next != nil && next.overridden && (before.at >= next.at || w.canCommit(p)):
		w.breach("one generation at a time", "%v answered after a later generation had opened", p)
	case write && len(e.members.Voters()) == 1 && len(e.parent.members.Voters()) == 1 && e.Term.Generation() == g && !w.wasMirrored(e) && !w.afterForgetting("a write on one disk"):
		w.breach("every write is on two disks", "%v alone has %v", p, e.Position)
	case !t.tips[g].holds(e):
		w.lost("only what is committed is answered", p.String()+" answered with a stale tail in its place", t.tips[g].at(e.Index), e.firstMissing(t.tips[g]))
	case before.entry != nil && !e.holds(before.entry) && (before.generation == g || !w.overriddenSince(before.generation)):
		w.lost("no stale read", p.String()+" answered without it", before.entry.firstMissing(e))
	case before.generation < g && e.revision < before.revision:
		w.breach("revisions never go back", "%v answered at revision %d, after %d", p, e.revision, before.revision)
	}
	if g > t.seen.generation && t.seen.entry != nil && t.seen.entry.holds(e) && !w.overriddenSince(t.seen.generation) {
		t.seen.generation = g // the reply was held through the recovery
	} else if g > t.seen.generation || g == t.seen.generation && e.Index > t.seen.entry.Index {
		t.seen = seen{generation: g, entry: e, revision: max(t.seen.revision, e.revision)}
	}
}

// announced checks one event of a watch. It may be late, but never wrong.
func (w *world) announced(p *process, e *entry) {
	w.count("events sent")
	if tip := w.truth.tips[p.id.Generation()]; !tip.holds(e) {
		w.lost("only what is committed is answered", p.String()+" sent the event of a stale tail in its place", tip.at(e.Index), e.firstMissing(tip))
	}
}

func (w *world) overriddenSince(g fleet.Generation) bool {
	return slices.ContainsFunc(w.truth.openings, func(o opening) bool { return o.generation > g && o.overridden })
}

// trusted checks a volume that resumes as a member or counts as evidence, against the newest floor
// that survived. If storage took it back in time to no earlier than that floor, nobody could tell.
func (w *world) trusted(c *contents, floor fleet.Floor) {
	id := c.manifest.Identity
	if c.manifest.Starts < floor.Starts || c.last.Index < floor.Commit.Index || c.last.Term < floor.Commit.Term {
		w.breach("no volume below its floor is trusted", "%s has %d starts and ends at %v, and its floor is %+v", id.Volume, c.manifest.Starts, c.last.Position, floor)
	}
	for u := c.undone; u != nil && !slices.Contains(w.truth.unseen, u); u = u.earlier {
		w.count("rollback unseen")
		w.log("%s is trusted: it holds its floor, %+v", id.Volume, floor)
		w.truth.unseen = append(w.truth.unseen, u)
	}
}

// starting checks that a volume whose testimony counted stays stopped, unless storage undid the seal.
func (w *world) starting(d *disk, id fleet.Identity) {
	if w.truth.sealed[d.id] >= id.Generation() && d.undone == nil {
		w.breach("a sealed volume never runs again", "%s starts as %v", d.id, id.Member)
	}
}

// lost reports a committed entry that is gone. The only excuse is rule 7's window: this very entry,
// or the vote that elected its leader, was silently undone on a volume that still held its floor.
// Raft promises nothing after that, so the run ends.
func (w *world) lost(promise, how string, entries ...*entry) {
	floors := map[bool]string{false: ", with no floors reported"}[w.mix.reporting]
	for _, u := range w.truth.unseen {
		for _, e := range entries {
			switch from, to := u.from, u.to; {
			case from.last.holds(e) && (to.last == nil || !to.last.holds(e)):
				w.endExcused("in rule 7's window: an entry was undone" + floors)
			case (from.term != to.term || from.vote != to.vote) && to.term <= e.Term && e.Term <= from.term && e.Term.Generation() == from.settled().Identity.Generation():
				w.endExcused("in rule 7's window: a vote was undone" + floors)
			}
		}
	}
	w.breach(promise, "entry %v was committed, and %s", entries[0].Position, how)
}
