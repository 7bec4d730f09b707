package ticket

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// rule is how a cluster uses its book. Each weakened form leaves out one part of the real one.
type rule struct {
	judge    func(*Book, Ticket) Verdict
	needless func(*Book) Serial
	// restart returns the book that a member has after it, given the one in its database.
	restart func(*Book) *Book
}

func theRule() rule {
	return rule{
		judge:    func(b *Book, t Ticket) Verdict { verdict, _ := b.Judge(t); return verdict },
		needless: (*Book).Needless,
		restart:  func(b *Book) *Book { return reload(b, b.now.History) },
	}
}

func reload(b *Book, history History) *Book {
	return &Book{now: Stamp{history, b.now.Used}, used: maps.Clone(b.used)}
}

// simulate has copies of writes reach a cluster's log after any delay, among restarts and overrides. A copy must never be
// applied once a gateway may have been told of another. It returns how many copies met each verdict.
func simulate(r rule, seed uint64) (met map[Verdict]int, _ error) {
	random, book, met := rand.New(rand.NewPCG(seed, 0)), NewBook(0), map[Verdict]int{}
	var sent []Ticket
	applied, backup := map[ID]bool{}, NewBook(0)
	for step := range uint64(400) {
		switch draw := random.IntN(100); {
		case draw < 30:
			t := Ticket{Stamp: book.Stamp()}
			binary.BigEndian.PutUint64(t.ID[:], step)
			sent = append(sent, t)
		case draw < 85 && len(sent) > 0:
			t := sent[len(sent)-1-random.IntN(min(len(sent), 12))]
			verdict := r.judge(book, t)
			if met[verdict]++; verdict == First {
				if applied[t.ID] {
					return met, fmt.Errorf("seed %d applies a write twice at step %d", seed, step)
				}
				applied[t.ID] = true
				book.Note(t.ID, book.Stamp().Used+1)
				book.Forget(r.needless(book))
			}
		case draw < 90: // other gateways' writes take recent tickets to the edge of their life
			book.now.Used += Life - Serial(random.IntN(6))
			book.Forget(r.needless(book))
		case draw < 94:
			book = r.restart(book)
		case draw < 98:
			backup = reload(book, 0)
		default:
			book = reload(backup, book.now.History+1)
		}
	}
	return met, nil
}

const seeds = 200

func TestAWriteIsAppliedAtMostOnce(t *testing.T) {
	all := map[Verdict]int{}
	for seed := range uint64(seeds) {
		met, err := simulate(theRule(), seed)
		require.NoError(t, err)
		for verdict, n := range met {
			all[verdict] += n
		}
	}
	for _, verdict := range []Verdict{First, Repeat, Expired} {
		require.Greater(t, all[verdict], 10*seeds, "verdict %d is hardly tested", verdict)
	}
}

func TestEachWeakenedRuleAppliesAWriteTwice(t *testing.T) {
	judge := theRule().judge
	for name, weaken := range map[string]func(*rule){
		"a used ticket is not looked for": func(r *rule) {
			r.judge = func(b *Book, t Ticket) Verdict { return judge(&Book{now: b.now}, t) }
		},
		"no ticket expires": func(r *rule) {
			r.judge = func(b *Book, t Ticket) Verdict { t.Stamp.Used = b.now.Used; return judge(b, t) }
		},
		"a ticket outlasts an override": func(r *rule) {
			r.judge = func(b *Book, t Ticket) Verdict { t.Stamp.History = b.now.History; return judge(b, t) }
		},
		"one ticket too many is forgotten": func(r *rule) { r.needless = func(b *Book) Serial { return b.Needless() + 1 } },
		"a restart keeps only the count": func(r *rule) {
			r.restart = func(b *Book) *Book { return &Book{now: b.now, used: map[ID]Serial{}} }
		},
	} {
		t.Run(name, func(t *testing.T) {
			weakened := theRule()
			weaken(&weakened)
			for seed := range uint64(seeds) {
				if _, err := simulate(weakened, seed); err != nil {
					return
				}
			}
			t.Error("no seed caught it")
		})
	}
}

func TestATicketIsLoggedInOneForm(t *testing.T) {
	ticket := Ticket{ID{0: 1, 15: 2}, Stamp{History: 3, Used: 4}}
	require.Equal(t, "01000000000000000000000000000002"+"0000000000000003"+"0000000000000004", fmt.Sprintf("%x", ticket.Encode()))
	decoded, ok := Decode(ticket.Encode())
	require.True(t, ok)
	require.Equal(t, ticket, decoded)
	_, ok = Decode(ticket.Encode()[1:])
	require.False(t, ok)
}
