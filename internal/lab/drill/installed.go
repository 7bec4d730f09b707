package drill

import (
	"context"
	"slices"
	"sync"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/access"
)

// attach returns the simulation that runs in the directory. It is nil for a fleet that was installed on
// hosts of its own, where the directory has only a person's credentials.
func attach(o Options) (*sim.Fleet, error) {
	simulation, err := sim.Open(o.Dir)
	if fleet.ReasonOf(err) != fleet.NotFound {
		return simulation, err
	}
	operators, refused := access.Open(o.Dir)
	if refused != nil {
		return nil, err
	}
	operators.Close()
	if !o.Outside && !o.LoadOnly {
		return nil, fleet.Refuse(fleet.Invalid, "the fleet in %s is not simulated, so the drill can't break it: give --outside-faults and --start, and break it on time yourself", o.Dir)
	}
	return nil, nil
}

// processes lists the fleet's. With no simulation to ask, they are the members that the ledger has on record.
func (d *Drill) processes(ctx context.Context) (all []sim.Process, _ error) {
	if d.Fleet != nil {
		return d.Fleet.Ps(ctx)
	}
	var mu sync.Mutex
	err := each(ctx, d.clusters, fanOut, func(ctx context.Context, c *cluster) error {
		record, err := d.Record(ctx, c.spec.Name)
		mu.Lock()
		defer mu.Unlock()
		for _, m := range record.Members {
			all = append(all, sim.Process{
				Role: MemberProcess, Name: string(m.Volume), Cluster: string(c.spec.Name), Machine: string(m.Machine), ClientURL: m.Address.ClientURL(),
			})
		}
		return err
	})
	return all, err
}

// strayed names the clusters that have a member outside the places of their layout. A repair during the
// loading can do that, and a fault would then take fewer quorums than the scenario means it to.
func (d *Drill) strayed() (names []fleet.ClusterName) {
	members := membersByCluster(d.original)
	for _, c := range d.clusters {
		short := func(place string) bool {
			wanted := slices.DeleteFunc(slices.Clone(c.spec.Layout), func(p string) bool { return !within(p, place) })
			there := slices.DeleteFunc(slices.Clone(members[c.spec.Name]), func(p sim.Process) bool { return !within(p.Machine, place) })
			return len(there) < len(wanted)
		}
		if slices.ContainsFunc(c.spec.Layout, short) {
			names = append(names, c.spec.Name)
		}
	}
	return names
}
