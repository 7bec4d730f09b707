// Package intake decides which of a tenant's calls a member works on, which wait, and which it refuses.
//
// A member that begins every call at once finishes none of them in time once it is offered too many. So a call first
// waits in a Queue, with its request unread, and only as many are under way as the member can answer promptly (width.go).
// Clients take turns, so that one that floods its cluster delays mostly itself. Waiting alone refuses nothing. A call is
// refused only when its caller would give up before its answer (spell.go), or when the queue's memory is spent.
//
// The package is told the time, as a duration since any fixed moment. Package liveintake runs it in a member.
package intake

import (
	"slices"
	"time"

	"requorum/internal/core/headroom"
)

const (
	// Window is the most that a client can send of a request before the member begins to read it.
	Window = 64 << 10
	// MostWaiting bounds the calls that wait, and MostUnread the bytes that their clients have sent.
	MostWaiting, MostUnread = 1 << 14, 128 << 20
	// A call begins only while the requests that have been read take less than MostBytes, and less than MostReserved is
	// reserved for those that are being read. One client may reserve clientBytes of that.
	MostBytes, MostReserved, clientBytes = 16 << 20, 32 << 20, 8 << 20
	// slowBody is how long a call keeps its place while its request arrives. A client that is slow, or has died,
	// then holds up nobody but itself.
	slowBody = time.Second
	// scouts is how many calls may be under way however many have been abandoned. Their answers show that the way is clear.
	scouts = 4
	// StuckAfter is how long a call waits in a queue that answers nobody. The gate holds a call for as long.
	StuckAfter = 5 * time.Second
)

// Verdict ends a call's wait.
type Verdict int

const (
	// Begin lets the call's request be read.
	Begin Verdict = iota + 1
	// Late refuses a call that could not be answered before its caller gives up.
	Late
	// Full refuses a call because the queue has no memory for it.
	Full
	// Stuck sends a call back because the member has stopped answering, as when it has no quorum. That is no overload.
	Stuck
)

// Outcome is how a call has ended.
type Outcome int

const (
	// Answered means that the caller was still there for the reply.
	Answered Outcome = iota + 1
	// Abandoned means that the caller gave up first.
	Abandoned
	// Untimed means that the call's time says nothing about the load. It failed for want of a quorum, or went on to wait for something else.
	Untimed
)

type stage int

const (
	waiting stage = iota + 1
	reading
	// trickling is reading that has taken longer than slowBody.
	trickling
	working
	ended
)

// A Client is one connection's part of one queue. Its zero value is ready for use.
type Client struct {
	// calls has those that wait, in their order, among some that have left. waiting counts only the former.
	calls   []*Call
	waiting int
	// reserved is the sum of Bytes over the calls whose requests are being read.
	reserved int64
	// lined is set while it is in the queue's turns.
	lined bool
}

// A Call is one request.
type Call struct {
	Client *Client
	// Bytes is the most that its request can take, until it has been read.
	Bytes int64
	// Timeout is how long its caller will wait, or zero if that is for good.
	Timeout time.Duration
	// Unstated marks a call whose caller may have a time-out that its protocol does not state.
	Unstated bool
	// Decided is called once, when the call's wait ends.
	Decided func(Verdict)

	stage stage
	// arrived is when it joined the queue, and since is when it entered its stage.
	arrived, since time.Duration
	// received is the port's count of bytes when it arrived.
	received int64
	// beside is how many calls were under way once it had begun.
	beside int
}

// A Queue has the calls of one kind. Its zero value is ready for use. Every change must be followed by Decide.
type Queue struct {
	width width
	spell spell
	gauge headroom.Gauge
	// turns has the clients that may have a call to begin, the next one first.
	turns []*Client
	// arrivals has the calls that wait, and readers those that are being read, each in their order and among some that have moved on.
	arrivals, readers []*Call
	// clients counts those that have a call waiting.
	waiting, clients, underWay int
	// bytes is the sum of Bytes over the calls that are working, and reserved over those that are reading.
	bytes, reserved int64
	// orphans has, for each call that was abandoned while under way, when it was read. Its entry may still be in Raft's
	// queues, so it keeps its place until a later call has been answered. Otherwise those queues could stay full for good.
	orphans []time.Duration
	// received counts the bytes that the port has had from all clients.
	received int64
	// answered is when a call was last answered.
	answered time.Duration
}

