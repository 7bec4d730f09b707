package standbys

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/node/pace"
	"requorum/internal/wire/api"
)

// askEvery is how often a source's operator reads the standby's store, once for all of its clusters. A member that
// serves is told only after tellEvery, since it needs no answer.
const askEvery, tellEvery = time.Second, 3 * time.Second

// asker keeps the sources of this operator's share whose standbys are in one store.
type asker struct {
	*Steward
	url   string
	calls sync.WaitGroup
	// answered has what each standby was last told.
	answered map[fleet.StandbyID]backup.StandbyAnswer

	mu      sync.Mutex
	members map[fleet.Identity]hearer
}

// hearer is what a member last said, and of which standby and fate.
type hearer struct {
	api.StandbyHeard
	of      fleet.StandbyCluster
	at      time.Time
	calling bool
}

// keepSources has an asker for each store, so that one which hangs holds up no other.
func (s *Steward) keepSources(ctx context.Context) {
	var work sync.WaitGroup
	defer work.Wait()
	for askers := map[string]bool{}; pace.Sleep(ctx, askEvery); {
		for r := range s.Store.Each {
			if url := r.StandbyCluster.Store; url != "" && !askers[url] {
				askers[url] = true
				a := &asker{Steward: s, url: url, answered: map[fleet.StandbyID]backup.StandbyAnswer{}, members: map[fleet.Identity]hearer{}}
				work.Go(func() {
					defer a.calls.Wait()
					for a.round(ctx); pace.Sleep(ctx, askEvery); {
						a.round(ctx)
					}
				})
			}
		}
	}
}

func (a *asker) round(ctx context.Context) {
	var sources []ledger.Record
	for r := range a.Store.Each {
		if r.StandbyCluster.Store == a.url && a.Owner(r.Spec.Name) == a.Self {
			sources = append(sources, *r)
		}
	}
	before := a.keepOnly(sources) // so each of these clocks was read before the store is
	var notes backup.StandbyNotes
	var unread error
	if slices.ContainsFunc(sources, func(r ledger.Record) bool { return r.StandbyCluster.Fate == fleet.StandbyFollows }) {
		notes, unread = a.readFates(ctx, a.url, "")
	}
	for _, r := range sources {
		of, said := r.StandbyCluster, notes.Fates[r.StandbyCluster.ID]
		if of.Fate == fleet.StandbyFollows && said == fleet.StandbyPromoted { // which needs no ledger to take effect
			of.Fate = said
		}
		for _, m := range r.Members {
			word := api.StandbyWord{Identity: r.Identity(m), Version: int64(r.Version), Fate: of.Fate}
			if said == fleet.StandbyFollows {
				word.ReadAfter = before[word.Identity].Now
			}
			a.tell(ctx, m.Address.Control, of, word)
		}
	}
	writes, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for _, r := range sources {
		of, said, err := r.StandbyCluster, notes.Fates[r.StandbyCluster.ID], unread
		switch {
		case of.Fate != fleet.StandbyFollows:
			err = nil
		case err != nil:
		case said == "":
			err = fmt.Errorf("%s has no note of the standby", a.url)
		case said != fleet.StandbyFollows:
			err = a.noteFate(writes, r.Spec.Name, of.ID, said)
		default:
			err = a.answer(writes, r, before)
		}
		a.describe(r.Cluster, before, err)
	}
}

// readFates gives up in time for the members to be told all the same.
func (s *Steward) readFates(ctx context.Context, url string, only fleet.StandbyID) (backup.StandbyNotes, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	store, err := s.storeAt(ctx, url)
	if err != nil {
		return backup.StandbyNotes{}, err
	}
	return store.Standbys(ctx, only)
}

// keepOnly forgets the members of all but some records, and returns a copy of what the rest last said.
func (a *asker) keepOnly(sources []ledger.Record) map[fleet.Identity]hearer {
	a.mu.Lock()
	defer a.mu.Unlock()
	kept := map[fleet.Identity]hearer{}
	for _, r := range sources {
		for _, m := range r.Members {
			kept[r.Identity(m)] = a.members[r.Identity(m)]
		}
	}
	a.members = maps.Clone(kept)
	return kept
}

// tell does not wait, since many members may be dead.
func (a *asker) tell(ctx context.Context, address string, of fleet.StandbyCluster, word api.StandbyWord) {
	a.mu.Lock()
	defer a.mu.Unlock()
	h := a.members[word.Identity]
	needsNothing := of.Fate == fleet.StandbyRemoved || (!h.Shut || of.Fate == fleet.StandbyPromoted) && time.Since(h.at) < tellEvery
	if address == "" || h.calling || h.of == of && needsNothing {
		return
	}
	h.calling = true
	a.members[word.Identity] = h
	a.calls.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		var h hearer
		if heard, err := api.TellOfStandby.Call(ctx, a.Members, address, word); err == nil {
			h = hearer{StandbyHeard: heard, of: of, at: time.Now()}
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		a.members[word.Identity] = h
	})
}

func (a *asker) describe(c fleet.Cluster, heard map[fleet.Identity]hearer, problem error) {
	var shut, open bool
	for _, m := range c.Members {
		if h := heard[c.Identity(m)]; !h.at.IsZero() {
			shut, open = shut || h.Shut, open || !h.Shut
		}
	}
	a.report(c.StandbyCluster.ID, func(p *progress) {
		if p.Shut, p.Problem = shut && !open, ""; problem != nil {
			p.Problem = problem.Error()
		}
	})
}

func (s *Steward) noteFate(ctx context.Context, name fleet.ClusterName, id fleet.StandbyID, fate fleet.StandbyFate) error {
	slog.Warn("a cluster's standby in another fleet no longer follows it", "cluster", name, "fate", fate)
	return s.UpdateForStandby(ctx, name, fmt.Sprintf("heard that its standby in another fleet was %s", fate), func(c *fleet.Cluster) (bool, error) {
		if c.StandbyCluster.ID != id || c.StandbyCluster.Fate != fleet.StandbyFollows {
			return false, nil
		}
		c.StandbyCluster.Fate = fate
		return true, nil
	})
}

// answer tells the standby once every member has heard of it. Any later member gets it with its permit.
func (a *asker) answer(ctx context.Context, r ledger.Record, heard map[fleet.Identity]hearer) error {
	of := r.StandbyCluster
	answer := backup.StandbyAnswer{Heard: true, Spec: r.Spec, LeaseBound: r.LeaseBound}
	unaware := slices.ContainsFunc(r.Members, func(m fleet.Member) bool { return heard[r.Identity(m)].of != of })
	if unaware || r.Phase != fleet.Open || r.Hold != nil || reflect.DeepEqual(a.answered[of.ID], answer) {
		return nil
	}
	if now, err := a.Store.Get(ctx, r.Spec.Name); err != nil || now.Version != r.Version {
		return err
	} else if err := a.Store.AwaitHeld(ctx, now.Version); err != nil {
		return err
	} else if err := a.Backups.PutAnswer(ctx, of.ID, answer); err != nil {
		return err
	}
	a.answered[of.ID] = answer
	return nil
}
