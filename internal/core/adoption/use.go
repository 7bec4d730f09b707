package adoption

import (
	"maps"
	"time"

	"requorum/internal/core/fleet"
)

// UsedFor is how long after a call its client is taken to rely on the copy.
const UsedFor = 10 * time.Minute

// Usage is a member's answer to whether it has passed a call on within UsedFor. The zero value is silence.
type Usage struct {
	Answered, InUse bool
	// Fresh is set if its process has never been asked before.
	Fresh bool
}

// Use sums those answers up over time. A member knows of calls only in memory, and takes that with it.
type Use struct {
	// Ever is set once the copy may have had a client.
	Ever bool
	// heard is when each member last answered, and forgot when one was last found to have restarted.
	heard  map[fleet.VolumeID]time.Time
	forgot time.Time
}

// Hear takes one round of the voters' answers, and reports whether a client may rely on the copy.
func (u *Use) Hear(round map[fleet.VolumeID]Usage, now time.Time) (inUse bool) {
	if u.heard == nil {
		u.heard = map[fleet.VolumeID]time.Time{}
		for volume := range round {
			u.heard[volume] = now // as an earlier attempt may have
		}
	}
	maps.DeleteFunc(u.heard, func(_ fleet.VolumeID, at time.Time) bool { return !u.Ever || now.Sub(at) >= UsedFor })
	for volume := range u.heard {
		if inUse = inUse || !round[volume].Answered; round[volume].Fresh {
			u.forgot = now
		}
	}
	for volume, said := range round {
		if said.Answered {
			u.heard[volume], inUse = now, inUse || said.InUse
		}
	}
	u.Ever = u.Ever || inUse
	return inUse || now.Sub(u.forgot) < UsedFor
}