// Load is a queue's state, for its metrics.
type Load struct {
	Waiting, UnderWay, Width int
	Bytes                    int64
	Overloaded               bool
}

// Load returns the queue's state.
func (q *Queue) Load() Load {
	return Load{q.waiting, q.underWay, q.width.calls(), q.bytes + q.reserved, q.spell.overloaded && q.waiting > 0}
}

// Level returns how the callers have lately fared.
func (q *Queue) Level(now time.Duration) headroom.Level { return q.gauge.Level(now) }

// Refuses returns why a call had better not join the queue, or zero.
func (q *Queue) Refuses(c *Call, now time.Duration) Verdict {
	if q.waiting == 0 {
		return 0
	}
	// Before this call, each client has as many turns as its own client has calls.
	ahead := min(q.waiting, (c.Client.waiting+1)*q.clients)
	switch {
	case q.spell.tooLong(ahead, c, q.width.typical):
		q.spell.refuse(c, now)
		q.gauge.Missed(0, now)
		return Late
	case q.overfull(q.waiting+1) && q.hasItsShare(c.Client):
		return Full
	}
	return 0
}

// Arrive takes a call, and reports whether it may begin at once. Otherwise it waits for its verdict.
func (q *Queue) Arrive(c *Call, now time.Duration) (begun bool) {
	c.arrived, c.received = now, q.received
	if q.waiting == 0 && q.hasRoom() && c.Client.reserved < clientBytes {
		q.begin(c, now)
		return true
	}
	if q.waiting == 0 {
		q.spell.resume(now)
	}
	if c.Client.waiting == 0 {
		q.clients++
	}
	c.stage, c.Client.calls, q.arrivals = waiting, append(c.Client.calls, c), append(q.arrivals, c)
	q.waiting++
	c.Client.waiting++
	q.line(c.Client)
	return false
}

// Read gives the true size of a call's request, which has arrived in full.
func (q *Queue) Read(c *Call, bytes int64, now time.Duration) {
	if c.stage != reading && c.stage != trickling {
		return
	}
	q.release(c)
	c.stage, c.since, c.Bytes = working, now, bytes
	q.underWay++
	q.bytes += bytes
}

// LostItsPlace reports whether a call whose request has just arrived must wait for another turn, by Arrive. The room of a
// large request that came slowly has gone to others, and to let all such calls go on at once would exceed the bound on bytes.
func (q *Queue) LostItsPlace(c *Call, bytes int64) bool {
	if c.stage != trickling || bytes <= Window || q.hasRoom() && q.waiting == 0 {
		return false
	}
	q.release(c)
	c.Bytes = bytes
	return true
}

// End takes a call out of the queue, whatever its stage. Only the first end of a call counts.
func (q *Queue) End(c *Call, outcome Outcome, now time.Duration) {
	switch {
	case c.stage == waiting && outcome == Abandoned:
		q.spell.miss(c, now)
		q.gauge.Missed(now-c.arrived, now)
	case c.stage == working && outcome == Abandoned:
		q.spell.miss(c, now)
		q.gauge.Missed(now-c.arrived, now)
		q.width.abandoned(q.underWay + len(q.orphans))
		q.orphans = append(q.orphans[max(0, len(q.orphans)-mostWidth):], c.since)
	case c.stage == working && outcome == Answered:
		q.answered = now
		q.gauge.Answered(now-c.arrived, c.Timeout, now)
		q.orphans = slices.DeleteFunc(q.orphans, func(read time.Duration) bool { return read <= c.since })
		if q.waiting > 0 {
			q.spell.answer(now)
		}
		q.width.answered(now-c.since, c.beside, q.underWay, q.waiting > 0)
	}
	q.release(c)
}

// Decide gives every verdict that is due. It must also be called now and then while calls wait.
func (q *Queue) Decide(now time.Duration, received int64) {
	q.received = received
	q.passSlowBodies(now)
	for q.waiting > 0 && q.hasRoom() && len(q.turns) > 0 {
		q.takeTurn(now)
	}
	q.sendBackStuck(now)
	q.makeRoom()
	q.arrivals, q.readers = tidy(waiting, q.arrivals, q.waiting), tidy(reading, q.readers, q.underWay)
}

