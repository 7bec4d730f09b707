// Package adopter is the part of an operator that moves running stock etcd clusters into the fleet. It makes the
// calls that package adoption decides on.
package adopter

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"requorum/internal/control/admin"
	"requorum/internal/control/ledger"
	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/node/pace"
)

const (
	reviewEvery = 100 * time.Millisecond
	// copiesAtOnce bounds the adoptions that one operator is copying, comparing or cutting over. Each of those has a
	// snapshot on its disk and a backlog in its memory, or would stall if it died.
	copiesAtOnce = 2
)

// Adopter takes up its operator's share of the adoptions.
type Adopter struct {
	*admin.Server
	Self fleet.OperatorID
	// Peers has every operator's address, and Operators reaches them.
	Peers     map[fleet.OperatorID]string
	Operators *http.Client
	// Living lists those that can work. Owner says which of them a cluster falls to.
	Living func() []fleet.OperatorID
	Owner  func(fleet.ClusterName) fleet.OperatorID
	// Hurrying reports whether recoveries are under way, which go first.
	Hurrying func() bool
	// Scratch is a directory for snapshots on their way.
	Scratch string

	// imported has the UIDs of clusters that have said that they never were a copy, and following those that have said that they are one.
	imported, following sync.Map
	// opening has, by its UID, when each adoption whose stage is Opening was first seen to be so.
	opening sync.Map

	mu      sync.Mutex
	records map[fleet.ClusterName]ledger.Adoption
	// The records are complete up to through, as long as the ledger's cache has been loaded so many times.
	through ledger.Version
	loads   int64
	running map[fleet.ClusterName]*attempt
}

// Run works until ctx ends.
func (a *Adopter) Run(ctx context.Context) {
	_ = os.RemoveAll(a.Scratch) // what can't be removed takes only room
	var attempts sync.WaitGroup
	defer attempts.Wait()
	attempts.Go(func() { a.search(ctx) })
	for pace.Sleep(ctx, reviewEvery) {
		if a.outdated() && a.refresh(ctx) != nil {
			continue
		}
		for _, t := range a.review() {
			attempts.Go(func() {
				if err := t.run(ctx); err != nil && ctx.Err() == nil {
					slog.Warn("an attempt at an adoption has ended", "cluster", t.name, "why", err)
					pace.Sleep(ctx, retryAfter)
				}
				a.mu.Lock()
				defer a.mu.Unlock()
				delete(a.running, t.name)
			})
		}
	}
}

func (a *Adopter) outdated() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.Store.Loads() != a.loads || a.Store.LastAdoption() > a.through
}

// refresh brings the records up to a linearizable read. A rebuild of the ledger may have lost some.
func (a *Adopter) refresh(ctx context.Context) error {
	a.mu.Lock()
	after, loads := a.through, a.Store.Loads()
	if loads != a.loads {
		after = 0
	}
	a.mu.Unlock()
	changed, err := a.Store.Adoptions(ctx, after)
	if err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if loads > a.loads {
		for name := range a.records {
			if !slices.ContainsFunc(changed, func(r ledger.Adoption) bool { return r.Spec.Name == name }) {
				delete(a.records, name)
			}
		}
		a.loads, a.through = loads, 0
	}
	for _, r := range changed {
		r.Source.Password = a.decrypted(r.Source.Password)
		a.note(r)
		a.through = max(a.through, r.At)
	}
	return nil
}

// note needs mu.
func (a *Adopter) note(r ledger.Adoption) {
	if a.records == nil {
		a.records, a.running = map[fleet.ClusterName]ledger.Adoption{}, map[fleet.ClusterName]*attempt{}
	}
	if r.At > a.records[r.Spec.Name].At {
		a.records[r.Spec.Name] = r
		if r.Stage == adoption.Opening {
			a.opening.LoadOrStore(r.UID, time.Now())
		} else {
			a.opening.Delete(r.UID)
		}
	}
}

func (a *Adopter) cached(name fleet.ClusterName) ledger.Adoption {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.records[name]
}

func (a *Adopter) update(ctx context.Context, name fleet.ClusterName, e fleet.Event, change func(*adoption.Record) error) (ledger.Adoption, error) {
	r, err := a.Store.UpdateAdoption(ctx, name, e, a.inTheClear(change))
	r.Source.Password = a.decrypted(r.Source.Password)
	if err == nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.note(r)
	}
	return r, err
}

// cluster returns the cached record of a name, or zero. It must not be changed.
func (a *Adopter) cluster(name fleet.ClusterName) fleet.Cluster {
	r, _ := a.Store.Peek(name)
	return r.Cluster
}

// review hands out the turns, and returns new attempts for the adoptions that no living operator works on.
func (a *Adopter) review() (begun []*attempt) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.records) == 0 {
		return nil
	}
	living, free := a.Living(), copiesAtOnce
	var waiting []adoption.Record
	for name, r := range a.records {
		switch t := a.running[name]; {
		case t != nil && t.hasTurn.Load():
			free--
		case t != nil && t.wantsTurn.Load():
			waiting = append(waiting, r.Record)
		case t != nil, r.Idle(a.cluster(name)):
		case r.Owner == a.Self || !slices.Contains(living, r.Owner) && a.Owner(name) == a.Self:
			a.running[name] = &attempt{Adopter: a, name: name}
			begun = append(begun, a.running[name])
		}
	}
	if !a.Hurrying() {
		for _, r := range adoption.Admit(waiting, free) {
			a.running[r.Spec.Name].hasTurn.Store(true)
		}
	}
	return begun
}
