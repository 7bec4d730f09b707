package scheduler

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
	"requorum/internal/sim/world"
)

// A listing is the volumes as readers see them: in order of ID, and some time ago.
type listing struct {
	volumes []orchestrator.Volume
	pending []change
}

type change struct {
	at      time.Time
	volume  orchestrator.Volume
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
	if r.counted = r.Machine; r.counted != "" {
		s.attached[r.counted]++
	}
}

func (l *listing) find(id fleet.VolumeID) (int, bool) {
	return slices.BinarySearchFunc(l.volumes, id, func(v orchestrator.Volume, id fleet.VolumeID) int { return cmp.Compare(v.ID, id) })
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
	}
}

func (s *scheduler) listVolumes(ctx context.Context, from orchestrator.Cursor) (page orchestrator.Page[orchestrator.Volume], err error) {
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

func (s *scheduler) listMachines(ctx context.Context, from orchestrator.Cursor) (page orchestrator.Page[orchestrator.Machine], err error) {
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
	for _, m := range rest {
		view := s.health.machines[m.ID]
		page.Items = append(page.Items, orchestrator.Machine{
			ID: m.ID, Zone: m.Zone, Rack: m.Rack, Agent: m.Addr(), Capacity: s.File.Topology.VolumesPerMachine,
			Ready: !view.Silent() || time.Since(view.silentSince) < world.NotReadyAfter+s.limits.ReadAge,
		})
	}
	return page, nil
}
