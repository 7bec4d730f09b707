package standbys

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/control/admin"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/standby"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
	"requorum/internal/wire/storeurl"
)

// Mount serves people's calls about standbys.
func (s *Steward) Mount(mux *http.ServeMux) {
	api.AddStandby.Handle(mux, s.add)
	api.FindSources.Handle(mux, s.findSources)
	api.PromoteStandby.Handle(mux, s.promote)
	api.RemoveStandby.Handle(mux, func(ctx context.Context, name fleet.ClusterName) (rpc.None, error) {
		return s.order(ctx, name, "removed it as a standby", (*standby.Record).Remove)
	})
	api.ExpectStandby.Handle(mux, s.expect)
	api.ForgetStandby.Handle(mux, s.forget)
	api.ListStandbys.Handle(mux, func(ctx context.Context, _ rpc.None) ([]api.Standby, error) {
		err := s.refresh(ctx)
		return s.list(), err
	})
	api.AskStandbys.Handle(mux, s.ownProgress)
}

func (s *Steward) order(ctx context.Context, name fleet.ClusterName, deed string, change func(*standby.Record) *fleet.Refusal) (none rpc.None, _ error) {
	if err := api.CheckName(name); err != nil {
		return none, err
	}
	o, err := s.StandbyOrder(ctx, deed)
	if err != nil {
		return none, err
	}
	return none, s.Store.CarryOnStandby(ctx, o, name, func(r *standby.Record) error {
		if refusal := change(r); refusal != nil {
			return refusal
		}
		return nil
	})
}

// checkURL refuses one that would put a secret in the ledger, or in the other fleet's store.
func checkURL(location string) error {
	if u, _ := url.Parse(location); !storeurl.IsURL(location) || u.User != nil {
		return fleet.Refuse(fleet.Invalid, "a store's URL is %s, with no password", storeurl.Forms)
	}
	return storeurl.CheckKey(location)
}

func withoutKey(location string) string {
	location, _, _ = storeurl.SplitKey(location)
	return location
}

// ownURL is this fleet's store, as a process in any directory would name it.
func (s *Steward) ownURL() string {
	here, _ := os.Getwd() // without it a relative path stays so, and the source says that it finds no note
	location := backup.Absolute(withoutKey(s.Setup.BackupURL), here)
	if path, isDir := backup.Directory(location, here); isDir {
		return (&url.URL{Scheme: "file", Path: path}).String()
	}
	return location
}

func (s *Steward) sourceStore(ctx context.Context, from string) (*backup.Store, error) {
	if s.Store.FleetVersion() < fleet.Version02 {
		return nil, fleet.Refuse(fleet.Invalid, "release 0.1 can't keep a standby. Run `requorum upgrade finish` first")
	} else if err := checkURL(from); err != nil {
		return nil, err
	} else if withoutKey(from) == s.ownURL() {
		return nil, fleet.Refuse(fleet.Invalid, "that is this fleet's own store, and a standby must outlive the store of its source")
	}
	return s.storeAt(ctx, from)
}

// sourceIn finds the one cluster of a name that has been neither deleted nor replaced.
func sourceIn(ctx context.Context, store *backup.Store, name fleet.ClusterName) (none backup.Remains, _ error) {
	all, err := store.Remains(ctx, name)
	switch all = slices.DeleteFunc(all, func(r backup.Remains) bool { return !r.Survives() }); {
	case err != nil:
		return none, err
	case len(all) == 0:
		return none, fleet.Refuse(fleet.NotFound, "that store has no cluster named %s", name)
	case len(all) > 1:
		return none, fleet.Refuse(fleet.Mismatch, "that store has %d clusters named %s: `erase` those that are gone", len(all), name)
	}
	return all[0], nil
}

func (s *Steward) findSources(ctx context.Context, req api.FindSourcesRequest) ([]fleet.ClusterName, error) {
	store, err := s.sourceStore(ctx, req.From)
	if err = cmp.Or(fleet.CheckSelectors(req.Labels), err); err != nil {
		return nil, err
	}
	stored, err := store.Names(ctx)
	if err != nil {
		return nil, err
	}
	const atOnce = 32
	names := slices.Sorted(maps.Keys(stored))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(atOnce)
	for i, name := range names {
		reads.Go(func() error {
			source, err := sourceIn(ctx, store, name)
			if last := source.Account.Last(); last == nil || !last.Record.Spec.Labels.Match(req.Labels) {
				names[i] = ""
			}
			if fleet.ReasonOf(err) == fleet.NotFound {
				return nil
			}
			return err
		})
	}
	err = reads.Wait()
	return slices.DeleteFunc(names, func(name fleet.ClusterName) bool { return name == "" }), err
}

