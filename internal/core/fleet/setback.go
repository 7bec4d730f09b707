package fleet

import (
	"slices"
	"time"
)

// Setback says that a machine which was alive failed one of a cluster's tries, so that the next goes elsewhere.
// The fault may be the machine's, a link's or neither's, so it only ever makes a machine a worse choice.
type Setback struct {
	Machine MachineID `json:"machine"`
	// Keeper is set if the try was a mirror. That is cheap, and fails for less, so it counts only against other mirrors.
	Keeper bool      `json:"keeper,omitempty"`
	Until  time.Time `json:"until"`
	// Volume is that of the member that failed there.
	Volume VolumeID `json:"volume,omitzero"`
}

// Setbacks are a cluster's last few.
type Setbacks []Setback

const (
	// A first setback lasts for several tries of its kind. Each further one lasts twice as long, up to
	// mostDoublings times, so that the tries come to a machine that works before the first is forgotten.
	memberSetback, keeperSetback = 5 * time.Minute, 30 * time.Second
	mostDoublings                = 6
	// One that has ended still lengthens new ones for setbackEcho.
	setbackEcho = time.Hour
	// mostSetbacks of each kind are kept.
	mostSetbacks = 12
)

// With returns the setbacks with a new one.
func (all Setbacks) With(machine MachineID, keeper bool, now time.Time) Setbacks {
	all = slices.DeleteFunc(slices.Clone(all), func(s Setback) bool { return now.Sub(s.Until) > setbackEcho })
	life, earlier := memberSetback, 0
	if keeper {
		life = keeperSetback
	}
	for i := len(all) - 1; i >= 0; i-- {
		if all[i].Keeper != keeper {
			continue
		}
		earlier++
		if earlier >= mostSetbacks {
			all = slices.Delete(all, i, i+1)
		}
	}
	return append(all, Setback{Machine: machine, Keeper: keeper, Until: now.UTC().Add(life << min(earlier, mostDoublings))})
}

// WithMember returns the setbacks with one for a member, in place of any that it has had on that machine.
// The fault may be its volume's, so a second failure says no more of the machine than the first.
func (all Setbacks) WithMember(v VolumeID, machine MachineID, now time.Time) Setbacks {
	all = slices.DeleteFunc(slices.Clone(all), func(s Setback) bool { return s.Volume == v && s.Machine == machine })
	all = all.With(machine, false, now)
	all[len(all)-1].Volume = v
	return all
}

// Against reports whether a setback counts in a cluster's choices. A member's lasts while its volume waits to be
// deleted, for up to setbackEcho longer: the cluster is not whole yet, and its tries must not go round in a circle.
func (s Setback) Against(c *Cluster, now time.Time) bool {
	return s.Holds(now) || now.Sub(s.Until).Abs() <= setbackEcho &&
		slices.ContainsFunc(c.Retired, func(r Retired) bool { return r.Volume == s.Volume && !r.Keep })
}

// Holds reports whether a setback still counts. One that ends later than any could is from a wrong clock.
func (s Setback) Holds(now time.Time) bool {
	left := s.Until.Sub(now)
	return left > 0 && left <= memberSetback<<mostDoublings
}
