package orchestrator

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// WatchWait is the longest that a scheduler holds a Watch that has no news.
const WatchWait = time.Second

// Mark is a place in a scheduler's changes. The zero value is no place.
type Mark struct {
	// Run is new each time that the scheduler starts.
	Run   string `json:"run,omitempty"`
	Count uint64 `json:"count,omitempty"`
}

// Change is news of one volume, or that the machines are not as they were.
type Change struct {
	Volume scheduling.Volume `json:"volume,omitzero"`
	// Unlisted says that the volume has left the listing.
	Unlisted bool `json:"unlisted,omitempty"`
	Machines bool `json:"machines,omitempty"`
}

// Changes are what has happened to the listings after a mark, oldest first.
type Changes struct {
	Items []Change `json:"items,omitempty"`
	Next  Mark     `json:"next"`
	// More says that later ones are waiting. Lost says that the scheduler does not know the mark: list
	// everything, and go on from Next.
	More bool `json:"more,omitempty"`
	Lost bool `json:"lost,omitempty"`
}

// kept is how many changes a Feed has at least. A follower that is further behind lists everything.
const kept = 1 << 16

// Feed is a platform's side of Watch. Its zero value is ready.
type Feed struct {
	mu       sync.Mutex
	end      Mark
	log      []Change
	machines []scheduling.Machine
	grown    chan struct{}
}

// Note adds a change, which the listings must show already.
func (f *Feed) Note(c Change) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.log) == 2*kept {
		f.log = slices.Clone(f.log[kept:])
	}
	f.log, f.end.Count = append(f.log, c), f.end.Count+1
	if f.grown != nil {
		close(f.grown)
		f.grown = nil
	}
}

// SeeMachines notes a change if they differ from the last that it was shown.
func (f *Feed) SeeMachines(now []scheduling.Machine) {
	f.mu.Lock()
	same := slices.Equal(f.machines, now)
	f.machines = now
	f.mu.Unlock()
	if !same {
		f.Note(Change{Machines: true})
	}
}

// After returns up to limit changes. If there are none it waits for one, or for the given time.
func (f *Feed) After(ctx context.Context, mark Mark, limit int, wait time.Duration) Changes {
	changes, grown := f.after(mark, limit)
	if changes.Next != mark {
		return changes
	}
	select {
	case <-grown:
	case <-time.After(wait):
	case <-ctx.Done():
	}
	changes, _ = f.after(mark, limit)
	return changes
}

func (f *Feed) after(mark Mark, limit int) (Changes, <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.end.Run == "" {
		f.end.Run = rand.Text()
	}
	if f.grown == nil {
		f.grown = make(chan struct{})
	}
	if mark.Run != f.end.Run || mark.Count > f.end.Count || f.end.Count-mark.Count > uint64(len(f.log)) {
		return Changes{Next: f.end, Lost: true}, nil
	}
	rest := f.log[len(f.log)-int(f.end.Count-mark.Count):]
	n := min(len(rest), limit)
	return Changes{Items: rest[:n:n], Next: Mark{mark.Run, mark.Count + uint64(n)}, More: n < len(rest)}, f.grown
}

// Copy is a follower's side: the listings, kept up to date by Watch. Its zero value is empty.
type Copy struct {
	Machines []scheduling.Machine
	volumes  map[fleet.VolumeID]scheduling.Volume
	mark     Mark
}

// Volumes returns them in no order.
func (c *Copy) Volumes() []scheduling.Volume {
	return slices.AppendSeq(make([]scheduling.Volume, 0, len(c.volumes)), maps.Values(c.volumes))
}

// Distrust makes the next Update list everything.
func (c *Copy) Distrust() { c.mark = Mark{} }

// Update waits for news, and returns the volumes that it is about, even with an error. If it has to list
// them all it calls listing first, when it has the machines.
func (c *Copy) Update(ctx context.Context, s Scheduler, listing func()) (changed []scheduling.Volume, err error) {
	for more := true; more; {
		changes, err := s.Watch(ctx, c.mark)
		if err == nil && (changes.Lost || slices.ContainsFunc(changes.Items, func(c Change) bool { return c.Machines })) {
			err = c.listMachines(ctx, s)
		}
		if err == nil && changes.Lost {
			listing()
			changed, err = c.listVolumes(ctx, s)
		}
		if err != nil {
			return changed, err
		}
		for _, change := range changes.Items {
			// The changes begin before the listing, which may so be ahead of them.
			switch v := change.Volume; {
			case change.Machines, v.Version < c.volumes[v.ID].Version:
			case change.Unlisted:
				delete(c.volumes, v.ID)
			default:
				c.volumes[v.ID], changed = v, append(changed, v)
			}
		}
		c.mark, more = changes.Next, changes.More
	}
	return changed, nil
}

func (c *Copy) listMachines(ctx context.Context, s Scheduler) error {
	all, err := s.Machines(ctx)
	if err == nil {
		c.Machines = all
	}
	return err
}

func (c *Copy) listVolumes(ctx context.Context, s Scheduler) ([]scheduling.Volume, error) {
	all, err := s.Volumes(ctx)
	if err != nil {
		return nil, err
	}
	c.volumes = make(map[fleet.VolumeID]scheduling.Volume, len(all))
	for _, v := range all {
		c.volumes[v.ID] = v
	}
	return all, nil
}
