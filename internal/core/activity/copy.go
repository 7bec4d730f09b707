package activity

import (
	"time"

	"requorum/internal/core/fleet"
)

// Copy is a database on its way to a volume.
type Copy struct {
	Volume fleet.VolumeID `json:"volume"`
	// From is the member that sends it. It is zero for the backup store.
	From fleet.MemberID `json:"from,omitzero"`
	// Bytes have arrived, of Total. That is zero if the sender has not said.
	Bytes int64 `json:"bytes"`
	Total int64 `json:"total"`
	// Rate is in bytes a second, over the last few seconds. It is zero if nothing has arrived in them.
	Rate int64 `json:"rate"`
	// Installing is set once all of it has arrived.
	Installing bool `json:"installing,omitzero"`
}

// Lacks is how many bytes have yet to arrive.
func (c Copy) Lacks() int64 {
	if c.Installing {
		return 0
	}
	return max(c.Total-c.Bytes, 0)
}

// TimeFor is how long some bytes take at a rate, in whole seconds. It is zero if there are none, or there is no rate.
func TimeFor(bytes, rate int64) time.Duration {
	const longest = 1000 * time.Hour // a copy that crawls must not overflow
	if bytes <= 0 || rate <= 0 {
		return 0
	}
	return time.Duration(min((bytes+rate-1)/rate, int64(longest/time.Second))) * time.Second
}

// paceWindow is the least time that a rate is taken over, once a copy has lasted that long.
const paceWindow = 5 * time.Second

// Pace finds the recent rate of a count that grows. The zero value has seen none.
type Pace struct{ older, newer paceMark }

type paceMark struct {
	at    time.Time
	bytes int64
}

// See takes the count at some time, and returns its rate. A count that has fallen begins afresh.
func (p *Pace) See(bytes int64, now time.Time) int64 {
	switch mark := (paceMark{now, bytes}); {
	case p.older.at.IsZero() || bytes < p.newer.bytes:
		p.older, p.newer = mark, mark
	case now.Sub(p.newer.at) >= paceWindow:
		p.older, p.newer = p.newer, mark
	}
	if !now.After(p.older.at) {
		return 0
	}
	return int64(float64(bytes-p.older.bytes) / now.Sub(p.older.at).Seconds())
}
