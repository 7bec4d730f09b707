package drill

import (
	"context"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/drill/report"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// subject is whatever keeps the clusters alive: Requorum, or a contender.
type subject interface {
	Connect(context.Context, fleet.ClusterName) (access.Tenant, error)
	// Arm is called once the data is loaded.
	Arm(context.Context) error
	Clusters(context.Context) ([]message.Summary, error)
	Close()
}

// product is Requorum, reached as its users reach it.
type product struct {
	*access.Client
	// shard names this drill's clusters, if it has only some. Each asks for its own, or the shards would be a load on the operators.
	shard []fleet.ClusterName
}

func (p product) Connect(ctx context.Context, name fleet.ClusterName) (access.Tenant, error) {
	return p.TenantAs(ctx, name, "root") // in case its auth is on
}

func (product) Arm(context.Context) error { return nil }

func (p product) Clusters(ctx context.Context) ([]message.Summary, error) {
	if p.shard != nil {
		return access.Read(ctx, p.Client, api.GetSummaries, p.shard)
	}
	view, err := p.Overview(ctx)
	return view.Clusters, err
}

// shardNames returns nil for a drill that is not one of several shards.
func (d *Drill) shardNames() (names []fleet.ClusterName) {
	for i, spec := range d.scenario.Fleet.Clusters {
		if d.options.Shards > 1 && i%d.options.Shards == d.options.Shard {
			names = append(names, spec.Name)
		}
	}
	return names
}

// start brings up the fleet and its subject, or finds the running ones.
func (d *Drill) start(ctx context.Context) (err error) {
	o, file, began := d.options, &d.scenario.Fleet, time.Now()
	if o.Attach {
		d.Fleet, err = attach(o)
	} else {
		members := 0
		for _, spec := range file.Clusters {
			members += spec.Members
		}
		d.logf("starting %d clusters with %d members, on %d machines in %d zones", len(file.Clusters), members, len(file.Topology.Machines()), file.Topology.Zones)
		d.Fleet, err = sim.Up(ctx, o.Dir, sim.Options{
			File: file, Binary: o.Binary, OperatorFlags: d.scenario.OperatorFlags, AgentFlags: d.scenario.AgentFlags, Bare: o.Contender != report.Requorum,
		})
	}
	if err != nil {
		return err
	}
	if o.Contender != report.Requorum {
		err = d.startContender(ctx)
	} else if d.Admin, err = access.Open(o.Dir); err == nil {
		d.subject = product{d.Admin, d.shardNames()}
	}
	if err == nil && !o.Attach {
		d.logf("started in %s", report.Seconds(time.Since(began)))
	}
	return err
}
