package sim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/fleetfile"
)

// applyBatch bounds the clusters in one request.
const applyBatch = 500

// appliedFile exists once a fleet file has been applied in full.
func (f *Fleet) appliedFile() string { return f.site.Dir.Path("sim", "applied.json") }

func batches(file *fleetfile.File) (all []api.ApplyRequest) {
	for first := 0; first == 0 || first < len(file.Clusters); first += applyBatch {
		all = append(all, api.ApplyRequest{Specs: file.Clusters[first:min(first+applyBatch, len(file.Clusters))]})
	}
	all[0].Rebalance, all[0].Mirror, all[0].SuspectAfter = file.Rebalance, file.StatedMirror(), file.SuspectAfter
	return all
}

func (f *Fleet) applyFile(ctx context.Context, operators *access.Client, file *fleetfile.File) error {
	return f.apply(ctx, operators, batches(file))
}

func (f *Fleet) apply(ctx context.Context, operators *access.Client, requests []api.ApplyRequest) error {
	if err := f.until(ctx, func() error { return f.dealEndpoints(ctx, requests) }); err != nil {
		return err
	}
	var inherited []api.Inherited
	for _, request := range requests {
		if err := f.until(ctx, func() error {
			applied, err := operators.Apply(ctx, request)
			inherited = append(inherited, applied.Inherited...)
			return err
		}); err != nil {
			return err
		}
	}
	if err := layout.Write(f.appliedFile(), true); err != nil || len(inherited) == 0 {
		return err
	}
	// Those wait for a person, so there is nothing more to wait for here.
	if err := f.until(ctx, func() error { return f.Enforce(ctx) }); err != nil {
		return err
	}
	return fmt.Errorf("%w: the backup store has another fleet's data for %d of its clusters, which are blocked. `requorum plan %s` names the restore", errAiling, len(inherited), inherited[0].Cluster)
}

// dealEndpoints gives the clusters to many hosts' gateways in the file's order, which is how a drill deals them to its shards.
// A shard that runs on a gateway's host then uses that gateway alone, as a real client uses its own host's.
func (f *Fleet) dealEndpoints(ctx context.Context, requests []api.ApplyRequest) error {
	if len(f.site.Hosts) == 1 || len(f.site.Gateways) == 1 {
		return nil
	}
	scheduler := f.Scheduler()
	for _, request := range requests {
		for _, spec := range request.Specs {
			if _, err := scheduler.Endpoint(ctx, spec.Name); err != nil {
				return err
			}
		}
	}
	return nil
}

// finishFirstFile applies what an interrupted first `up` never sent. The fleet may have been used
// since, so nothing is sent twice: that would undo later changes, and bring deleted clusters back.
func (f *Fleet) finishFirstFile(ctx context.Context, operators *access.Client) error {
	if _, err := os.Stat(f.appliedFile()); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	var recorded api.Applied
	if err := f.until(ctx, func() (err error) {
		recorded, err = operators.Apply(ctx, api.ApplyRequest{DryRun: true})
		return err
	}); err != nil {
		return err
	}
	exists := map[fleet.ClusterName]bool{}
	for _, name := range recorded.Unlisted {
		exists[name] = true
	}
	unsent := batches(&f.site.File)
	if len(exists) > 0 {
		unsent[0].Rebalance, unsent[0].Mirror, unsent[0].SuspectAfter = nil, nil, 0
	}
	for i, request := range slices.Backward(unsent) {
		if !slices.ContainsFunc(request.Specs, func(s fleet.Spec) bool { return exists[s.Name] }) {
			continue
		}
		if missing := slices.IndexFunc(request.Specs, func(s fleet.Spec) bool { return !exists[s.Name] }); missing >= 0 {
			slog.Warn("a cluster of the first fleet file was deleted, or never created; `requorum apply` creates it", "cluster", request.Specs[missing].Name)
		}
		unsent = unsent[i+1:]
		break
	}
	return f.apply(ctx, operators, unsent)
}
