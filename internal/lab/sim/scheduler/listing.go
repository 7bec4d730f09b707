package scheduler

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/lab/world"
	"requorum/internal/platform/orchestrator"
)

// A listing is the volumes as readers see them: in order of ID, and some time ago.
type listing struct {
	volumes []scheduling.Volume
	pending []change
	feed    orchestrator.Feed
}

type change struct {
	at      time.Time
	volume  scheduling.Volume
	deleted bool
}

// publish gives a changed record a new version, and tells the readers and the gateways.
func (s *scheduler) publish(r *record) {
	r.Status, r.Version = s.statusOf(r), s.next()
	s.listing.pending = append(s.listing.pending, change{time.Now(), r.Volume, r.Deleted})
	s.listing.catchUp(s.limits.ReadAge)
	s.route(r.Volume)
	if r.counted != "" {
		s.attached[r.counted]--
	}
	r.counted = r.Machine
	if r.counted != "" {
		s.attached[r.counted]++
	}
}

func (l *listing) find(id fleet.VolumeID) (int, bool) {
	return slices.BinarySearchFunc(l.volumes, id, func(v scheduling.Volume, id fleet.VolumeID) int { return cmp.Compare(v.ID, id) })
}

// catchUp applies the changes that are old enough.
func (l *listing) catchUp(age time.Duration) {
	for ; len(l.pending) > 0 && time.Since(l.pending[0].at) >= age; l.pending = l.pending[1:] {
		c := l.pending[0]
		switch i, found := l.find(c.volume.ID); {
		case found && c.deleted:
			l.volumes = slices.Delete(l.volumes, i, i+1)
		case found:
			l.volumes[i] = c.volume
		case !c.deleted:
			l.volumes = slices.Insert(l.volumes, i, c.volume)
		}
		l.feed.Note(orchestrator.Change{Volume: c.volume, Unlisted: c.deleted})
	}
}

func (s *scheduler) getVolume(ctx context.Context, id fleet.VolumeID) (scheduling.Volume, error) {
	if err := s.reads.Wait(ctx); err != nil {
		return scheduling.Volume{}, err
	}
	return s.look(id).Volume, nil
}

func (s *scheduler) listVolumes(ctx context.Context, from orchestrator.Cursor) (page orchestrator.Page[scheduling.Volume], err error) {
	if err := s.reads.Wait(ctx); err != nil {
		return page, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.listing.catchUp(s.limits.ReadAge)
	first, _ := s.listing.find(fleet.VolumeID(from))
	rest := s.listing.volumes[first:]
	if len(rest) > world.PageSize {
		rest, page.Next = rest[:world.PageSize], orchestrator.Cursor(rest[world.PageSize].ID)
	}
	page.Items = slices.Clone(rest)
	return page, nil
}

// watch is a read like any other: it takes its turn, has one page at most, and is as old.
func (s *scheduler) watch(ctx context.Context, after orchestrator.Mark) (orchestrator.Changes, error) {
	if err := s.reads.Wait(ctx); err != nil {
		return orchestrator.Changes{}, err
	}
	s.mu.Lock()
	s.listing.catchUp(s.limits.ReadAge)
	s.listing.feed.SeeMachines(s.listed(s.Machines))
	wait := orchestrator.WatchWait
	if pending := s.listing.pending; len(pending) > 0 {
		wait = min(wait, s.limits.ReadAge-time.Since(pending[0].at))
	}
	s.mu.Unlock()
	return s.listing.feed.After(ctx, after, world.PageSize, wait), nil
}

func (s *scheduler) listMachines(ctx context.Context, from orchestrator.Cursor) (page orchestrator.Page[scheduling.Machine], err error) {
	first, err := strconv.ParseUint(cmp.Or(string(from), "0"), 10, 31)
	if err != nil || int(first) > len(s.Machines) {
		return page, fleet.Refuse(fleet.Invalid, "%.80q is no place in the list of machines", from)
	}
	if err := s.reads.Wait(ctx); err != nil {
		return page, err
	}
	rest := s.Machines[first:]
	if len(rest) > world.PageSize {
		rest, page.Next = rest[:world.PageSize], orchestrator.Cursor(strconv.Itoa(int(first)+world.PageSize))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	page.Items = s.listed(rest)
	return page, nil
}

func (s *scheduler) listed(machines []layout.Machine) (all []scheduling.Machine) {
	for _, m := range machines {
		view := s.health.machines[m.ID]
		all = append(all, scheduling.Machine{
			ID: m.ID, Zone: fleet.Zone(m.Zone), Rack: fleet.Rack(m.Rack), Agent: m.Addr(), Capacity: s.File.Topology.VolumesPerMachine,
			Ready: !view.Silent() || time.Since(view.silentSince) < world.NotReadyAfter+s.limits.ReadAge,
		})
	}
	return all
}
