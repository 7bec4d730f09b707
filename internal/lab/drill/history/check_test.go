package history

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

// store is a correct cluster that records a history, for tests to spoil.
type store struct {
	History
	now      time.Duration
	era      Era
	token    Token
	revision fleet.Revision
}

func era(g fleet.Generation) Era { return Era{fleet.EtcdClusterID(100 + g), g.FirstTerm() + 1} }

func newStore() *store {
	return &store{era: era(1), revision: 1, History: History{
		Watches: []Watch{{From: 2}}, Final: &Final{BaseRevision: 1, Keys: map[string]Cell{}},
	}}
}

// do runs a request after all earlier ones, and returns its record.
func (s *store) do(kind Kind, key string) *Op {
	s.now += time.Second
	o := Op{Kind: kind, Key: key, Start: s.now, End: s.now + time.Millisecond, Answered: true, Era: s.era}
	if o.Wrote = kind.Writes(); o.Wrote {
		s.token++
		s.revision++
		o.Token, o.Expect = s.token, s.Final.Keys[key].Revision
		e := Event{key, Cell{s.token, s.revision}, s.era}
		w := &s.Watches[len(s.Watches)-1]
		s.Final.Keys[key], s.Final.Log, w.Events = e.Cell, append(s.Final.Log, e), append(w.Events, e)
	} else {
		o.Saw = s.Final.Keys[key]
	}
	o.Revision = s.revision
	s.Ops = append(s.Ops, o)
	return &s.Ops[len(s.Ops)-1]
}

func timeOut(o *Op) {
	*o = Op{Kind: o.Kind, Key: o.Key, Token: o.Token, Expect: o.Expect, Start: o.Start, End: o.End}
}

// forget drops writes from the cluster, and not from its clients' memory.
func (s *store) forget(revisions ...fleet.Revision) {
	s.Final.Log = slices.DeleteFunc(s.Final.Log, func(e Event) bool { return slices.Contains(revisions, e.Revision) })
	clear(s.Final.Keys)
	for _, e := range s.Final.Log {
		s.Final.Keys[e.Key] = e.Cell
	}
}

func (s *store) override(guaranteed fleet.Revision) {
	g := s.era.Term.Generation()
	s.Overrides, s.era, s.revision = append(s.Overrides, Override{g, guaranteed}), era(g+1), s.revision+1000
	s.Final.Base, s.Final.BaseRevision, s.Final.Log = maps.Clone(s.Final.Keys), s.revision, nil
	s.Watches[len(s.Watches)-1].Compacted = true
	s.Watches = append(s.Watches, Watch{From: s.revision + 1})
}

// busy has writes at revisions 2 to 6.
func busy() *store {
	s := newStore()
	s.do(Put, "a")
	s.do(Swap, "a")
	s.do(Get, "a")
	s.do(Probe, "p1")
	s.do(Probe, "p2")
	s.do(Probe, "p3")
	s.do(SerialRead, "a")
	return s
}

func breaches(v Verdict) (all []Breach) {
	for _, f := range v.Findings {
		all = append(all, f.Breach)
	}
	return all
}

func TestSoundHistoriesPass(t *testing.T) {
	for name, c := range map[string]struct {
		act       func(*store)
		discarded int
	}{
		"no fault":            {act: func(*store) {}},
		"a lossless recovery": {act: func(s *store) { s.era = era(2); s.do(Swap, "a"); s.do(Get, "a") }},
		"a write that timed out and happened": {act: func(s *store) {
			timeOut(s.do(Swap, "a"))
			s.do(Get, "a")
		}},
		"a write that timed out and was seen only at the end": {act: func(s *store) { timeOut(s.do(Put, "a")) }},
		"a write that happened long after its time-out": {act: func(s *store) {
			s.do(Get, "a")
			o := s.do(Put, "a")
			timeOut(o)
			o.Start, o.End = 1, 2
			s.do(Get, "a")
		}},
		"thousands of writes that timed out and never happened": {act: func(s *store) {
			for i := range 5000 {
				s.Ops = append(s.Ops, Op{Kind: Put, Key: "a", Token: Token(1000 + i), Start: 1, End: 2})
			}
		}},
		"a swap that lost a race": {act: func(s *store) {
			o := s.do(Get, "a")
			o.Kind, o.Token, o.Expect = Swap, 99, 2
		}},
		"an override that drops a suffix": {discarded: 2, act: func(s *store) {
			s.forget(5, 6)
			s.override(4)
			s.do(Get, "a")
			s.do(Swap, "a")
		}},
		"an override that moves a write past its guarantee": {discarded: 1, act: func(s *store) {
			s.forget(6)
			s.Final.Keys["p2"] = Cell{s.Final.Keys["p2"].Token, 900}
			s.override(4)
		}},
		"an override that brings back an older value": {discarded: 4, act: func(s *store) {
			s.forget(3, 4, 5, 6)
			s.override(2)
			s.do(Get, "a")
		}},
		"silence while blocked": {act: func(s *store) {
			s.Silent = []Window{{s.now + 1, Never}}
			s.Ops, s.Final = append(s.Ops, Op{Kind: Get, Key: "a", Start: s.now + 2, End: s.now + 3}), nil
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := busy()
			c.act(s)
			v := Check(&s.History, time.Minute)
			require.Empty(t, v.Findings)
			require.Equal(t, c.discarded, v.Discarded)
			require.GreaterOrEqual(t, v.Acknowledged, 5)
		})
	}
}

