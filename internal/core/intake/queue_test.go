package intake

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const ms = time.Millisecond

// model is a member on fake time. It works through the calls that it has begun in their order, whether or not their
// callers are still there, and each is answered a fixed delay after that.
type model struct {
	Queue
	now      time.Duration
	capacity int // calls a second
	delay    time.Duration
	stalled  bool
	sent     int64

	credit      float64
	begun, done []*request
	open        []*request
	// ends counts the calls by their end, since it was last cleared.
	ends     map[string]int
	waits    []time.Duration
	mostHeld int64
}

type request struct {
	Call
	size               int64
	made, due, leaveAt time.Duration
	over               bool
	then               func(end string)
}

func newModel(capacity int, delay time.Duration) *model {
	return &model{capacity: capacity, delay: delay, ends: map[string]int{}}
}

var names = map[Verdict]string{Late: "late", Full: "full", Stuck: "stuck"}

// offer makes a call of 1 KB, with whatever changes are given.
func (m *model) offer(client *Client, timeout time.Duration, changes ...func(*request)) {
	r := &request{Call: Call{Client: client, Bytes: 2 << 20, Timeout: timeout}, size: 1 << 10, made: m.now}
	if timeout > 0 {
		r.leaveAt = m.now + timeout
	}
	for _, change := range changes {
		change(r)
	}
	r.Decided = func(v Verdict) {
		if v == Begin {
			m.begun = append(m.begun, r)
		} else {
			m.finish(r, names[v])
		}
	}
	m.sent += min(r.size, Window)
	if m.Refuses(&r.Call, m.now) != 0 {
		m.finish(r, "refused at once")
		return
	}
	m.open = append(m.open, r)
	if m.Arrive(&r.Call, m.now) {
		r.Decided(Begin)
	}
	m.settle()
}

func (m *model) finish(r *request, end string) {
	r.over = true
	m.ends[end]++
	if end == "answered" {
		m.waits = append(m.waits, m.now-r.made)
	}
	if r.then != nil {
		defer r.then(end)
	}
}

// settle reads the requests of the calls that have begun.
func (m *model) settle() {
	for again := true; again; {
		again = false
		m.Decide(m.now, m.sent)
		for i := len(m.begun) - 1; i >= 0 && m.begun[i].stage != working; i-- {
			if r := m.begun[i]; r.stage == reading {
				m.Read(&r.Call, r.size, m.now)
				again = true
			}
		}
	}
	m.mostHeld = max(m.mostHeld, m.bytes)
}

// run lets time pass, and calls each once every millisecond.
func (m *model) run(d time.Duration, each func()) {
	for end := m.now + d; m.now < end; {
		m.now += ms
		for m.credit = min(m.credit, 1) + float64(m.capacity)/1000; !m.stalled && m.credit >= 1 && len(m.begun) > 0; m.credit-- {
			m.begun[0].due = m.now + m.delay
			m.begun, m.done = m.begun[1:], append(m.done, m.begun[0])
		}
		for ; len(m.done) > 0 && m.done[0].due <= m.now; m.done = m.done[1:] {
			if r := m.done[0]; !r.over {
				m.End(&r.Call, Answered, m.now)
				m.finish(r, "answered")
			}
		}
		if m.now%(10*ms) == 0 {
			m.open = slices.DeleteFunc(m.open, func(r *request) bool { return r.over })
			for _, r := range m.open {
				if !r.over && r.leaveAt > 0 && m.now >= r.leaveAt {
					m.End(&r.Call, Abandoned, m.now)
					m.finish(r, "timed out")
				}
			}
		}
		m.settle()
		if each != nil {
			each()
		}
	}
}

// at returns a function for run that makes so many calls a second, at random times.
func at(rate int, call func()) func() {
	random, next := rand.New(rand.NewPCG(1, 2)), 0.0
	return func() {
		for next -= float64(rate) / 1000; next < 0; next += random.ExpFloat64() {
			call()
		}
	}
}

func (m *model) forget() { m.ends, m.waits = map[string]int{}, nil }

func TestFourTimesTheCapacityIsAnsweredAtCapacityAndTheRestIsRefusedAtOnce(t *testing.T) {
	for _, capacity := range []int{100, 400, 5000} {
		for _, timeout := range []time.Duration{500 * ms, time.Second, 5 * time.Second} {
			m, client := newModel(capacity, 5*ms), new(Client)
			load := at(4*capacity, func() { m.offer(client, timeout) })
			m.run(2*timeout+5*time.Second, load)
			m.forget()
			m.run(5*time.Second, load)
			assert.Greater(t, m.ends["answered"], 5*capacity*95/100, "%d a second, %s: %v", capacity, timeout, m.ends)
			assert.Greater(t, m.ends["refused at once"], 15*capacity*85/100, "%d a second, %s: %v", capacity, timeout, m.ends)
		}
	}
}

