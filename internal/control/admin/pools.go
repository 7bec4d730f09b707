package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/api"
)

// A pool's clusters can use only its machines, so each check for room is made on one pool at a time.

// poolView leaves out the machines of other pools.
func poolView(pool fleet.Pool, view api.Overview) api.Overview {
	view.Machines = slices.DeleteFunc(slices.Clone(view.Machines), func(m api.MachineView) bool { return m.Pool != pool })
	return view
}

func machinesOf(pool fleet.Pool, machines []scheduling.Machine) []scheduling.Machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m scheduling.Machine) bool { return m.Pool != pool })
}

func clustersOf(pool fleet.Pool, records []fleet.Cluster) []fleet.Cluster {
	return slices.DeleteFunc(slices.Clone(records), func(c fleet.Cluster) bool { return c.Spec.Pool != pool })
}

func specsByPool(specs map[fleet.ClusterName]fleet.Spec) map[fleet.Pool]map[fleet.ClusterName]fleet.Spec {
	pools := map[fleet.Pool]map[fleet.ClusterName]fleet.Spec{}
	for name, spec := range specs {
		if pools[spec.Pool] == nil {
			pools[spec.Pool] = map[fleet.ClusterName]fleet.Spec{}
		}
		pools[spec.Pool][name] = spec
	}
	return pools
}

// inPool says which pool a refusal is about, unless that is the shared one.
func inPool(pool fleet.Pool, err error) error {
	if refusal, refused := err.(*fleet.Refusal); refused && pool != "" { //nolint:errorlint // a wrapped one is a failure of I/O
		return fleet.Refuse(refusal.Reason, "counting only %s, %s", pool.Phrase(), refusal.Detail)
	}
	return err
}

// checkPools judges the clusters that enter a pool or grow in one. The others stay as they are, whatever has become of their pools.
func (s *Server) checkPools(ctx context.Context, specs map[fleet.ClusterName]fleet.Spec, drained []fleet.MachineID) error {
	type shape struct {
		pool    fleet.Pool
		members int
	}
	var machines []scheduling.Machine
	judged := map[shape]bool{}
	for _, name := range slices.Sorted(maps.Keys(specs)) {
		spec := specs[name]
		had, _ := s.Store.Peek(name)
		if spec.Pool == "" || spec.Pool == had.Spec.Pool && spec.Members <= had.Spec.Members || judged[shape{spec.Pool, spec.Members}] {
			continue
		}
		if len(judged) == 0 {
			joined, err := orchestrator.JoinedMachines(ctx, s.Scheduler)
			if err != nil {
				return fmt.Errorf("asking the scheduler for its machines: %w", err)
			}
			machines = slices.DeleteFunc(slices.Clone(joined), func(m scheduling.Machine) bool { return m.Site().Among(drained) })
		}
		judged[shape{spec.Pool, spec.Members}] = true
		if refusal := plan.Weakens(spec, machines); refusal != nil {
			return refusal
		}
	}
	return nil
}

// checkDrains is checkDrain and checkBytesToDrain for each pool that the drain takes a machine from.
func checkDrains(view api.Overview, records []fleet.Cluster, drained []fleet.MachineID, req api.DrainRequest) error {
	if err := checkDrain(view.Machines, nil, drained, req); err != nil || req.Undo {
		return err
	}
	touched := map[fleet.Pool]api.DrainRequest{}
	for _, m := range view.Machines {
		if m.Site().Among(req.Machines) {
			touched[m.Pool] = api.DrainRequest{Machines: append(touched[m.Pool].Machines, m.ID)}
		}
	}
	for _, pool := range slices.Sorted(maps.Keys(touched)) {
		own, clusters := poolView(pool, view), clustersOf(pool, records)
		if len(clusters) == 0 && len(own.Machines) < len(view.Machines) { // whatever is left on its machines goes to other pools
			continue
		}
		if err := checkDrain(own.Machines, clusters, drained, touched[pool]); err != nil {
			return inPool(pool, err)
		}
		if err := checkBytesToDrain(clusters, own, drained, touched[pool]); err != nil {
			return inPool(pool, err)
		}
	}
	return nil
}

// freeByPool returns each pool's live machines that have room.
func freeByPool(view api.Overview, drained []fleet.MachineID) map[fleet.Pool][]api.MachineView {
	free := map[fleet.Pool][]api.MachineView{}
	for _, m := range livePlacesLeft(view, drained) {
		free[m.Pool] = append(free[m.Pool], m)
	}
	return free
}
