package ledger

import (
	"context"
	"sync"

	"requorum/internal/core/fleet"
)

// knownVersion is the highest fleet version that this process has read. Unlike the cache, it is never emptied.
type knownVersion struct {
	mu      sync.RWMutex
	version fleet.Version
}

func (k *knownVersion) get() fleet.Version {
	k.mu.RLock()
	defer k.mu.RUnlock()
	return k.version
}

func (k *knownVersion) raise(to fleet.Version) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.version = max(k.version, to)
}

// FleetVersion returns the fleet's version. It may lag a moment behind the ledger, but never behind a record that
// this store has returned, and it never falls.
func (s *Store) FleetVersion() fleet.Version { return s.cache.fleetVersion.get() }

// learnFleetVersion follows a read that bypassed the cache. Without it, an operator that has yet to hear of a raise
// could read a record with new fields, and write it back in the old form, which lacks them.
func (s *Store) learnFleetVersion(ctx context.Context) error {
	if s.FleetVersion() >= fleet.NewestVersion {
		return nil
	}
	_, err := s.Settings(ctx)
	return err
}
