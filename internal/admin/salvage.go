package admin

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/orchestrator"
	"requorum/internal/rpc"
)

const (
	// agentPatience is how long an agent may take over a look before its machine counts as silent.
	agentPatience = 3 * time.Second
	// maxCandidates bounds the machines that are tried as a new place for one volume.
	maxCandidates = 16
	// keptTimeout leaves time to answer within api.AdminTimeout.
	keptTimeout = 35 * time.Second
)

// keptVolume is a volume that an override gave up on, and what it takes to salvage it.
type keptVolume struct {
	api.KeptVolume
	agent   string
	request api.SalvageRequest
}

func (s *Server) listKept(ctx context.Context, name fleet.ClusterName) ([]api.KeptVolume, error) {
	kept, err := s.examineKept(ctx, name, func(fleet.VolumeID) bool { return true })
	listed := make([]api.KeptVolume, len(kept))
	for i, k := range kept {
		listed[i] = k.KeptVolume
	}
	return listed, err
}

func (s *Server) salvage(ctx context.Context, id fleet.VolumeID, w http.ResponseWriter) error {
	kept, err := s.examineKept(ctx, id.Cluster(), func(v fleet.VolumeID) bool { return v == id })
	switch {
	case err != nil:
		return err
	case len(kept) == 0:
		return fleet.Refuse(fleet.NotFound, "%.80q is not a volume that an override gave up on", id)
	case kept[0].Last == fleet.Position{} && kept[0].Problem != nil:
		return kept[0].Problem
	}
	lines, err := api.SalvageVolume.Open(ctx, s.Agents, kept[0].agent, kept[0].request)
	if err != nil {
		return err
	}
	defer lines.Close()
	return rpc.Relay(w, lines)
}

// examineKept seals and reads the chosen ones among a cluster's kept volumes.
func (s *Server) examineKept(ctx context.Context, name fleet.ClusterName, chosen func(fleet.VolumeID) bool) ([]keptVolume, error) {
	ctx, cancel := context.WithTimeout(ctx, keptTimeout)
	defer cancel()
	history, err := s.history(ctx, name)
	if err != nil {
		return nil, err
	}
	retired := slices.DeleteFunc(history.Record.Retired, func(r fleet.Retired) bool { return !r.Keep || !chosen(r.Volume) })
	if len(retired) == 0 {
		return nil, nil
	}
	var world storage
	if world.volumes, err = s.Scheduler.Volumes(ctx); err != nil {
		return nil, err
	}
	if world.machines, err = s.Scheduler.Machines(ctx); err != nil {
		return nil, err
	}
	kept := make([]keptVolume, len(retired))
	var group sync.WaitGroup
	for i, r := range retired {
		group.Go(func() { kept[i] = s.examine(ctx, history, r, world) })
	}
	group.Wait()
	return kept, nil
}

func (s *Server) examine(ctx context.Context, history api.History, r fleet.Retired, world storage) keptVolume {
	k, ref := keptVolume{KeptVolume: api.KeptVolume{Volume: r.Volume}}, api.VolumeRef{UID: history.Record.UID, Volume: r.Volume}
	k.Override, k.request = keptInstead(history.Certificates, r.Volume)
	machine, err := s.reach(ctx, ref, world)
	var t fleet.Testimony
	if err == nil {
		t, err = api.Testify.Call(ctx, s.Agents, machine.Agent, api.TestifyRequest{VolumeRef: ref, Seal: r.Member.Generation()})
	}
	if err != nil {
		k.Problem = fleet.Refuse(fleet.OutOfReach, "%v", err)
		return k
	}
	k.Machine, k.agent, k.Problem, k.request.Identity = machine.ID, machine.Agent, t.Fault, t.Identity
	if t.Disk != nil {
		k.Last = t.Disk.Log.Last
	}
	return k
}

