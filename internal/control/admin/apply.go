package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/api"
	"requorum/internal/wire/fleetfile"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// applyFanOut bounds the ledger writes in flight for one request.
const applyFanOut = 64

// apply checks the whole request before it writes, so that a wrong one changes nothing.
func (s *Server) apply(ctx context.Context, req api.ApplyRequest) (api.Applied, error) {
	if err := s.Store.Sync(ctx); err != nil {
		return api.Applied{}, err
	}
	applied, err := compare(slices.Collect(s.Store.Each), req.Specs)
	if err != nil {
		return api.Applied{}, err
	}
	if err := checkVersion(s.Store.FleetVersion(), req.Specs...); err != nil {
		return api.Applied{}, err
	}
	if err := s.Store.CheckVacant(ctx, applied.Created); err != nil {
		return api.Applied{}, err
	}
	settings := s.Store.CachedSettings()
	fleetWide, err := adoptSettings(&settings, req)
	if err != nil {
		return api.Applied{}, err
	}
	seeded := slices.ContainsFunc(req.Specs, func(spec fleet.Spec) bool { return spec.Seed != nil })
	provisioner := rpc.Caller(ctx).Role == pki.Provisioner
	if provisioner && (seeded || len(fleetWide) > 0) {
		return api.Applied{}, fleet.Refuse(fleet.Denied, "only an admin may import data, or change a setting of the whole fleet")
	}
	applied.Fields = append(applied.Fields, fleetWide...)
	specs := map[fleet.ClusterName]fleet.Spec{}
	for _, spec := range req.Specs {
		specs[spec.Name] = spec
	}
	if err := s.checkRoom(ctx, specs, settings.Drained); err != nil {
		return api.Applied{}, err
	}
	inherited, stored, err := s.findInherited(ctx, applied.Created, specs)
	if err != nil {
		return api.Applied{}, err
	}
	for _, name := range slices.Sorted(maps.Keys(inherited)) {
		applied.Inherited = append(applied.Inherited, api.Inherited{Cluster: name, Restore: inherited[name].RestoreArguments()})
	}
	for _, name := range applied.Created {
		if err := fleetfile.CheckNewName(name); err != nil && specs[name].Seed == nil && inherited[name].UID == "" {
			return api.Applied{}, err
		}
	}
	seats, err := s.layOut(ctx, applied.Created, specs)
	if err != nil || req.DryRun {
		return applied, err
	}
	release, err := s.claimRoom(ctx, specs)
	if err != nil {
		return api.Applied{}, err
	}
	defer release()
	rebuilt, err := s.Store.WasRebuilt(ctx)
	if err != nil {
		return api.Applied{}, err
	}
	order, err := s.order(ctx, aboutSpec)
	if err != nil {
		return api.Applied{}, err
	}
	deeds := describeChanges(applied.Fields)
	// A provisioner's file only repeats the settings, and an admin may have changed them since they were read.
	if !provisioner && (req.Rebalance != nil || req.Mirror != nil || req.SuspectAfter != 0) {
		if _, err := s.Store.CarryOnSettings(ctx, did(ctx, order, deeds[""]), func(s *fleet.Settings) (bool, error) {
			changes, err := adoptSettings(s, req)
			return len(changes) > 0, err
		}); err != nil {
			return api.Applied{}, err
		}
	}
	writes, writing := errgroup.WithContext(ctx)
	writes.SetLimit(applyFanOut)
	for _, name := range applied.Created {
		writes.Go(func() (err error) {
			c, found := inherited[name]
			if !found {
				c = fleet.NewCluster(newUID(), specs[name])
				c.Seats = seats[name]
				c.History, err = s.firstRevision(writing, c.Spec, rebuilt || stored[name])
			}
			if err != nil {
				return err
			}
			return s.create(writing, did(ctx, order, cmp.Or(order.Event.What, describeCreation(c.Spec))), c)
		})
	}
	// Those that are unchanged note the order too, or an earlier one that is late would change them.
	ordered := rpc.WithTicket(writing, order.Ticket)
	for _, name := range slices.Concat(applied.Changed, applied.Unchanged) {
		writes.Go(func() error {
			return s.update(doing(ordered, "%s", cmp.Or(deeds[name], appliedMeanwhile)), name, func(c *fleet.Cluster) (bool, error) { return adopt(c, specs[name]) }, aboutSpec)
		})
	}
	if err := writes.Wait(); err != nil {
		return api.Applied{}, err
	}
	return applied, nil
}