func TestEachBreachIsFound(t *testing.T) {
	for name, c := range map[string]struct {
		want  Breach
		spoil func(*store)
	}{
		"the last write is gone":       {LostWrite, func(s *store) { s.forget(6) }},
		"an overwritten write is gone": {LostWrite, func(s *store) { s.forget(2) }},
		"a lost write's revision is reused": {LostWrite, func(s *store) {
			s.forget(6)
			s.revision--
			s.do(Put, "b")
		}},
		"an override drops a guaranteed write": {LostWrite, func(s *store) { s.forget(5, 6); s.override(5) }},
		"an override leaves a hole":            {LostWrite, func(s *store) { s.forget(5); s.override(3) }},
		"an override moves a guaranteed write": {LostWrite, func(s *store) {
			s.Final.Keys["p2"] = Cell{s.Final.Keys["p2"].Token, 900}
			s.override(5)
		}},
		"a write after an override is gone": {LostWrite, func(s *store) {
			s.override(6)
			s.forget(s.do(Put, "b").Revision)
		}},
		"a read of an old value":         {NotLinearizable, func(s *store) { s.do(Get, "a").Saw = Cell{1, 2} }},
		"the same with no final state":   {NotLinearizable, func(s *store) { s.do(Get, "a").Saw, s.Final = Cell{1, 2}, nil }},
		"a read of a garbled value":      {NotLinearizable, func(s *store) { s.do(Get, "a").Saw.Token = Garbled }},
		"a swap that should have failed": {NotLinearizable, func(s *store) { s.do(Swap, "a").Expect = 2 }},
		"a swap that should have written": {NotLinearizable, func(s *store) {
			o := s.do(Get, "a")
			o.Kind, o.Expect = Swap, o.Saw.Revision
		}},
		"a write seen before it was sent": {NotLinearizable, func(s *store) {
			timeOut(s.do(Put, "a"))
			o := s.do(Get, "a")
			o.Start, o.End = s.now-1500*time.Millisecond, s.now-1400*time.Millisecond
		}},
		"a write that was read, never acknowledged, then lost": {NotLinearizable, func(s *store) {
			timeOut(s.do(Put, "a"))
			s.do(Get, "a")
			s.forget(7)
		}},
		"a stale serializable read": {StaleRead, func(s *store) { s.do(SerialRead, "a").Revision = 5 }},
		"a read at an old revision": {RevisionBack, func(s *store) { s.do(Get, "a").Revision = 5 }},
		"an override that reuses revisions": {RevisionBack, func(s *store) {
			s.forget(5, 6)
			s.revision = 4 - 1000
			s.override(4)
			s.do(Put, "b")
		}},
		"two writes at one revision": {RevisionBack, func(s *store) {
			s.now = 0
			s.do(Put, "b").Revision = 2
		}},
		"the old generation writes again": {TwoGenerations, func(s *store) {
			s.do(Put, "b").Era = era(2)
			s.do(Put, "c")
		}},
		"the old generation reads again": {TwoGenerations, func(s *store) {
			s.do(Put, "b").Era = era(2)
			s.do(Get, "b")
		}},
		"one generation with two IDs": {TwoGenerations, func(s *store) { s.do(Put, "b").Era.Cluster = 7 }},
		"the old generation answers under the ID that was carried on": {TwoGenerations, func(s *store) {
			s.do(Put, "b").Era.Term = era(2).Term
			s.do(Get, "b")
		}},
		"an ID comes back": {TwoGenerations, func(s *store) {
			s.do(Put, "b").Era = era(2)
			s.do(Put, "b").Era.Term = era(3).Term
		}},
		"an ID outlives an override": {TwoGenerations, func(s *store) {
			s.override(6)
			s.do(Put, "b").Era.Cluster = era(1).Cluster
		}},
		"a watch skips a write":      {WatchGap, func(s *store) { s.Watches[0].Events = slices.Delete(s.Watches[0].Events, 1, 2) }},
		"a watch stops short":        {WatchGap, func(s *store) { s.Watches[0].Events = s.Watches[0].Events[:4] }},
		"a watch repeats a write":    {WatchGap, func(s *store) { s.Watches[0].Events = append(s.Watches[0].Events, s.Final.Log[4]) }},
		"a watch gets another value": {WatchGap, func(s *store) { s.Watches[0].Events[0].Token = 77 }},
		"a recovery compacts": {WatchGap, func(s *store) {
			s.Watches[0].Compacted = true
			s.Watches = append(s.Watches, Watch{From: 7})
		}},
		"a watch is not told of an override": {WatchGap, func(s *store) {
			s.override(6)
			s.Watches = []Watch{{From: 2, Events: s.Watches[0].Events}}
			s.do(Put, "b")
		}},
		"preloaded keys differ":        {DamagedData, func(s *store) { s.Final.BadPreload = 1 }},
		"a key disagrees with the log": {DamagedData, func(s *store) { delete(s.Final.Keys, "p1") }},
		"a write is applied twice": {DamagedData, func(s *store) {
			s.Final.Log = append(s.Final.Log, Event{Key: "a", Cell: Cell{1, 7}})
			s.Final.Keys["a"] = Cell{1, 7}
		}},
		"an answer while blocked": {AnsweredBlocked, func(s *store) {
			s.Silent = []Window{{s.now + 1, Never}}
			s.do(SerialRead, "a")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := busy()
			c.spoil(s)
			require.Contains(t, breaches(Check(&s.History, time.Minute)), c.want)
		})
	}
}

