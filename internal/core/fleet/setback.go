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
		if earlier++; earlier >= mostSetbacks {
			all = slices.Delete(all, i, i+1)
		}
	}
	return append(all, Setback{machine, keeper, now.UTC().Add(life << min(earlier, mostDoublings))})
}

// Holds reports whether a setback still counts. One that ends later than any could is from a wrong clock.
func (s Setback) Holds(now time.Time) bool {
	left := s.Until.Sub(now)
	return left > 0 && left <= memberSetback<<mostDoublings
}
