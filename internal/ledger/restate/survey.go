package restate

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
)

const (
	machinesAtOnce = 128
	movesAtOnce    = 32
	lookTimeout    = 5 * time.Second
	readTimeout    = 30 * time.Second
)

// Surveyor finds the fleet's volumes through the scheduler, and reads them through their agents.
type Surveyor struct {
	Scheduler orchestrator.Scheduler
	Agents    *http.Client
}

// Survey is the volumes of some clusters, in the order of their names.
type Survey struct {
	Clusters map[fleet.ClusterName][]Finding
	machines []orchestrator.Machine
	// attached counts all volumes on each machine.
	attached map[fleet.MachineID]int
}

// Survey reads the volumes of the wanted clusters, and changes nothing.
func (s Surveyor) Survey(ctx context.Context, wanted func(fleet.ClusterName) bool) (Survey, error) {
	machines, err := s.Scheduler.Machines(ctx)
	if err != nil {
		return Survey{}, err
	}
	volumes, err := s.Scheduler.Volumes(ctx)
	if err != nil {
		return Survey{}, err
	}
	slices.SortFunc(volumes, func(a, b orchestrator.Volume) int { return cmp.Compare(a.ID, b.ID) })
	out := Survey{Clusters: map[fleet.ClusterName][]Finding{}, machines: machines, attached: map[fleet.MachineID]int{}}
	findings, on := make([]Finding, 0, len(volumes)), map[fleet.MachineID][]int{}
	for _, v := range volumes {
		if v.Status == orchestrator.Gone {
			continue
		}
		if out.attached[v.Machine]++; wanted(v.ID.Cluster()) {
			on[v.Machine], findings = append(on[v.Machine], len(findings)), append(findings, Finding{Where: v})
		}
	}
	var reads errgroup.Group
	reads.SetLimit(machinesAtOnce)
	for _, machine := range machines {
		reads.Go(func() error {
			for _, i := range on[machine.ID] {
				var silent bool
				if findings[i].Testimony, silent = s.read(ctx, machine.Agent, findings[i].Where.ID); silent {
					break
				}
			}
			return ctx.Err()
		})
	}
	err = reads.Wait()
	for _, f := range findings {
		out.Clusters[f.Where.ID.Cluster()] = append(out.Clusters[f.Where.ID.Cluster()], f)
	}
	return out, err
}

// read returns nil for a volume that could not be checked, and says whether its agent was silent.
func (s Surveyor) read(ctx context.Context, agent string, v fleet.VolumeID) (_ *fleet.Testimony, silent bool) {
	look, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	state, err := api.LookVolume.Call(look, s.Agents, agent, api.VolumeRef{Volume: v})
	if err != nil || !state.Mounted {
		return nil, err != nil && fleet.ReasonOf(err) == ""
	}
	ctx, cancel = context.WithTimeout(ctx, readTimeout)
	defer cancel()
	t, err := api.Testify.Call(ctx, s.Agents, agent, api.TestifyRequest{VolumeRef: api.VolumeRef{UID: state.Identity.UID, Volume: v}})
	if err != nil || t.Fault != nil && t.Fault.Reason == fleet.Unchecked {
		return nil, false
	}
	return &t, false
}

// Fetch attaches the named clusters' unread volumes to live machines, so that the next survey can
// read them. It takes a volume only from a machine that the scheduler has given up on.
func (s Surveyor) Fetch(ctx context.Context, survey Survey, clusters []fleet.ClusterName) error {
	var moves errgroup.Group
	moves.SetLimit(movesAtOnce)
	for _, name := range clusters {
		for v, to := range survey.moves(name) {
			moves.Go(func() error { return s.move(ctx, v, to) })
		}
	}
	return moves.Wait()
}

func (s Surveyor) move(ctx context.Context, v orchestrator.Volume, to fleet.MachineID) error {
	if v.Machine != "" {
		if _, err := s.Scheduler.Do(ctx, orchestrator.Call{Verb: orchestrator.Detach, Volume: v.ID, Machine: v.Machine}, func() {}); err != nil {
			return err
		}
	}
	_, err := s.Scheduler.Do(ctx, orchestrator.Call{Verb: orchestrator.Attach, Volume: v.ID, Machine: to}, func() {})
	return err
}

// moves picks a machine for each of a cluster's stranded volumes: one with room, with the fewest of
// the cluster's other volumes, and then the fewest of all.
func (s Survey) moves(name fleet.ClusterName) map[orchestrator.Volume]fleet.MachineID {
	moves, siblings := map[orchestrator.Volume]fleet.MachineID{}, map[fleet.MachineID]int{}
	for _, f := range s.Clusters[name] {
		siblings[f.Where.Machine]++
	}
	for _, f := range s.Clusters[name] {
		v := f.Where
		live := slices.ContainsFunc(s.machines, func(m orchestrator.Machine) bool { return m.ID == v.Machine && m.Ready })
		hosts := slices.DeleteFunc(slices.Clone(s.machines), func(m orchestrator.Machine) bool {
			return !m.Ready || s.attached[m.ID] >= m.Capacity || v.Zone != "" && v.Zone != m.Zone
		})
		if f.Testimony != nil || live || v.Status != orchestrator.Available || len(hosts) == 0 {
			continue
		}
		to := slices.MinFunc(hosts, func(a, b orchestrator.Machine) int {
			return cmp.Or(cmp.Compare(siblings[a.ID], siblings[b.ID]), cmp.Compare(s.attached[a.ID], s.attached[b.ID]))
		}).ID
		moves[v] = to
		siblings[to]++
		s.attached[to]++
	}
	return moves
}
