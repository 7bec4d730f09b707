// The explorer has one goroutine, and would take minutes under the race detector.
//go:build !race

package standby

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/slow"
)

// The explorer visits every state of two members of a source, the standby's store, its ledger and its operator.
// Processes restart, messages are late or lost, the quorum comes and goes, and the standby's ledger goes back in time.
// The person's word is the only limit: the source has no quorum from the promotion's note until its override.

// Times are kept relative to now, and one that is too old to matter stops ageing, so the states are finite.
const (
	tick   = PromotionWait / 3
	now    = fleet.Uptime(100 * Grace)
	oldest = now - fleet.Uptime(Grace)
)

type errand uint8

const (
	idle errand = iota
	proving
	asking
	borrowing
)

type sourceMember struct {
	Permission
	// It has one errand under way. That began at a time, and has got some time left once the other side has acted.
	errand errand
	began  fleet.Uptime
	got    time.Duration
}

func (m sourceMember) rank() int64 {
	return (int64(m.Until)*4+int64(m.errand))*16 + int64(len(m.Fate))
}

type world struct {
	members [2]sourceMember
	quorum  bool
	// known is the fate in the source's record, and noted the one in the standby's store.
	known, noted fleet.StandbyFate
	notedFor     time.Duration

	stage                     Stage
	heard, overridden, opened bool
}

// rules are the decisions, so that a test can weaken each.
type rules struct {
	next     func(Record, Facts) Action
	promote  func(*Record, Promotion) *fleet.Refusal
	started  func(fleet.StandbyFate) Permission
	proved   func(p Permission, began, now fleet.Uptime) Permission
	answered func(p Permission, asked fleet.Uptime) Permission
	lent     func(p Permission, asked fleet.Uptime, left time.Duration) Permission
}

func realRules() rules {
	return rules{Next, (*Record).Promote, func(f fleet.StandbyFate) Permission { return Permission{Fate: f} }, Permission.Proved, Permission.Answered, Permission.Lent}
}

func (w world) record() Record {
	return Record{Stage: w.stage, Heard: w.heard, Copy: "copy", Made: true, LeaseBound: fleet.LeaseBound{Known: true}, Promotion: Promotion{Above: 1}}
}

func (w world) sourceServes() bool {
	return w.quorum && slices.ContainsFunc(w.members[:], func(m sourceMember) bool { return m.Refusal(now) == nil })
}

func (w world) underWord() bool { return w.noted == fleet.StandbyPromoted && !w.overridden }

func (w world) later() world {
	for i := range w.members {
		m := &w.members[i]
		if m.Until = m.Until.Add(-tick); m.errand != idle {
			m.began = max(m.began.Add(-tick), oldest)
		}
	}
	if w.noted == fleet.StandbyPromoted {
		w.notedFor = min(w.notedFor+tick, PromotionWait)
	}
	return w
}

func (w world) steps(r rules, visit func(string, world)) {
	do := func(name string, possible bool, change func(*world)) {
		if next := w; possible {
			change(&next)
			next.quorum = next.quorum && !next.underWord()
			for i := range next.members {
				if m := &next.members[i]; m.Left(now) == 0 {
					m.Until = 0
				}
			}
			if a, b := next.members[0], next.members[1]; a.rank() > b.rank() { // the two are alike
				next.members = [2]sourceMember{b, a}
			}
			visit(name, next)
		}
	}
	do("time passes", true, func(w *world) { *w = w.later() })
	do("the quorum comes or goes", true, func(w *world) { w.quorum = !w.quorum })
	do("the source's operator reads the note", w.noted != "" && (w.known == "" || w.known == fleet.StandbyFollows), func(w *world) { w.known = w.noted })
	do("the source says that it has heard", w.members[0].Fate.Binds() && w.members[1].Fate.Binds(), func(w *world) { w.heard = true })
	for i, m := range w.members {
		end := func(w *world, p Permission) { w.members[i] = sourceMember{Permission: p} }
		do("a member restarts", true, func(w *world) { end(w, r.started(w.known)) })
		do("a member is told", w.known != "", func(w *world) { w.members[i].Permission = m.Told(w.known, now) })
		for _, e := range []errand{proving, asking, borrowing} {
			do("a member sets out", m.Fate == fleet.StandbyFollows, func(w *world) { w.members[i] = sourceMember{m.Permission, e, now, 0} })
		}
		do("a quorum answers", m.errand == proving && w.quorum, func(w *world) { w.members[i].got = Grace })
		do("the store is read", m.errand == asking && w.noted == fleet.StandbyFollows, func(w *world) { w.members[i].got = Grace })
		do("the other member lends", m.errand == borrowing, func(w *world) { w.members[i].got = w.members[1-i].Left(now) })
		do("a proof ends", m.errand == proving && m.got > 0, func(w *world) { end(w, r.proved(m.Permission, m.began, now)) })
		do("an answer arrives", m.errand == asking && m.got > 0, func(w *world) { end(w, r.answered(m.Permission, m.began)) })
		do("a loan arrives", m.errand == borrowing && m.got > 0, func(w *world) { end(w, r.lent(m.Permission, m.began, m.got)) })
	}
	promoted, removed := w.record(), w.record()
	do("a person promotes", r.promote(&promoted, Promotion{}) == nil, func(w *world) { w.stage = promoted.Stage })
	do("a person removes", removed.Remove() == nil, func(w *world) { w.stage = removed.Stage })
	do("the standby's ledger goes back", true, func(w *world) { w.stage = Following })
	do("another operator takes over", true, func(w *world) { w.notedFor = 0 })
	c := fleet.Cluster{UID: "copy", State: fleet.State{Phase: fleet.Open}}
	if w.overridden {
		c.History = 2
	}
	action := r.next(w.record(), Facts{w.noted, w.notedFor, c})
	do(string(action), true, func(w *world) { w.act(action) })
}

