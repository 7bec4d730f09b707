package ledger

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/lab/bubble"
	"requorum/internal/lab/slow"
	"requorum/internal/wire/longlock"
)

var (
	sequences     = flag.Uint64("sequences", 4, "how many random sequences of faults to run")
	firstSequence = flag.Uint64("first-sequence", 1, "the seed of the first")
)

// Three real replicas, their holders and a backup store suffer random faults while each replica reads and writes.
// Whatever answers must be right throughout, and once the faults have ended the ledger must become whole again.
//
// A seed fixes the faults and their times, but not the order of goroutines, so it may not fail twice.
func TestRandomFaultsLoseNoWrite(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for seed := *firstSequence; seed < *firstSequence+*sequences; seed++ {
		t.Run(fmt.Sprint("seed ", seed), bubble.Subtest(func(t *testing.T) {
			const steps = 12
			s := newStruckSite(t, seed)
			for range steps {
				s.strike()
				time.Sleep(s.pause())
			}
			s.mend()
			s.whole()
			for i := range s.stores {
				require.Eventually(t, func() bool { return s.counter.raise(t, s.stores[i]) }, patience, 10*time.Millisecond, "op%d takes no write", i)
			}
		}))
	}
}

// counter is a record that every operator tries to raise by one, and what they have been told of it.
type counter struct {
	mu sync.Mutex
	// shown is the highest value that any call has returned.
	shown int
	// writers has the author of each value that a call has returned.
	writers map[int]string
	tries   int
}

// raise reads the counter and writes the next value, and reports whether that was acknowledged.
func (c *counter) raise(t *testing.T, s *Store) bool {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	c.mu.Lock()
	c.tries++
	least, author := c.shown, fmt.Sprint(s.replica.self, "-", c.tries)
	c.mu.Unlock()

	r, err := s.Get(ctx, "counter")
	if err != nil {
		return false
	}
	assert.GreaterOrEqual(t, r.Spec.Priority, least, "%s has lost a write that was shown", s.replica.self)
	c.show(t, r)
	r.Spec.Priority, r.Spec.Layout = r.Spec.Priority+1, []string{author}
	if r, err = s.Put(ctx, r, nil); err != nil {
		return false
	}
	c.show(t, r)
	return true
}

func (c *counter) show(t *testing.T, r Record) {
	c.mu.Lock()
	defer c.mu.Unlock()
	value, author := r.Spec.Priority, fmt.Sprint(r.Spec.Layout)
	if earlier, was := c.writers[value]; was {
		assert.Equal(t, earlier, author, "two writes of the value %d were shown", value)
	}
	c.shown, c.writers[value] = max(c.shown, value), author
}

// struckSite is a site in which each running operator keeps raising the counter.
type struckSite struct {
	*site
	t         *testing.T
	random    *rand.Rand
	began     time.Time
	counter   counter
	storeAway bool
	// stalls hold up all bytes on the connections to each operator's port, while stalled says so.
	stalls  [3]longlock.Mutex
	stalled [3]bool
}

func newStruckSite(t *testing.T, seed uint64) *struckSite {
	s := &struckSite{site: newSite(t, 3, 3), t: t, random: rand.New(rand.NewPCG(seed, 0)), began: time.Now(), counter: counter{writers: map[int]string{}}}
	s.put(0, "counter")
	s.stop(s.all()...)
	for i := range s.stores {
		s.startStalling(i, &s.stalls[i])
		s.keepRaising(i)
	}
	return s
}

// keepRaising goes on until that run of the operator ends.
func (s *struckSite) keepRaising(i int) {
	const apart = 200 * time.Millisecond
	store := s.stores[i]
	go func() {
		for pause(s.t.Context(), rand.N(apart)) {
			select {
			case <-store.replica.done:
				return
			default:
				s.counter.raise(s.t, store)
			}
		}
	}()
}

// pause is sometimes shorter than a call, sometimes about an election, and most often long enough for a takeover.
func (s *struckSite) pause() time.Duration {
	usual := []time.Duration{10 * time.Millisecond, time.Second, 4 * time.Second, 4 * time.Second}[s.random.IntN(4)]
	return usual/2 + time.Duration(s.random.Int64N(int64(usual)))
}

// strike begins or ends a fault. Faults that pile up soon stop the ledger, which then can't go wrong, so it often ends all.
func (s *struckSite) strike() {
	i := s.random.IntN(len(s.stores))
	operator := func() { s.setOperator(i, s.stores[i] == nil) }
	zone := func() { s.setMachine(i, s.stores[i] == nil); operator() }
	restart := func() { s.setOperator(i, false); s.setOperator(i, true) }
	machine := func() { s.setMachine(i, s.away[i].Load()) }
	store := func() { s.setStore(s.storeAway) }
	port := func() { s.setPort(i, s.stalled[i]) }
	everyPort := func() {
		for each := range s.stores {
			s.setPort(each, false)
		}
	}
	// With this, an operator that has missed writes must go on without those that made them.
	turnabout := func() {
		for each := range s.stores {
			s.setOperator(each, s.stores[each] == nil)
		}
	}
	blows := []func(){operator, operator, operator, zone, zone, restart, machine, store, port, everyPort, turnabout, turnabout, turnabout, s.mend, s.mend}
	blows[s.random.IntN(len(blows))]()
}

// mend ends every fault.
func (s *struckSite) mend() {
	s.setStore(true)
	for i := range s.stores {
		s.setMachine(i, true)
		s.setPort(i, true)
		s.setOperator(i, true)
	}
}

func (s *struckSite) setOperator(i int, up bool) {
	if up == (s.stores[i] != nil) {
		return
	}
	s.note(fmt.Sprint("op", i), up)
	if up {
		s.start(i)
		s.keepRaising(i)
	} else {
		s.stop(i)
	}
}

func (s *struckSite) setMachine(i int, up bool) {
	if up == !s.away[i].Load() {
		return
	}
	s.note(fmt.Sprint("m", i), up)
	if up {
		s.restartHolder(i)
	}
	s.away[i].Store(!up)
}

func (s *struckSite) setPort(i int, up bool) {
	if up == !s.stalled[i] {
		return
	}
	s.note(fmt.Sprint("the way to op", i), up)
	if s.stalled[i] = !up; up {
		s.stalls[i].Unlock()
	} else {
		s.stalls[i].Lock()
	}
}

func (s *struckSite) setStore(up bool) {
	if up == !s.storeAway {
		return
	}
	s.note("the store", up)
	s.storeAway = !up
	s.storeIsAway(!up)
}

func (s *struckSite) note(part string, up bool) {
	s.t.Logf("at %s, %s %s", time.Since(s.began).Round(time.Millisecond), part, map[bool]string{true: "returns", false: "dies"}[up])
}