func TestAnOverloadIsRememberedThroughAMomentWithNoQueueButNoLonger(t *testing.T) {
	for gap, remembered := range map[time.Duration]bool{700 * ms: true, 2 * time.Second: false} {
		m, client := newModel(400, 5*ms), new(Client)
		load := at(1600, func() { m.offer(client, time.Second) })
		m.run(5*time.Second, load)
		m.run(gap, nil)
		require.Zero(t, m.waiting)
		m.forget()
		m.run(500*ms, load)
		assert.Equal(t, remembered, m.ends["refused at once"] > 0, m.ends)
	}
}

func TestCallersThatStateNoTimeOutAreJudgedByWhenTheyLeave(t *testing.T) {
	m := newModel(400, 5*ms)
	load := at(1600, func() { m.offer(new(Client), time.Second, func(r *request) { r.Timeout, r.Unstated = 0, true }) })
	m.run(4*time.Second, load)
	m.forget()
	m.run(5*time.Second, load)
	assert.Greater(t, m.ends["answered"], 1900, m.ends)
	assert.Less(t, m.ends["timed out"], 50, m.ends)
}

func TestABurstWithRetriesIsOverSoonAfterItsLastRetries(t *testing.T) {
	m, client := newModel(400, 5*ms), new(Client)
	retries := map[time.Duration][]int{}
	try := func(n int) {
		m.offer(client, time.Second, func(r *request) {
			r.then = func(end string) {
				if end != "answered" && n < 4 {
					retries[m.now+100*ms] = append(retries[m.now+100*ms], n+1)
				}
			}
		})
	}
	load := func(rate int) func() {
		fresh := at(rate, func() { try(1) })
		return func() {
			fresh()
			for _, n := range retries[m.now] {
				try(n)
			}
		}
	}
	m.run(3*time.Second, load(1000))
	m.run(1100*ms, load(200))
	m.forget()
	m.run(time.Second, load(200))
	assert.Len(t, m.ends, 1, m.ends)
	assert.Less(t, slices.Max(m.waits), 100*ms)
}

func TestAnOverloadIsFoundBeforeAnyCallerGivesUp(t *testing.T) {
	for _, times := range []int{2, 3, 4} {
		m, client := newModel(750, 5*ms), new(Client)
		m.run(3*time.Second, at(times*750, func() { m.offer(client, time.Second) }))
		assert.Zero(t, m.ends["timed out"], "%d times the capacity: %v", times, m.ends)
		assert.Greater(t, m.ends["answered"], 3*750*95/100)
	}
}

func TestAnImpatientClientHasNobodyElseRefused(t *testing.T) {
	m, client, idle, ends := newModel(1000, 5*ms), new(Client), 800, map[string]int{}
	writers := func() {
		for range idle {
			idle--
			m.offer(client, time.Second, func(r *request) { r.then = func(end string) { idle++; ends[end]++ } })
		}
	}
	m.run(2*time.Second, writers)
	m.run(5*time.Second, func() { writers(); m.offer(client, 10*ms) })
	assert.Len(t, ends, 1, ends)
}

func TestWorkThatFitsIsNeverRefused(t *testing.T) {
	t.Run("a burst that takes most of its time-out", func(t *testing.T) {
		m, client := newModel(3000, 5*ms), new(Client)
		m.run(time.Second, at(12000, func() { m.offer(client, 5*time.Second) }))
		m.run(5*time.Second, nil)
		assert.Len(t, m.ends, 1, m.ends)
	})
	t.Run("writers that each wait for most of their time-out", func(t *testing.T) {
		m, client, idle := newModel(1000, 5*ms), new(Client), 800
		m.run(10*time.Second, func() {
			for ; idle > 0; idle-- {
				m.offer(client, time.Second, func(r *request) { r.then = func(string) { idle++ } })
			}
		})
		assert.Len(t, m.ends, 1, m.ends)
		assert.Greater(t, m.ends["answered"], 9900)
	})
	t.Run("calls that a stall holds up", func(t *testing.T) {
		m, client := newModel(2000, 5*ms), new(Client)
		load := at(1000, func() { m.offer(client, 5*time.Second) })
		for range 3 {
			m.stalled = true
			m.run(2*time.Second, load)
			m.stalled = false
			m.run(3*time.Second, load)
		}
		assert.Len(t, m.ends, 1, m.ends)
	})
	t.Run("the clean-up of a lock, which has no time-out, in an overload", func(t *testing.T) {
		m, client, ends := newModel(400, 5*ms), new(Client), map[string]int{}
		flood := at(4000, func() { m.offer(client, time.Second) })
		cleanUps := at(20, func() { m.offer(client, 0, func(r *request) { r.then = func(end string) { ends[end]++ } }) })
		m.run(10*time.Second, func() { flood(); cleanUps() })
		assert.Len(t, ends, 1, ends)
		assert.Greater(t, ends["answered"], 100)
	})
}