func (w *world) act(action Action) {
	switch action {
	case NoteFollows:
		w.noted = fleet.StandbyFollows
	case NotePromoted:
		w.noted = fleet.StandbyPromoted
	case NoteRemoved:
		w.noted = fleet.StandbyRemoved
	case GiveUp:
		w.stage = Removed
	case Override:
		w.overridden = true
	case Open:
		w.stage, w.opened = Promoted, true
	}
}

// explore returns the shortest way to a state that is sought, and how many it has seen.
func explore(r rules, sought func(world) bool) (way string, states int) {
	type step struct {
		from world
		name string
	}
	first := world{quorum: true, stage: Following}
	seen := map[world]step{first: {}}
	for queue := []world{first}; len(queue) > 0; queue = queue[1:] {
		w := queue[0]
		if sought(w) {
			var names []string
			for ; w != first; w = seen[w].from {
				names = append(names, seen[w].name)
			}
			slices.Reverse(names)
			return strings.Join(names, "; "), len(seen)
		}
		w.steps(r, func(name string, next world) {
			if _, had := seen[next]; !had {
				seen[next], queue = step{w, name}, append(queue, next)
			}
		})
	}
	return "", len(seen)
}

func bothServe(w world) bool { return w.opened && w.sourceServes() }

func TestSourceAndStandbyNeverBothServe(t *testing.T) {
	slow.Test(t)
	way, states := explore(realRules(), bothServe)
	require.Empty(t, way)
	t.Log(states, "states")
	way, _ = explore(realRules(), func(w world) bool { return w.opened && w.quorum })
	require.NotEmpty(t, way, "a standby opens, and its source returns")
}

func TestTheExplorerCatchesEachWeakenedRule(t *testing.T) {
	slow.Test(t)
	withFacts := func(change func(Record, *Facts)) func(Record, Facts) Action {
		return func(r Record, f Facts) Action {
			change(r, &f)
			return Next(r, f)
		}
	}
	for name, weaken := range map[string]func(*rules){
		"a start keeps serving": func(r *rules) { r.started = func(f fleet.StandbyFate) Permission { return Permission{}.Told(f, now) } },
		"a quorum ends a gap": func(r *rules) {
			r.proved = func(p Permission, began, _ fleet.Uptime) Permission { return p.Answered(began) }
		},
		"a proof runs from its end": func(r *rules) {
			r.proved = func(p Permission, _, now fleet.Uptime) Permission { return p.Proved(now, now) }
		},
		"an answer runs from arrival": func(r *rules) { r.answered = func(p Permission, _ fleet.Uptime) Permission { return p.Answered(now) } },
		"a loan runs from arrival": func(r *rules) {
			r.lent = func(p Permission, _ fleet.Uptime, left time.Duration) Permission { return p.Lent(now, left) }
		},
		"a loan is a whole grace": func(r *rules) {
			r.lent = func(p Permission, asked fleet.Uptime, _ time.Duration) Permission { return p.Answered(asked) }
		},
		"a shorter wait": func(r *rules) { r.next = withFacts(func(_ Record, f *Facts) { f.NotedFor *= 3 }) },
		"the record outweighs a removal's note": func(r *rules) {
			r.next = withFacts(func(r Record, f *Facts) {
				if r.Stage == Promoting && f.Noted == fleet.StandbyRemoved {
					f.Noted = fleet.StandbyFollows
				}
			})
		},
		"the source need not have heard": func(r *rules) {
			r.promote = func(r *Record, p Promotion) *fleet.Refusal {
				r.Heard = true
				return r.Promote(p)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			weakened := realRules()
			weaken(&weakened)
			way, states := explore(weakened, bothServe)
			require.NotEmpty(t, way)
			t.Log(fmt.Sprint(states, " states: ", way))
		})
	}
}