// keptInstead finds the override that gave up on a volume, and the history that it kept. If its
// generation never opened, a later certificate may have gone on from less.
func keptInstead(certificates []fleet.Certificate, v fleet.VolumeID) (override fleet.Generation, kept api.SalvageRequest) {
	var opened fleet.Generation
	for _, c := range certificates {
		if slices.ContainsFunc(c.Case.Witnesses, func(w fleet.Witness) bool { return w.Volume == v }) {
			opened = c.Case.Opened
		}
	}
	for _, c := range certificates {
		if c.Override == nil || c.Case.Opened != opened {
			continue
		}
		override = c.Generation
		if b := c.Origin.Backup; b != nil {
			kept.Kept, kept.KeptRevision = fleet.Log{Base: b.Applied, Last: b.Applied}, b.Revision
		} else if c.Origin.Log.Base.Term.Generation() <= opened { // else it was rewritten from the last one's
			kept.Kept, kept.KeptRevision = c.Origin.Log, c.Override.Block.GuaranteedRevision
		}
	}
	return override, kept
}

// storage is the scheduler's view of volumes and machines.
type storage struct {
	volumes  []orchestrator.Volume
	machines []orchestrator.Machine
}

// reach returns a machine whose agent answers and has the volume, after moving it there if need be.
// No member runs on a retired volume again, so it can be detached from anywhere.
func (s *Server) reach(ctx context.Context, ref api.VolumeRef, world storage) (none orchestrator.Machine, _ error) {
	i := slices.IndexFunc(world.volumes, func(v orchestrator.Volume) bool { return v.ID == ref.Volume })
	if i < 0 || world.volumes[i].Status == orchestrator.Gone {
		return none, fleet.Refuse(fleet.Empty, "the volume no longer exists")
	}
	v, load := world.volumes[i], map[fleet.MachineID]int{}
	for _, other := range world.volumes {
		load[other.Machine]++
	}
	var candidates []orchestrator.Machine
	for _, m := range world.machines {
		if m.ID == v.Machine && s.answers(ctx, m, ref) {
			return m, nil
		} else if m.ID != v.Machine && m.Ready && load[m.ID] < m.Capacity && (v.Zone == "" || v.Zone == m.Zone) {
			candidates = append(candidates, m)
		}
	}
	if v.Status != orchestrator.Available {
		return none, fleet.Refuse(fleet.OutOfReach, "the volume can't be attached for now")
	}
	to, ok := s.firstToAnswer(ctx, candidates, ref)
	if !ok {
		return none, fleet.Refuse(fleet.OutOfReach, "no live machine has room for the volume")
	}
	calls := []orchestrator.Call{{Verb: orchestrator.Detach, Volume: v.ID, Machine: v.Machine}, {Verb: orchestrator.Attach, Volume: v.ID, Machine: to.ID}}
	if v.Machine == "" {
		calls = calls[1:]
	}
	for _, call := range calls {
		var err error
		if v, err = s.Scheduler.Do(ctx, call, func() {}); err != nil {
			return none, err
		}
	}
	// It may have been moved already, by a call too recent for the scheduler's list.
	if i := slices.IndexFunc(world.machines, func(m orchestrator.Machine) bool { return m.ID == v.Machine }); i >= 0 {
		return world.machines[i], nil
	}
	return none, fleet.Refuse(fleet.OutOfReach, "the scheduler did not attach the volume to %s", to.ID)
}

func (s *Server) answers(ctx context.Context, m orchestrator.Machine, ref api.VolumeRef) bool {
	ctx, cancel := context.WithTimeout(ctx, agentPatience)
	defer cancel()
	_, err := api.LookVolume.Call(ctx, s.Agents, m.Agent, ref)
	return err == nil
}

// firstToAnswer asks machines from all over the list, since a dead zone's look ready for a while.
func (s *Server) firstToAnswer(ctx context.Context, machines []orchestrator.Machine, ref api.VolumeRef) (orchestrator.Machine, bool) {
	n := min(len(machines), maxCandidates)
	answered := make(chan *orchestrator.Machine, n)
	for i := range n {
		go func() {
			m := &machines[i*len(machines)/n]
			if !s.answers(ctx, *m, ref) {
				m = nil
			}
			answered <- m
		}()
	}
	for range n {
		if m := <-answered; m != nil {
			return *m, true
		}
	}
	return orchestrator.Machine{}, false
}
