package operator

import "runtime/debug"

// roomyGCPercent lets the heap grow to four times what is live. Collecting at twice that takes an
// eighth of the CPU of an operator that has none to spare.
const roomyGCPercent = 300

// headroom trades memory for CPU, from when the operator falls behind until the storm ends.
type headroom struct {
	taken bool
	usual int
}

func (h *headroom) adjust(behind, stormy bool) {
	switch {
	case behind && !h.taken:
		h.taken, h.usual = true, debug.SetGCPercent(roomyGCPercent)
	case !behind && !stormy && h.taken:
		h.taken = false
		debug.SetGCPercent(h.usual)
	}
}
