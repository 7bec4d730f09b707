package ledger

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"requorum/internal/fleet"
)

// Observe tells the ledger of a member that an agent has on a volume. It is cheap and never blocks.
//
// The replicas can't notice that they have all gone back in time together, but the volumes can show
// it: every member is on record before it is on a disk. If one is not, the ledger stops for good
// before it answers another Get, Put or Sync, and needs a rebuild.
func (s *Store) Observe(id fleet.Identity) {
	select {
	case <-s.Ready():
		if !s.cache.lacks(id) {
			return
		}
	default:
	}
	s.sightings.mu.Lock()
	defer s.sightings.mu.Unlock()
	if id.Member > s.sightings.newest[id.UID].Member {
		if s.sightings.newest == nil {
			s.sightings.newest = map[fleet.ClusterUID]fleet.Identity{}
		}
		s.sightings.newest[id.UID] = id
	}
}

// sightings has each cluster's newest member that the cache could not account for.
type sightings struct {
	mu     sync.Mutex
	newest map[fleet.ClusterUID]fleet.Identity
}

// lacks reports whether the member is of a cluster on record, and newer than its record.
func (c *cache) lacks(id fleet.Identity) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	r, ok := c.records[id.Volume.Cluster()]
	newer := ok && r.UID == id.UID && (id.Generation() > r.Generation || uint32(id.Member) > r.Serial)
	// A rebuild already knows that it can't account for these.
	return newer && r.Unproved == nil && !slices.ContainsFunc(r.Retired, func(x fleet.Retired) bool { return x.Volume == id.Volume })
}

// corroborate checks the sightings against a read of the ledger that begins after them.
func (s *Store) corroborate(ctx context.Context) error {
	s.sightings.mu.Lock()
	none := len(s.sightings.newest) == 0
	s.sightings.mu.Unlock()
	if none {
		return nil
	}
	// At the start they are the whole fleet, and thousands of calls wait here. One copies them.
	select {
	case s.corroborating <- struct{}{}:
		defer func() { <-s.corroborating }()
	case <-ctx.Done():
		return ctx.Err()
	}
	s.sightings.mu.Lock()
	seen := maps.Clone(s.sightings.newest)
	s.sightings.mu.Unlock()
	if len(seen) == 0 {
		return nil
	}
	generation := s.replica.notes.get().Member.Generation()
	if err := s.sync(ctx); err != nil {
		return err
	}
	for _, id := range seen {
		if s.cache.lacks(id) {
			why := fmt.Sprintf("the ledger is an old copy: it never issued member %s, which is on volume %s", id.Member, id.Volume)
			s.replica.logFailure("could not seal the ledger", s.replica.seal(seal{generation, why}))
			return fmt.Errorf("%s; run `requorum ledger rebuild`", why)
		}
	}
	s.sightings.mu.Lock()
	defer s.sightings.mu.Unlock()
	maps.DeleteFunc(s.sightings.newest, func(uid fleet.ClusterUID, id fleet.Identity) bool { return seen[uid] == id })
	if len(s.sightings.newest) == 0 {
		// At the start it has every cluster. An emptied map keeps that size, and each call would copy it.
		s.sightings.newest = nil
	}
	return nil
}