func (s *Server) create(ctx context.Context, order fleet.Order, c fleet.Cluster) error {
	c.Made = order.Ticket
	_, err := s.Store.Carry(ctx, order, c.Spec.Name, func(found *fleet.Cluster) (bool, error) {
		if found.UID != "" { // another caller, or another copy of this call, was first
			return adopt(found, c.Spec)
		}
		*found = c
		return true, nil
	})
	return err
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
	changed = len(changes(c.Spec, spec)) > 0
	c.Spec.Members, c.Spec.Priority, c.Spec.Tuning, c.Spec.Mirror = spec.Members, spec.Priority, spec.Tuning, spec.Mirror
	c.Spec.Retention, c.Spec.Labels, c.Spec.Limits, c.Spec.ClientCA = spec.Retention, spec.Labels, spec.Limits, spec.ClientCA
	c.Spec.Pool = spec.Pool
	return changed, nil
}

// compare sorts the specs by what applying them would do.
func compare(records []*ledger.Record, specs []fleet.Spec) (api.Applied, error) {
	existing := make(map[fleet.ClusterName]*ledger.Record, len(records))
	for _, r := range records {
		existing[r.Spec.Name] = r
	}
	none := []fleet.ClusterName{}
	applied, listed := api.Applied{Created: none, Changed: none, Unchanged: none, Unlisted: none}, map[fleet.ClusterName]bool{}
	for _, spec := range specs {
		var had fleet.Spec
		if r := existing[spec.Name]; r != nil {
			had = r.Spec
		}
		if err := checkSpec(spec, had); err != nil {
			return api.Applied{}, err
		}
		if listed[spec.Name] {
			return api.Applied{}, fleet.Refuse(fleet.Invalid, "%s is listed twice", spec.Name)
		}
		listed[spec.Name] = true
		if existing[spec.Name] == nil {
			applied.Created = append(applied.Created, spec.Name)
			continue
		}
		c := existing[spec.Name].Cluster // adopt changes only this copy
		if applied.Fields = append(applied.Fields, changes(c.Spec, spec)...); relaidOut(c.Spec, spec) {
			applied.LayoutIgnored = append(applied.LayoutIgnored, spec.Name)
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

// leastQuotaForTickets is well over the most that they can take, since no compaction frees that.
const leastQuotaForTickets = 128 << 20

// checkSpec is for every way that a spec comes in. had is zero for a new cluster.
func checkSpec(spec, had fleet.Spec) error {
	if err := fleetfile.CheckLimits(spec, had); err != nil {
		return fleet.Refuse(fleet.Invalid, "%q is out of range: %s", spec.Name, err.Detail)
	}
	switch authorities, err := pki.ReadClientCA(string(spec.ClientCA)); {
	case err != nil:
		return fleet.Refuse(fleet.Invalid, "the clientCA of %q can't be used: %v", spec.Name, err)
	case authorities.Text() != spec.ClientCA:
		return fleet.Refuse(fleet.Invalid, "the clientCA of %q must have nothing but its certificates, each once", spec.Name)
	case spec.Members != 3 && spec.Members != 5:
		return fleet.Refuse(fleet.Invalid, "%q asks for %d members, and a cluster has 3 or 5", spec.Name, spec.Members)
	case spec.Tuning.Retry && spec.Tuning.QuotaBytes != 0 && spec.Tuning.QuotaBytes < leastQuotaForTickets:
		return fleet.Refuse(fleet.Invalid, "%q has `gateway: retry`, which needs a quota of at least %d MiB for its tickets", spec.Name, leastQuotaForTickets>>20)
	case spec.Tuning.LogLevel != "" && !slices.Contains(fleet.LogLevels, spec.Tuning.LogLevel):
		return fleet.Refuse(fleet.Invalid, "%q has the log level %.20q, which is not one of %v", spec.Name, spec.Tuning.LogLevel, fleet.LogLevels)
	}
	return cmp.Or(checkMirror(spec.Mirror), spec.Labels.Check(), spec.Pool.Check(), api.CheckName(spec.Name))
}

// checkVersion refuses what a member of the fleet's oldest release could not obey.
func checkVersion(v fleet.Version, specs ...fleet.Spec) error {
	for _, spec := range specs {
		if (spec.Limits != (fleet.Limits{}) || spec.ClientCA != "") && v < fleet.Version02 {
			return fleet.Refuse(fleet.Invalid, "%q has limits or a clientCA, which release 0.1 can't obey. Run `requorum upgrade finish` first", spec.Name)
		}
		if spec.Tuning.Retry && v < fleet.Version02 {
			return fleet.Refuse(fleet.Invalid, "%q has `gateway: retry`, which release 0.1 can't obey. Run `requorum upgrade finish` first", spec.Name)
		}
		if spec.Pool != "" && v < fleet.Version02 {
			return fleet.Refuse(fleet.Invalid, "%q has a pool, which release 0.1 can't obey. Run `requorum upgrade finish` first", spec.Name)
		}
	}
	return nil
}

// layOut seats the new clusters, if any has a layout. It refuses a place that the fleet does not have,
// for which the cluster would wait forever.
func (s *Server) layOut(ctx context.Context, created []fleet.ClusterName, specs map[fleet.ClusterName]fleet.Spec) (map[fleet.ClusterName][]fleet.MachineID, error) {
	type want struct {
		pool  fleet.Pool
		place string
	}
	wantedBy, fresh := map[want]fleet.ClusterName{}, map[fleet.Pool][]fleet.Spec{}
	for _, name := range created {
		spec := specs[name]
		fresh[spec.Pool] = append(fresh[spec.Pool], spec)
		for _, place := range spec.Layout {
			wantedBy[want{spec.Pool, place}] = name
		}
	}
	if len(wantedBy) == 0 {
		return nil, nil
	}
	machines, err := s.Scheduler.Machines(ctx)
	if err != nil {
		return nil, fmt.Errorf("asking the scheduler for its machines: %w", err)
	}
	for w, name := range wantedBy {
		if !slices.ContainsFunc(machines, func(m scheduling.Machine) bool { return m.Site().In(w.place) }) {
			return nil, fleet.Refuse(fleet.Invalid, "the layout of %s names %q, and this fleet has no such zone, rack or machine", name, w.place)
		} else if !slices.ContainsFunc(machines, func(m scheduling.Machine) bool { return m.Pool == w.pool && m.Site().In(w.place) }) {
			return nil, fleet.Refuse(fleet.Invalid, "the layout of %s names %q, and %s has no machine there", name, w.place, w.pool.Phrase())
		}
	}
	var existing []fleet.Cluster
	for _, r := range s.Store.All() {
		existing = append(existing, r.Cluster)
	}
	seats := map[fleet.ClusterName][]fleet.MachineID{}
	for pool, specs := range fresh {
		maps.Copy(seats, plan.Seat(specs, existing, machinesOf(pool, machines)))
	}
	return seats, nil
}

func (s *Server) export(ctx context.Context, _ rpc.None) (api.ApplyRequest, error) {
	if err := s.Store.Sync(ctx); err != nil {
		return api.ApplyRequest{}, err
	}
	settings := s.Store.CachedSettings()
	all := api.ApplyRequest{Rebalance: new(settings.Policy().Rebalance), Mirror: new(cmp.Or(settings.Mirror, fleet.MirrorExposed)), SuspectAfter: settings.Policy().SuspectsAfter()}
	for _, c := range s.records() {
		if !c.Deleting {
			all.Specs = append(all.Specs, c.Spec)
		}
	}
	return all, nil
}
