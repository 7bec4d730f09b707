package adopter

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
)

// A rebuild of the ledger may lose an adoption's record altogether. The members still know of it: their database
// says whether it was cut over, and until then their memory says where the old cluster is.

// After eagerRounds, a cluster is asked only once in that many.
const searchEvery, searchesAtOnce, eagerRounds = time.Second, 16, 20

// forgottenSource stands for the old cluster's address in the record of a cutover that only the members knew of.
const forgottenSource = "unknown"

// mayBeForgotten reports whether a cluster began from a snapshot of stock etcd's, as a copy does, and has no adoption on record.
func (a *Adopter) mayBeForgotten(c fleet.Cluster) bool {
	if c.Spec.Seed == nil || c.Spec.Seed.Applied.Term.Generation() != 0 || c.Deleting {
		return false
	}
	_, imported := a.imported.Load(c.UID)
	return !imported && a.cached(c.Spec.Name).UID != c.UID
}

// Forgotten reports whether a cluster is a copy that nobody feeds, since its adoption is not on record. It takes no write of its
// own, and its seats may have left the old cluster with no quorum. A nil adopter knows of none.
func (a *Adopter) Forgotten(c fleet.Cluster) bool {
	if a == nil || !a.mayBeForgotten(c) {
		return false
	}
	_, follows := a.following.Load(c.UID)
	return follows
}

// search asks such clusters until each has answered. Every operator does, since any may be asked for a listing.
func (a *Adopter) search(ctx context.Context) {
	for rounds := map[fleet.ClusterUID]int{}; pace.Sleep(ctx, searchEvery); {
		var asking errgroup.Group
		asking.SetLimit(searchesAtOnce)
		for r := range a.Store.Each {
			if r.Phase != fleet.Open || !a.mayBeForgotten(r.Cluster) || a.outdated() {
				continue
			}
			rounds[r.UID]++
			if n := rounds[r.UID]; n <= eagerRounds || n%eagerRounds == 0 {
				asking.Go(func() error {
					if err := a.remember(ctx, r.Cluster, a.Owner(r.Spec.Name) == a.Self); err != nil && n == eagerRounds {
						slog.Warn("a cluster follows another etcd, and its adoption was lost with the ledger: repeat `requorum adopt start`", "cluster", r.Spec.Name, "why", err)
					}
					return nil
				})
			}
		}
		_ = asking.Wait() // none fails
	}
}

// remember puts a cluster's adoption back on record, if its members say that it had one and it falls to this operator.
func (a *Adopter) remember(ctx context.Context, c fleet.Cluster, own bool) error {
	word, answered := a.wordOf(ctx, c)
	if !answered {
		return nil
	}
	if word.Follows {
		a.following.Store(c.UID, true)
	} else {
		a.following.Delete(c.UID)
	}
	switch {
	case !word.Opened && !word.Follows:
		a.imported.Store(c.UID, true)
		return nil
	case !own:
		return nil
	case word.Opened:
		return a.recordCutover(ctx, c)
	case word.Source.Endpoints == nil:
		return errors.New("no member knows where the old cluster is")
	default:
		_, err := a.recall(ctx, c, word.Source, word.OldID)
		return err
	}
}

// recordCutover takes a member's word that its database has opened, so that it is opened again if it is restored to before that.
func (a *Adopter) recordCutover(ctx context.Context, c fleet.Cluster) error {
	_, err := a.update(ctx, c.Spec.Name, fleet.Event{}, func(r *adoption.Record) error {
		switch {
		case r.UID != c.UID && r.Stage.Seated():
			return alreadyAdopting(*r)
		case r.UID != c.UID:
			*r = adoption.Record{UID: c.UID, Spec: c.Spec, Source: adoption.Source{Endpoints: []string{forgottenSource}}, Ordered: r.Ordered, Stage: adoption.Adopted, History: c.History}
		case !r.Stage.Decided():
			r.Concede()
		}
		return nil
	})
	return err
}

// RecallCutover asks a cluster's members now whether it was cut over, if a rebuild of the ledger may have lost that.
// It asks all at once, since most may be dead.
func (a *Adopter) RecallCutover(ctx context.Context, name fleet.ClusterName) error {
	if err := a.Store.Sync(ctx); err != nil {
		return err
	} else if err := a.refresh(ctx); err != nil {
		return err
	}
	r, c := a.cached(name), a.cluster(name)
	if outdated := r.Has(c) && r.Rebuilt() && !r.Stage.Decided(); !outdated && !a.mayBeForgotten(c) {
		return nil
	}
	call, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var asking sync.WaitGroup
	var opened atomic.Bool
	for _, m := range c.Members {
		asking.Go(func() {
			if word, err := api.AskCopy.Call(call, a.Members, m.Address.Control, c.Identity(m)); err == nil && word.Opened {
				opened.Store(true)
				cancel()
			}
		})
	}
	if asking.Wait(); !opened.Load() {
		return nil
	}
	return a.recordCutover(ctx, c)
}
