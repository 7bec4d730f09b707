package admin

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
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

// findInherited returns records for those of the new clusters whose data another fleet has left in the store, and all of its names.
func (s *Server) findInherited(ctx context.Context, created []fleet.ClusterName, specs map[fleet.ClusterName]fleet.Spec) (map[fleet.ClusterName]fleet.Cluster, map[fleet.ClusterName]bool, error) {
	if len(created) == 0 {
		return nil, nil, nil
	}
	stored, err := s.storedNames(ctx)
	if err != nil {
		return nil, nil, err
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
	return inherited, stored, reads.Wait()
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

// inherit returns nil if the name is free.
func (s *Server) inherit(ctx context.Context, spec fleet.Spec) (*fleet.Cluster, error) {
	e, err := s.estateOf(ctx, spec.Name)
	if err != nil || len(e.open) == 0 {
		return nil, err
	}
	return new(fleet.Inherit(e.uid(), spec, e.open[0].Highest(), e.open[0].LeaseBound)), nil
}

// estate is what the store has under a name. open are the clusters that this fleet could take over.
type estate struct{ all, open []backup.Remains }

// estateOf passes over what this fleet has declined, which it does by deleting the record that stands for it.
func (s *Server) estateOf(ctx context.Context, name fleet.ClusterName) (e estate, err error) {
	if e.all, err = s.Backups.Remains(ctx, name); err != nil {
		return e, fmt.Errorf("the backup store has something under the name %s, which may be a lost fleet's cluster: %w", name, err)
	}
	for _, left := range e.all {
		if !left.Survives() {
			continue
		} else if declined, err := s.hasDeclined(ctx, name, left.UID); err != nil {
			return e, err
		} else if !declined {
			e.open = append(e.open, left)
		}
	}
	if len(e.open) > 1 {
		if declined, err := s.hasDeclined(ctx, name, e.uid()); declined || err != nil {
			return estate{all: e.all}, err
		}
	}
	return e, nil
}

// hasDeclined asks the store too, since a rebuilt ledger has forgotten.
func (s *Server) hasDeclined(ctx context.Context, name fleet.ClusterName, uid fleet.ClusterUID) (bool, error) {
	if deleted, err := s.Store.WasDeleted(ctx, name, uid); deleted || err != nil {
		return deleted, err
	}
	return s.Backups.HasDeclined(ctx, s.Authority.Fleet(), backup.Cluster{Name: name, UID: uid})
}

// contested reports whether only a person can say which to take over.
func (e estate) contested() bool {
	return len(e.open) > 1 || len(e.open) == 1 && e.open[0].PossibleSuccessor != ""
}

func (e estate) choices() (uids []fleet.ClusterUID) {
	for _, left := range e.open {
		uids = append(uids, left.UID)
	}
	slices.Sort(uids)
	return uids
}

// uid is that of the record which holds the name. For several clusters it is none of theirs, and stands for just those.
func (e estate) uid() fleet.ClusterUID {
	if len(e.open) == 1 {
		return e.open[0].UID
	}
	sum := sha256.Sum256(fmt.Append(nil, e.choices()))
	return fleet.ClusterUID(fmt.Sprintf("one-of-%x", sum[:10]))
}

func (e estate) find(uid fleet.ClusterUID) (left backup.Remains) {
	if i := slices.IndexFunc(e.all, func(r backup.Remains) bool { return r.UID == uid }); i >= 0 {
		return e.all[i]
	}
	return left
}
