package ledger

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
)

// The replicas can't notice that they have all gone back in time together, but the fleet can show it:
// every volume and member is on record before it exists. What is seen here is checked before the ledger
// answers another Get, Put or Sync.

// Observe tells the ledger of a member that an agent has on a volume. It is cheap and never blocks. If
// the record never issued that member, the cluster is held. One machine's word stops no more than that.
func (s *Store) Observe(id fleet.Identity) {
	if s.accountsFor(id) {
		return
	}
	s.sightings.mu.Lock()
	defer s.sightings.mu.Unlock()
	if id.Member > s.sightings.members[id.UID].Member {
		if s.sightings.members == nil {
			s.sightings.members = map[fleet.ClusterUID]fleet.Identity{}
		}
		s.sightings.members[id.UID] = id
		s.sightings.noted++
	}
}

// accountsFor reports whether the cache shows that the member was issued. If not, it may only be behind.
func (s *Store) accountsFor(id fleet.Identity) bool {
	return s.loaded() && s.cache.record(id.Volume.Cluster()) != nil && s.cache.contradiction(id) == ""
}

// ObserveVolumes tells the ledger what the scheduler lists. A volume that its cluster's record never
// issued stops the ledger until it is rebuilt. One that has no record is read, and put on record.
func (s *Store) ObserveVolumes(volumes []scheduling.Volume) {
	loaded := s.loaded()
	for _, v := range volumes {
		r := s.cache.record(v.ID.Cluster())
		switch {
		case !loaded || r != nil && r.NeverIssued(v.ID):
			s.sightings.mu.Lock()
			if s.sightings.volumes == nil {
				s.sightings.volumes = map[fleet.VolumeID]bool{}
			}
			s.sightings.volumes[v.ID] = true
			s.sightings.noted++
			s.sightings.mu.Unlock()
		case isStray(v, r):
			found := clue{name: v.ID.Cluster(), stray: v.ID, status: v.Status}
			if r != nil {
				found.recorded = r.UID
			}
			s.suspects.add(found)
		}
	}
}

// isStray reports whether a volume may hold a cluster that the ledger does not know. r has its name, or is nil.
func isStray(v scheduling.Volume, r *Record) bool {
	if r == nil {
		// The first release kept no trace of a deleted cluster, and a destroyed volume stays listed.
		return v.Status != scheduling.Gone || v.ID.Tagged()
	}
	if v.Status == scheduling.Gone || r.Member(v.ID) != nil {
		return false
	}
	// An override may have given up a namesake's volume unread.
	return v.ID.Serial() > r.Serial && !r.HasRetired(v.ID) || v.ID.Tagged() && !v.ID.MadeFor(r.UID)
}

func (s *Store) loaded() bool {
	select {
	case <-s.Ready():
		return true
	default:
		return false
	}
}

// sightings are what the cache could not account for, which may be only because it is behind.
type sightings struct {
	mu sync.Mutex
	// members has each cluster's newest.
	members map[fleet.ClusterUID]fleet.Identity
	volumes map[fleet.VolumeID]bool
	// noted counts them all, and the first checked of those are settled.
	noted, checked uint64
}

// Peek is Cached without the copy. The record must not be changed, and is empty if there is none.
func (s *Store) Peek(name fleet.ClusterName) (*Record, bool) {
	if r := s.cache.record(name); r != nil {
		return r, true
	}
	return new(Record), false
}

// record returns a cached record, which must not be changed, or nil.
func (c *cache) record(name fleet.ClusterName) *Record {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.records[name]
}

func (c *cache) contradiction(id fleet.Identity) string {
	if r := c.record(id.Volume.Cluster()); r != nil && r.Hold == nil {
		return r.Contradiction(fleet.Marks{Identity: id})
	}
	return ""
}

// corroborate checks the sightings against a read of the ledger that begins after them. In a storm more
// keep coming, so a call waits only for those from before it began.
func (s *Store) corroborate(ctx context.Context) error {
	s.sightings.mu.Lock()
	due, checked := s.sightings.noted, s.sightings.checked
	s.sightings.mu.Unlock()
	if checked >= due {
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
	if s.sightings.checked >= due {
		s.sightings.mu.Unlock()
		return nil
	}
	members, volumes, noted := maps.Clone(s.sightings.members), maps.Clone(s.sightings.volumes), s.sightings.noted
	s.sightings.mu.Unlock()
	generation := s.replica.notes.get().Member.Generation()
	if len(volumes) > 0 || slices.ContainsFunc(slices.Collect(maps.Values(members)), func(id fleet.Identity) bool { return !s.accountsFor(id) }) {
		if err := s.sync(ctx); err != nil {
			return err
		}
	}
	for v := range volumes {
		if r := s.cache.record(v.Cluster()); r != nil && r.NeverIssued(v) {
			return s.distrust(generation, fmt.Sprintf("it never issued volume %s", v))
		}
	}
	for _, id := range members {
		if err := s.holdIfContradicted(ctx, id); err != nil {
			return err
		}
	}
	s.sightings.mu.Lock()
	defer s.sightings.mu.Unlock()
	s.sightings.checked = noted
	maps.DeleteFunc(s.sightings.members, func(uid fleet.ClusterUID, id fleet.Identity) bool { return members[uid] == id })
	maps.DeleteFunc(s.sightings.volumes, func(v fleet.VolumeID, _ bool) bool { return volumes[v] })
	if len(s.sightings.members)+len(s.sightings.volumes) == 0 {
		// An emptied map keeps its size, and each call would copy that.
		s.sightings.members, s.sightings.volumes = nil, nil
	}
	return nil
}

func (s *Store) holdIfContradicted(ctx context.Context, id fleet.Identity) error {
	for why := s.cache.contradiction(id); why != ""; why = s.cache.contradiction(id) {
		name := id.Volume.Cluster()
		r, exists := s.Cached(name)
		if !exists {
			return nil
		}
		if err := s.hold(ctx, r, why); err != nil && fleet.ReasonOf(err) != fleet.Mismatch {
			return err
		}
		if err := s.sync(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) hold(ctx context.Context, r Record, why string) error {
	slog.Warn("a cluster is held until its volumes have been read", "cluster", r.Spec.Name, "why", why)
	r.Contradict(why)
	_, err := s.swapRecord(ctx, r, new(pb.TxnRequest))
	return err
}

// distrust ends a generation of the ledger on every replica, and returns why.
func (s *Store) distrust(generation fleet.Generation, why string) error {
	why = "the ledger is an old copy: " + why
	s.replica.logFailure("could not seal the ledger", s.replica.seal(seal{generation, why}))
	return fmt.Errorf("%s; run `requorum ledger rebuild`", why)
}
