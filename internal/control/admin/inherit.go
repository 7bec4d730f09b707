package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/platform/orchestrator"
)

// namesTimeout keeps a store that hangs from holding up an apply that can do without it.
const namesTimeout, markPoll = 10 * time.Second, 200 * time.Millisecond

func newUID() fleet.ClusterUID { return fleet.ClusterUID(strings.ToLower(rand.Text())) }

// findInherited returns records for those of the new clusters whose data another fleet has left in the store.
func (s *Server) findInherited(ctx context.Context, created []fleet.ClusterName, specs map[fleet.ClusterName]fleet.Spec) (map[fleet.ClusterName]fleet.Cluster, error) {
	if len(created) == 0 {
		return nil, nil
	}
	stored, err := s.storedNames(ctx)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	inherited := map[fleet.ClusterName]fleet.Cluster{}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(applyFanOut)
	for _, name := range created {
		if !stored[name] || specs[name].Seed != nil {
			continue
		}
		reads.Go(func() error {
			c, err := s.inherit(ctx, specs[name])
			if c != nil {
				mu.Lock()
				defer mu.Unlock()
				inherited[name] = *c
			}
			return err
		})
	}
	return inherited, reads.Wait()
}

// storedNames makes do with an earlier listing while the store is away, since a lost fleet adds no name.
func (s *Server) storedNames(ctx context.Context) (map[fleet.ClusterName]bool, error) {
	ctx, cancel := context.WithTimeout(ctx, namesTimeout)
	defer cancel()
	began := time.Now()
	names, err := s.Backups.Names(ctx)
	_, onHosts := s.Scheduler.(orchestrator.Unrecorded)
	founding := len(s.Store.CachedSettings().MarkedStores) == 0 && !errors.Is(err, backup.ErrUnmounted)
	// A new fleet marks an empty place as its store once it knows that it is no missing mount. A simulated one runs without any.
	for onHosts && founding && errors.Is(err, backup.ErrUnmarked) && time.Since(began) < namesTimeout-time.Second {
		time.Sleep(markPoll)
		names, err = s.Backups.Names(ctx)
	}
	if names == nil && (onHosts || !founding) {
		return nil, fmt.Errorf("only the backup store can show that no lost fleet had a cluster of that name: %w", err)
	}
	return names, nil
}

// inherit returns nil if the name is free. It is once this fleet has deleted a cluster of it.
func (s *Server) inherit(ctx context.Context, spec fleet.Spec) (*fleet.Cluster, error) {
	if former, err := s.Store.FormerRevision(ctx, spec.Name); former != 0 || err != nil {
		return nil, err
	}
	left, err := s.Backups.Survivor(ctx, spec.Name)
	if err != nil {
		return nil, fmt.Errorf("the backup store has something under the name %s, which may be a lost fleet's cluster: %w", spec.Name, err)
	} else if left == nil {
		return nil, nil
	}
	bound, reached := fleet.LeaseBound{Longest: left.LeaseBound}, left.Reached.Revision
	if left.Copy != nil {
		was := left.Copy.Record
		bound, reached = fleet.LeaseBound{Longest: max(bound.Longest, was.LeaseBound.Longest), Known: was.LeaseBound.Known}, max(reached, was.History, was.LeapPast)
	}
	return new(fleet.Inherit(left.UID, spec, reached, bound)), nil
}