func TestAnUndecidedSearchIsNotAPass(t *testing.T) {
	require.Equal(t, []Breach{CheckerTimeout}, breaches(Check(&busy().History, 0)))
}

// probes makes one a second from a pattern: '+' is acknowledged in 100 ms, and '.' times out.
func probes(pattern string) []Op {
	var ops []Op
	for i, c := range pattern {
		at := time.Duration(i) * time.Second
		ops = append(ops, Op{Kind: Probe, Key: fmt.Sprint(i), Start: at, End: at + 100*time.Millisecond, Answered: c == '+'})
	}
	return ops
}

func TestTimeToWritable(t *testing.T) {
	const ms = time.Millisecond
	fault := Window{1900 * ms, 2050 * ms}
	for pattern, want := range map[string]time.Duration{
		"++...+++++":        3200 * ms,
		"+++..+++++":        3200 * ms, // one probe got in ahead of the fault
		"++..++.+++++":      5200 * ms, // a short spell doesn't count
		"++.+++++..+.+++++": 1200*ms + 4100*ms,
		"+++++++++":         1200 * ms,
		"++.......":         Never,
		"++...++":           Never,
		"++.+++++.":         Never,
	} {
		require.Equal(t, want, Total(Outages(probes(pattern), fault, 3*time.Second)), pattern)
	}
}

func TestAFaultThatIsSlowToInjectIsTimedByTheProbeThatMetIt(t *testing.T) {
	const ms = time.Millisecond
	fault := Window{900 * ms, 5500 * ms}
	writable := func(ops []Op) time.Duration { return Total(Outages(ops, Pinpoint(ops, fault), 3*time.Second)) }
	held := probes("++++++++++++")
	held[2].End = 2900 * ms // no probe fails, and one got in ahead of the fault
	require.Equal(t, 2000*ms, writable(held))
	require.Equal(t, 2200*ms, writable(probes("++.+++++++++")))
	require.Equal(t, 7200*ms, writable(probes("++++++..++++++")), "it struck at the very end")
	require.Equal(t, Never, writable(probes("++..........")))
}

func TestALateAnswerIsAnOutage(t *testing.T) {
	const ms = time.Millisecond
	ops := probes("++.++++++++++")
	ops[0].End, ops[8].End, ops[9].End, ops[11].End = 900*ms, 9400*ms, 9500*ms, 11250*ms
	outages := Outages(ops, Window{1900 * ms, 1950 * ms}, 3*time.Second)
	require.Equal(t, []Window{{1900 * ms, 3100 * ms}, {8000 * ms, 9500 * ms}}, WithLate(outages, ops))
}

func TestOnlyALaterWaitThatWouldNotHaveBeenLateIsTheClients(t *testing.T) {
	const ms = time.Millisecond
	outages := []Window{{0, 500 * ms}, {1000 * ms, 1500 * ms}, {2000 * ms, 2600 * ms}, {3000 * ms, 3100 * ms}, {4000 * ms, Never}}
	heldUp := []Window{{2000 * ms, 2200 * ms}, {0, 1100 * ms}, {1300 * ms, 1450 * ms}, {2100 * ms, 2300 * ms}, {4000 * ms, 9000 * ms}}
	require.Equal(t, outages[1:2], OfClient(outages, heldUp))
	require.Empty(t, OfClient(outages, nil))
}

func TestAFailureIsNamedByItsCause(t *testing.T) {
	for text, want := range map[string]string{
		"time-out": "time-out",
		"rpc error: code = Unavailable desc = error reading from server: read tcp 127.0.0.1:4->127.0.0.1:5: read: connection reset by peer": "connection cut",
		"rpc error: code = Unavailable desc = etcdserver: leader changed":                                                                   "etcdserver: leader changed",
	} {
		require.Equal(t, want, Op{Error: text}.Cause())
	}
}

func TestLongestWait(t *testing.T) {
	require.Equal(t, 3100*time.Millisecond, LongestWait(probes("+.+...++"), 0))
	require.Equal(t, Never, LongestWait(probes("++."), 0))
}

func TestOneClusterThatNeverRecoversIsTheP99OfSixty(t *testing.T) {
	times := append(slices.Repeat([]time.Duration{time.Second}, 59), Never)
	require.Equal(t, Never, Quantile(times, 0.99))
	require.Equal(t, time.Second, Quantile(times, 0.5))
}
