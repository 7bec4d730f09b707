package admin

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/ledger"
	"requorum/internal/orchestrator"
	"requorum/internal/plan"
	"requorum/internal/rpc"
)

// applyFanOut bounds the ledger writes in flight for one request.
const applyFanOut = 64

// apply checks the whole request before it writes, so that a wrong one changes nothing.
func (s *Server) apply(ctx context.Context, req api.ApplyRequest) (api.Applied, error) {
	if err := s.Store.Sync(ctx); err != nil {
		return api.Applied{}, err
	}
	applied, err := compare(s.Store.All(), req.Specs)
	if err != nil {
		return api.Applied{}, err
	}
	specs := map[fleet.ClusterName]fleet.Spec{}
	for _, spec := range req.Specs {
		specs[spec.Name] = spec
	}
	seats, err := s.layOut(ctx, applied.Created, specs)
	if err != nil || req.DryRun {
		return applied, err
	}
	if req.Rebalance != nil && *req.Rebalance != s.Store.CachedSettings().Rebalance {
		if err := s.Store.UpdateSettings(ctx, func(s *fleet.Settings) { s.Rebalance = *req.Rebalance }); err != nil {
			return api.Applied{}, err
		}
	}
	writes, writing := errgroup.WithContext(ctx)
	writes.SetLimit(applyFanOut)
	for _, name := range applied.Created {
		writes.Go(func() error { return s.create(writing, specs[name], seats[name]) })
	}
	for _, name := range applied.Changed {
		writes.Go(func() error { return s.respecify(writing, specs[name]) })
	}
	if err := writes.Wait(); err != nil {
		return api.Applied{}, err
	}
	slog.Info("applied", "by", rpc.Caller(ctx), "created", len(applied.Created), "changed", len(applied.Changed))
	return applied, nil
}

func (s *Server) create(ctx context.Context, spec fleet.Spec, seats []fleet.MachineID) error {
	c := fleet.NewCluster(fleet.ClusterUID(strings.ToLower(rand.Text())), spec)
	c.Seats = seats
	_, err := s.Store.Put(ctx, ledger.Record{Cluster: c}, nil)
	if fleet.ReasonOf(err) == fleet.Mismatch { // another caller, or another copy of this call, was first
		return s.respecify(ctx, spec)
	}
	return err
}

func (s *Server) respecify(ctx context.Context, spec fleet.Spec) error {
	return s.update(ctx, spec.Name, func(c *fleet.Cluster) (bool, error) { return adopt(c, spec) })
}

// adopt gives an existing cluster the parts of a spec that can change. The layout and the seed
// speak only of its creation.
func adopt(c *fleet.Cluster, spec fleet.Spec) (changed bool, err error) {
	switch {
	case c.Deleting:
		return false, fleet.Refuse(fleet.Busy, "%s is being deleted, and its name is free once that is done", spec.Name)
	case spec.Seed != nil && (c.Spec.Seed == nil || c.Spec.Seed.SHA256 != spec.Seed.SHA256):
		return false, fleet.Refuse(fleet.Invalid, "%s exists, and data can be imported only into a new cluster", spec.Name)
	}
	changed = c.Spec.Members != spec.Members || c.Spec.Priority != spec.Priority || c.Spec.Tuning != spec.Tuning
	c.Spec.Members, c.Spec.Priority, c.Spec.Tuning = spec.Members, spec.Priority, spec.Tuning
	return changed, nil
}

// compare sorts the specs by what applying them would do.
func compare(records []ledger.Record, specs []fleet.Spec) (api.Applied, error) {
	existing := map[fleet.ClusterName]fleet.Cluster{}
	for _, r := range records {
		existing[r.Spec.Name] = r.Cluster
	}
	none := []fleet.ClusterName{}
	applied, listed := api.Applied{Created: none, Changed: none, Unchanged: none, Unlisted: none}, map[fleet.ClusterName]bool{}
	for _, spec := range specs {
		if err := checkSpec(spec); err != nil {
			return api.Applied{}, err
		}
		if listed[spec.Name] {
			return api.Applied{}, fleet.Refuse(fleet.Invalid, "%s is listed twice", spec.Name)
		}
		listed[spec.Name] = true
		c, exists := existing[spec.Name]
		if !exists {
			applied.Created = append(applied.Created, spec.Name)
			continue
		}
		switch changed, err := adopt(&c, spec); {
		case err != nil:
			return api.Applied{}, err
		case changed:
			applied.Changed = append(applied.Changed, spec.Name)
		default:
			applied.Unchanged = append(applied.Unchanged, spec.Name)
		}
	}
	for _, r := range records {
		if !listed[r.Spec.Name] {
			applied.Unlisted = append(applied.Unlisted, r.Spec.Name)
		}
	}
	return applied, nil
}

func checkSpec(spec fleet.Spec) error {
	switch {
	case spec.Members != 3 && spec.Members != 5:
		return fleet.Refuse(fleet.Invalid, "%q asks for %d members, and a cluster has 3 or 5", spec.Name, spec.Members)
	case spec.Tuning.QuotaBytes < 0 || spec.Tuning.Compaction < 0:
		return fleet.Refuse(fleet.Invalid, "%q has a negative quota or compaction", spec.Name)
	}
	return api.CheckName(spec.Name)
}

// layOut seats the new clusters, if any has a layout. It refuses a place that the fleet does not have,
// for which the cluster would wait forever.
func (s *Server) layOut(ctx context.Context, created []fleet.ClusterName, specs map[fleet.ClusterName]fleet.Spec) (map[fleet.ClusterName][]fleet.MachineID, error) {
	wantedBy := map[string]fleet.ClusterName{}
	var fresh []fleet.Spec
	for _, name := range created {
		fresh = append(fresh, specs[name])
		for _, place := range specs[name].Layout {
			wantedBy[place] = name
		}
	}
	if len(wantedBy) == 0 {
		return nil, nil
	}
	machines, err := s.Scheduler.Machines(ctx)
	if err != nil {
		return nil, fmt.Errorf("asking the scheduler for its machines: %w", err)
	}
	for place, name := range wantedBy {
		if !slices.ContainsFunc(machines, func(m orchestrator.Machine) bool { return m.In(place) }) {
			return nil, fleet.Refuse(fleet.Invalid, "the layout of %s names %q, and this fleet has no such zone, rack or machine", name, place)
		}
	}
	var existing []fleet.Cluster
	for _, r := range s.Store.All() {
		existing = append(existing, r.Cluster)
	}
	return plan.Seat(fresh, existing, machines), nil
}