func TestASlowDiskOrALongLinkKeepsItsPeak(t *testing.T) {
	for _, delay := range []time.Duration{20 * ms, 150 * ms, 400 * ms} {
		m, client := newModel(5000, ms), new(Client)
		load := at(4500, func() { m.offer(client, 0) })
		m.run(time.Second, load)
		m.delay = delay
		m.run(30*delay+time.Second, load)
		m.forget()
		m.run(2*time.Second, load)
		assert.Greater(t, m.ends["answered"], 8500, "%s: %v, %+v", delay, m.ends, m.Load())
	}
}

func TestAFloodDelaysMostlyItsOwnClient(t *testing.T) {
	m, flooder, quiet := newModel(400, 5*ms), new(Client), new(Client)
	var waits []time.Duration
	flood := at(4000, func() { m.offer(flooder, 0) })
	calls := at(20, func() {
		m.offer(quiet, time.Second, func(r *request) {
			r.then = func(end string) {
				require.Equal(t, "answered", end)
				waits = append(waits, m.now-r.made)
			}
		})
	})
	m.run(10*time.Second, func() { flood(); calls() })
	assert.Less(t, slices.Max(waits[len(waits)/2:]), 3*prompt)
	assert.LessOrEqual(t, m.waiting, int(LongestWait.Seconds())*410)
}

func TestMemoryIsBounded(t *testing.T) {
	large := func(r *request) { r.size = 1 << 20 }
	m, client := newModel(100, 5*ms), new(Client)
	for range 1000 {
		m.offer(client, 0, large)
	}
	m.run(11*time.Second, nil)
	assert.Equal(t, map[string]int{"answered": 1000}, m.ends)
	assert.LessOrEqual(t, m.mostHeld, int64(MostBytes+clientBytes))

	m.stalled = true
	for range 10000 {
		m.offer(client, 0, large)
	}
	assert.LessOrEqual(t, m.waiting*Window, MostUnread+Window)

	m, client = newModel(100, 5*ms), new(Client)
	for range 2 * MostWaiting {
		m.offer(client, 0)
	}
	assert.Equal(t, MostWaiting, m.waiting)
	m.offer(new(Client), 0)
	assert.Equal(t, 1, m.ends["full"], "another client's call takes the place of one of the flood's")
	assert.Equal(t, MostWaiting-1, client.waiting)
}

func TestRequestsThatArriveAfterTheirCallsAreBoundedToo(t *testing.T) {
	m, client := newModel(100, 5*ms), new(Client)
	for range 10000 {
		m.offer(client, 0)
	}
	m.sent += 10000 * Window
	m.settle()
	assert.Equal(t, MostUnread/Window, m.waiting)
}

func TestAMemberThatAnswersNobodySendsItsQueueBack(t *testing.T) {
	m, client := newModel(1000, 5*ms), new(Client)
	m.stalled = true
	for range 1000 {
		m.offer(client, 0)
	}
	m.run(StuckAfter-ms, nil)
	assert.Empty(t, m.ends)
	m.run(ms, nil)
	assert.Equal(t, map[string]int{"stuck": 1000 - firstWidth}, m.ends)
}

func TestClientsThatNeverSendTheirRequestsHoldUpNobodyForLong(t *testing.T) {
	var q Queue
	begun := map[*Client]int{}
	call := func(client *Client) {
		c := &Call{Client: client, Bytes: 2 << 20, Decided: func(Verdict) { begun[client]++ }}
		if q.Arrive(c, 0) {
			begun[client]++
		}
		q.Decide(0, 0)
	}
	dead, live := make([]Client, 4), new(Client)
	for i := range dead {
		for range 100 {
			call(&dead[i])
		}
		assert.Equal(t, 4, begun[&dead[i]])
	}
	call(live)
	assert.Zero(t, begun[live])
	q.Decide(slowBody, 0)
	assert.Equal(t, 1, begun[live])
	assert.Equal(t, 4, begun[&dead[0]], "what a slow client holds stays bounded")
}

func TestEverythingIsGivenBack(t *testing.T) {
	m, clients, random := newModel(500, 5*ms), make([]Client, 5), rand.New(rand.NewPCG(3, 4))
	m.run(5*time.Second, at(3000, func() {
		m.offer(&clients[random.IntN(len(clients))], time.Duration(random.IntN(20))*50*ms, func(r *request) { r.size = random.Int64N(1 << 20) })
	}))
	m.run(20*time.Second, nil)
	assert.Equal(t, Load{Width: m.width.calls()}, m.Load())
	assert.Empty(t, slices.Concat(m.arrivals, m.readers))
	assert.Zero(t, m.clients)
	for _, c := range clients {
		assert.Empty(t, c.calls)
		assert.Zero(t, c.reserved)
	}
}