func (q *Queue) passSlowBodies(now time.Duration) {
	for q.readers = from(reading, q.readers); len(q.readers) > 0 && now-q.readers[0].since >= slowBody; q.readers = from(reading, q.readers) {
		c := q.readers[0]
		c.stage = trickling
		q.underWay--
		q.reserved -= c.Bytes
	}
}

func (q *Queue) sendBackStuck(now time.Duration) {
	for q.arrivals = from(waiting, q.arrivals); q.waiting > 0 && now-max(q.oldest().arrived, q.answered) >= StuckAfter; q.arrivals = from(waiting, q.arrivals) {
		q.refuse(q.oldest(), Stuck)
	}
}

// makeRoom refuses the newest calls of the clients that have the most.
func (q *Queue) makeRoom() {
	for i := len(q.arrivals) - 1; i >= 0 && q.overfull(q.waiting); i-- {
		if c := q.arrivals[i]; c.stage == waiting && q.hasItsShare(c.Client) {
			q.refuse(c, Full)
		}
	}
}

// takeTurn decides the first call of the next client. A client that can't use its turn is lined up again once it can.
func (q *Queue) takeTurn(now time.Duration) {
	client := q.turns[0]
	q.turns, client.lined = q.turns[1:], false
	if client.waiting == 0 || client.reserved >= clientBytes {
		return
	}
	c := client.calls[0]
	if q.spell.tooLate(c, now) {
		q.spell.troubled = now
		q.gauge.Missed(now-c.arrived, now)
		q.refuse(c, Late)
		return
	}
	q.release(c)
	q.begin(c, now)
	c.Decided(Begin)
}

func (q *Queue) begin(c *Call, now time.Duration) {
	q.underWay++
	q.reserved += c.Bytes
	c.Client.reserved += c.Bytes
	c.stage, c.since, c.beside = reading, now, q.underWay+len(q.orphans)
	q.readers = append(q.readers, c)
}

func (q *Queue) refuse(c *Call, why Verdict) {
	q.release(c)
	c.Decided(why)
}

// release gives back all that a call holds in its stage.
func (q *Queue) release(c *Call) {
	was, client := c.stage, c.Client
	c.stage = ended
	switch was {
	case working:
		q.underWay--
		q.bytes -= c.Bytes
	case reading:
		q.underWay--
		q.reserved -= c.Bytes
		client.reserved -= c.Bytes
	case trickling:
		client.reserved -= c.Bytes
	case waiting:
		q.waiting--
		client.waiting--
		client.calls = tidy(waiting, client.calls, client.waiting)
		if client.waiting == 0 {
			q.clients--
		}
	}
	if q.waiting == 0 {
		q.turns = unline(q.turns)
	}
	q.line(client)
}

func (q *Queue) line(client *Client) {
	if client.waiting > 0 && !client.lined {
		q.turns, client.lined = append(q.turns, client), true
	}
}

func unline(turns []*Client) []*Client {
	for _, client := range turns {
		client.lined = false
	}
	return nil
}

func (q *Queue) hasRoom() bool {
	return (q.underWay+len(q.orphans) < q.width.calls() || q.underWay < scouts) && q.bytes < MostBytes && q.reserved < MostReserved
}

// oldest needs a call that waits.
func (q *Queue) oldest() *Call {
	return q.arrivals[slices.IndexFunc(q.arrivals, func(c *Call) bool { return c.stage == waiting })]
}

// overfull reports whether so many calls may hold too much. Nothing says how much each holds. But that is at most
// a Window, and together they hold no more than the port has received since the oldest of them arrived.
func (q *Queue) overfull(calls int) bool {
	return calls > MostWaiting || calls*Window > MostUnread && q.received-q.oldest().received > MostUnread
}

// hasItsShare reports whether a client has at least the mean number of calls waiting.
func (q *Queue) hasItsShare(client *Client) bool { return client.waiting*q.clients >= q.waiting }

// from drops the calls before the first that is in a stage.
func from(s stage, calls []*Call) []*Call {
	for len(calls) > 0 && calls[0].stage != s {
		calls[0], calls = nil, calls[1:]
	}
	return calls
}

// tidy is from, and also drops the rest of those in other stages once they are the greater part.
func tidy(s stage, calls []*Call, most int) []*Call {
	if len(calls) > 2*most+16 {
		return slices.DeleteFunc(calls, func(c *Call) bool { return c.stage != s })
	}
	return from(s, calls)
}
