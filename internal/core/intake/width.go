package intake

import "time"

const (
	// The width is firstWidth until the member has been pressed, and always from leastWidth to mostWidth.
	leastWidth, firstWidth, mostWidth = 8, 256, 4096
	// prompt is how long a call may take once it has begun. That fills etcd's batches, and it is all that Raft's
	// messages, polls, renewals and the agent's calls can find ahead of them.
	prompt = 100 * time.Millisecond
	// On a slow disk or a long link even a few calls take longer than that. A call may then take slack times as long as
	// those do, since it can find one sync under way and then need one at the leader and one at a follower.
	slack = 3
	// memory is about how many calls a mean goes back over.
	memory = 16
)

// width is how many calls may be under way at once. It grows while they are answered within the target, and shrinks
// while they are not, until it is what the member answers in that time.
type width struct {
	// change is the difference from firstWidth.
	change float64
	// typical is the mean time of recent calls. unloaded is that of the calls that had at most leastWidth under way.
	// A width that has shrunk for no gain ends at leastWidth, measures that again, and so finds its way back.
	typical, unloaded time.Duration
}

func (w *width) calls() int { return firstWidth + int(w.change) }

func (w *width) target() time.Duration { return max(prompt, slack*w.unloaded) }

func (w *width) answered(took time.Duration, beside, underWay int, othersWait bool) {
	target := w.target()
	took = min(took, 2*target) // one stall, such as an election, must not count for much
	w.typical += (took - w.typical) / memory
	if beside <= leastWidth {
		w.unloaded += (took - w.unloaded) / memory
	}
	switch spare := 1 - float64(took)/float64(target); {
	case !w.inUse(underWay):
		w.add(min(max(-w.change, -0.5), max(spare, 0))) // back toward firstWidth
	case spare < 0 || othersWait:
		w.add(max(spare, -0.5))
	}
}

func (w *width) abandoned(underWay int) {
	if w.inUse(underWay) {
		w.add(-1)
	}
}

// inUse reports whether enough calls are under way for their time to say anything about the width.
func (w *width) inUse(underWay int) bool { return 2*underWay >= w.calls() }

// add is called for each call, so in one call's time the width can double, or halve if callers still get their answers.
func (w *width) add(calls float64) {
	w.change = min(max(w.change+calls, leastWidth-firstWidth), mostWidth-firstWidth)
}