func (s *Steward) add(ctx context.Context, req api.AddStandbyRequest) (none rpc.None, _ error) {
	home := withoutKey(cmp.Or(req.Home, s.ownURL()))
	if err := cmp.Or(api.CheckName(req.Cluster), checkURL(home)); err != nil {
		return none, err
	}
	store, err := s.sourceStore(ctx, req.From)
	if err != nil {
		return none, err
	}
	source, err := sourceIn(ctx, store, req.Cluster)
	if err != nil {
		return none, err
	}
	_, err = s.Store.Get(ctx, req.Cluster)
	taken := err == nil
	if !taken && fleet.ReasonOf(err) != fleet.NotFound {
		return none, err
	} else if err := s.refresh(ctx); err != nil {
		return none, err
	}
	// The source of an earlier one waits for the note of its removal, which only its record would bring.
	if old := s.record(req.Cluster); old.Stage == standby.Removed {
		if fate, err := s.Backups.FateOf(ctx, old.ID); err != nil {
			return none, err
		} else if fate == fleet.StandbyFollows {
			return none, fleet.Refuse(fleet.Busy, "an earlier standby of that name is still being removed")
		}
	}
	added := standby.Record{
		ID: fleet.StandbyID(admin.NewUID()), Stage: standby.Following, Spec: fleet.Spec{Name: req.Cluster}, From: req.From, Source: source.UID, Home: home,
	}
	return s.order(ctx, req.Cluster, "added it as a standby, from "+withoutKey(req.From), func(r *standby.Record) *fleet.Refusal {
		switch {
		case r.Stage == standby.Following && r.Source == source.UID && (req.Home == "" || home == r.Home):
			r.From = req.From // the store may have moved
		case r.Stage == standby.Following:
			return fleet.Refuse(fleet.Mismatch, "it is a standby already, of another source or with another --store: remove that first")
		case taken || r.Stage == standby.Promoting:
			return fleet.Refuse(fleet.Mismatch, "this fleet has a cluster of that name")
		default:
			*r = added
		}
		return nil
	})
}

func (s *Steward) promote(ctx context.Context, req api.PromoteRequest) (none rpc.None, _ error) {
	if err := (message.OverrideRequest{Reason: req.Reason, RevokeLeases: req.RevokeLeases}).Check(); err != nil {
		return none, err
	} else if !req.AcceptDataLoss || !req.ConfirmedStopped {
		return none, fleet.Refuse(fleet.Unsealed, "a promotion loses the writes that its source had not archived, and that one must be off. Once you know that it is, add --accept-data-loss and --confirm-stopped")
	}
	if c, found := s.Store.Peek(req.Cluster); found {
		if err := s.MayOverride(ctx, c.Cluster); err != nil {
			return none, err
		}
	}
	by := rpc.Caller(ctx).Name
	slog.Warn("asked to promote a standby", "by", by, "cluster", req.Cluster, "reason", req.Reason)
	order := standby.Promotion{By: by, At: time.Now().UTC(), Reason: req.Reason, RevokeLeases: req.RevokeLeases}
	return s.order(ctx, req.Cluster, "promoted the standby: "+req.Reason, func(r *standby.Record) *fleet.Refusal { return r.Promote(order) })
}

// expect stores the request that the standby could not.
func (s *Steward) expect(ctx context.Context, req api.ExpectStandbyRequest) (none rpc.None, _ error) {
	if err := cmp.Or(api.CheckName(req.Cluster), checkURL(req.Home)); err != nil {
		return none, err
	}
	c, err := s.Store.Get(ctx, req.Cluster)
	if err != nil {
		return none, err
	}
	err = s.Backups.PutRequest(ctx, backup.StandbyRequest{ID: req.ID, Source: backup.Cluster{Name: req.Cluster, UID: c.UID}, Home: withoutKey(req.Home)})
	if err == nil {
		s.Store.ListChange(ctx, req.Cluster, "expected a standby in "+withoutKey(req.Home))
	}
	return none, err
}

const deedOfForget = "confirmed that its standby in another fleet is off"

func errReplaced(name fleet.ClusterName) error {
	return fleet.Refuse(fleet.Mismatch, "%s has been replaced by its standby, and stays shut. `requorum restore %[1]s --latest --as NEW` gives its last writes", name)
}

// forget is a person's word that the standby has not been promoted, and never will be. Its store is asked all the same.
func (s *Steward) forget(ctx context.Context, name fleet.ClusterName) (none rpc.None, _ error) {
	var said backup.StandbyNotes
	if c, _ := s.Store.Peek(name); c.Inherited {
		return none, s.forgetLost(ctx, c.Cluster)
	} else if c.StandbyCluster.Fate.Binds() {
		said, _ = s.readFates(ctx, c.StandbyCluster.Store, c.StandbyCluster.ID) // the word is for a store that is gone
	}
	return none, s.UpdateForStandby(ctx, name, deedOfForget, func(c *fleet.Cluster) (bool, error) {
		switch of := c.StandbyCluster; {
		case of.Fate == fleet.StandbyPromoted || said.Fates[of.ID] == fleet.StandbyPromoted:
			return false, errReplaced(name)
		case of.Fate == "":
			return false, fleet.Refuse(fleet.NotFound, "%s has no standby", name)
		case of.Fate == fleet.StandbyRemoved:
			return false, nil
		}
		c.StandbyCluster.Fate = fleet.StandbyRemoved
		return true, nil
	})
}
