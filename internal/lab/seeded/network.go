package seeded

import "time"

// host is a place on the network: the machines come first, then the operators, then the ledger.
type host int

const (
	zones, machinesPerZone = 3, 3
	maxOperators           = 3

	firstOperator host = zones * machinesPerZone
	ledgerHost         = firstOperator + maxOperators
	hosts              = ledgerHost + 1
)

type network struct {
	// cuts counts the partitions that stop what one host sends to another.
	cuts [hosts][hosts]int
	// With spareKeepers, they are between members, and no mirror's link goes through them.
	spareKeepers bool
	// While lossy, Raft's messages are lost and reordered. While chaotic, commands, replies and
	// reports come late, twice or never.
	lossy, chaotic int
	// A loose network is worse than etcd's for the whole run: Raft's messages overtake each other, and a
	// twin that is cut off takes half of those for its successor.
	loose bool
	// due is when the last message on each of Raft's streams arrives.
	due [firstOperator][firstOperator][2]time.Duration
}

func (n *network) carries(from, to host) bool { return n.cuts[from][to] == 0 }

func (n *network) joins(a, b host) bool { return n.carries(a, b) && n.carries(b, a) }

// cut stops what one side sends to the other, and returns what mends it.
func (n *network) cut(from, to []host) (mend func()) {
	add := func(delta int) {
		for _, a := range from {
			for _, b := range to {
				n.cuts[a][b] += delta
			}
		}
	}
	add(1)
	return func() { add(-1) }
}

func (w *world) latency() time.Duration { return w.between(ms/2, 4*ms) }

// inOrder holds a Raft message behind the last on its stream. etcd has one for entries and one for the rest.
func (w *world) inOrder(from, to host, entries bool, delay time.Duration) time.Duration {
	due := &w.net.due[from][to][0]
	if entries {
		due = &w.net.due[from][to][1]
	}
	*due = max(*due, w.now+delay)
	return *due - w.now
}

// send delivers a command, a reply or a report. It reports whether that is on its way.
func (w *world) send(from host, to *actor, do func()) bool {
	if to.dead || !w.net.carries(from, to.host) {
		return false
	}
	delay := w.latency()
	if w.net.chaotic > 0 {
		switch w.rand.IntN(12) {
		case 0:
			w.count("message lost")
			return false
		case 1:
			w.count("message late")
			delay = w.lateness()
		case 2, 3:
			w.count("message twice")
			w.after(to, w.lateness(), do)
		}
	}
	w.after(to, delay, do)
	return true
}

func (w *world) lateness() time.Duration {
	return w.between(0, pick(w, []time.Duration{300 * ms, 3 * time.Second, 20 * time.Second, 2 * time.Minute}))
}

// answers reports whether a question asked now would get its answer in time.
func (w *world) answers(from host, to *actor) bool {
	return to.awake() && w.net.joins(from, to.host) && (w.net.chaotic == 0 || !w.chance(0.05))
}
