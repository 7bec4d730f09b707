package place

import (
	"flag"
	"math/bits"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// This is a model of a takeover (rule 19) that tries every order of messages. It shows that these
// quorums are the ones which that needs. Generation 0 is the old ledger, and 1 and 2 are survivors that race to replace it.

var largerShapes = flag.Bool("larger", false, "also explore sites of four holders, which takes 15 s")

const generations, mostHolders = 3, 4

// entries is a log. Each generation writes once, and bit g is set if the log has its write.
type entries uint8

func (e entries) begins(other entries) bool { return other&(1<<bits.Len8(uint8(e))-1) == e }

// copyOfLog is a log as a generation wrote it to a holder.
type copyOfLog struct {
	by  int8
	log entries
}

type survivor struct {
	leads bool
	// base is the best copy that it has heard of, and then the log that it began with.
	base copyOfLog
	// These are sets of holders: those that it has sealed, those that have its base, and those that have its own write too.
	sealed, haveBase, haveOwn uint8
}

type race struct {
	sealedFor [mostHolders]int8
	copies    [mostHolders]copyOfLog
	survivors [generations]survivor
}

// design says which sets of holders are enough, and which copy is the better.
type design struct {
	holders            int
	canSeal, canCommit func(holders uint8) bool
	better             func(a, b copyOfLog) bool
	// trustsBase answers from the log that a survivor found, before any place has it from that survivor.
	trustsBase bool
}

func designFor(zones string) design {
	r, _ := zonesOf(strings.Fields(zones)...)
	holders := r.Holders()
	seals, commits := make([]bool, 1<<len(holders)), make([]bool, 1<<len(holders))
	for set := range seals {
		floors := Floors{}
		for i, holder := range holders {
			if set>>i&1 == 1 {
				floors[holder] = history.Floor()
			}
		}
		seals[set], commits[set] = len(r.Unread(history, floors)) == 0, r.Held(history, floors) > 0
	}
	return design{
		holders: len(holders), canSeal: func(set uint8) bool { return seals[set] }, canCommit: func(set uint8) bool { return commits[set] },
		better: func(a, b copyOfLog) bool { return a.by > b.by || a.by == b.by && a.log > b.log },
	}
}

// steps visits each state that one message leads to.
func (d design) steps(from race, visit func(race)) {
	for g := range int8(generations) {
		if s := from.survivors[g]; !s.leads && d.canSeal(s.sealed) {
			next := from
			next.survivors[g] = survivor{leads: true, base: copyOfLog{g, s.base.log}}
			visit(next)
		}
		for i := range d.holders {
			if from.sealedFor[i] > g {
				continue
			}
			next, holder := from, uint8(1)<<i
			s := &next.survivors[g]
			next.sealedFor[i] = g
			if !s.leads {
				s.sealed |= holder
				if d.better(from.copies[i], s.base) {
					s.base = from.copies[i]
				}
				visit(next)
				continue
			}
			if s.haveOwn&holder == 0 {
				next.copies[i], s.haveBase = s.base, s.haveBase|holder
				visit(next)
			}
			next.copies[i], s.haveBase, s.haveOwn = copyOfLog{g, s.base.log | 1<<g}, s.haveBase|holder, s.haveOwn|holder
			visit(next)
		}
	}
}

// hasOneHistory reports whether each generation that has answered began with all that the earlier ones answered from.
func (d design) hasOneHistory(r race) bool {
	var answered entries
	for g, s := range r.survivors {
		if !s.leads || !d.trustsBase && !d.canCommit(s.haveBase) {
			continue
		}
		if !answered.begins(s.base.log) {
			return false
		}
		answered = s.base.log
		if d.canCommit(s.haveOwn) {
			answered |= 1 << g
		}
	}
	return true
}

// explore tries every order of messages, any of which may be lost.
func (d design) explore() (states int, safe bool) {
	var first race
	first.survivors[0].leads = true
	seen, todo := map[race]bool{first: true}, []race{first}
	for len(todo) > 0 {
		from := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		if !d.hasOneHistory(from) {
			return len(seen), false
		}
		d.steps(from, func(next race) {
			if !seen[next] {
				seen[next], todo = true, append(todo, next)
			}
		})
	}
	return len(seen), true
}

func TestSurvivorsThatSealAllPlacesButOneLeaveOneHistory(t *testing.T) {
	shapes := []string{". . ."}
	if *largerShapes {
		shapes = append(shapes, ". . . .", ".. . .")
	}
	for _, zones := range shapes {
		states, safe := designFor(zones).explore()
		require.True(t, safe, zones)
		t.Logf("%q: %d states", zones, states)
	}
	for name, weaken := range map[string]func(*design){
		"a survivor seals all places but two": func(d *design) { d.canSeal = func(set uint8) bool { return set != 0 } },
		"a write waits for one place":         func(d *design) { d.canCommit = func(set uint8) bool { return set != 0 } },
		"the longest log is the best": func(d *design) {
			d.better = func(a, b copyOfLog) bool { return bits.OnesCount8(uint8(a.log)) > bits.OnesCount8(uint8(b.log)) }
		},
		"a survivor answers before two places have its log": func(d *design) { d.trustsBase = true },
	} {
		d := designFor(". . .")
		weaken(&d)
		_, safe := d.explore()
		require.False(t, safe, name)
	}
}
