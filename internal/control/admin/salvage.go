package admin

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
	"requorum/internal/node/backup"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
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
	// writes is set if it has been uploaded.
	writes backup.Object
}

func (s *Server) listKept(ctx context.Context, name fleet.ClusterName) ([]api.KeptVolume, error) {
	kept, err := s.examineKept(ctx, name, func(fleet.VolumeID) bool { return true })
	mirrors, mirrorsErr := s.examineMirrors(ctx, name, func(fleet.MirrorID) bool { return true })
	markNeeded(kept, mirrors)
	listed := make([]api.KeptVolume, 0, len(kept))
	for _, k := range kept {
		listed = append(listed, k.KeptVolume)
	}
	for _, k := range mirrors {
		listed = append(listed, k.KeptVolume)
	}
	record, recordErr := s.get(ctx, name)
	return append(listed, neededSources(record.Losses, kept, mirrors)...), cmp.Or(err, mirrorsErr, recordErr)
}

func (s *Server) salvage(ctx context.Context, id fleet.VolumeID, w http.ResponseWriter) error {
	k, err := s.examineOne(ctx, id)
	if err != nil {
		return err
	} else if k.Last == (fleet.Position{}) && k.Problem != nil {
		return k.Problem
	}
	lines, err := s.openVolume(ctx, k)
	if err != nil {
		return err
	}
	defer lines.Close()
	return rpc.Relay(w, lines)
}

func (s *Server) openVolume(ctx context.Context, k keptVolume) (io.ReadCloser, error) {
	if k.Uploaded != "" {
		return s.Backups.OpenKept(ctx, k.writes)
	}
	return api.SalvageVolume.Open(ctx, s.Agents, k.agent, k.request)
}

func (s *Server) examineOne(ctx context.Context, id fleet.VolumeID) (keptVolume, error) {
	kept, err := s.examineKept(ctx, id.Cluster(), func(v fleet.VolumeID) bool { return v == id })
	if len(kept) == 0 {
		return keptVolume{}, cmp.Or[error](err, fleet.Refuse(fleet.NotFound, "%.80q is not a volume that an override gave up on", id))
	}
	return kept[0], nil
}

// examineKept returns the chosen ones among a cluster's kept volumes, wherever they are.
func (s *Server) examineKept(ctx context.Context, name fleet.ClusterName, chosen func(fleet.VolumeID) bool) ([]keptVolume, error) {
	kept, err := s.examineOnMachines(ctx, name, chosen)
	if err != nil {
		return nil, err
	}
	record, err := s.get(ctx, name)
	if err != nil {
		return nil, err
	}
	for _, u := range s.uploads(ctx, record.Cluster) {
		if u.Mirror != "" || !chosen(u.Volume) {
			continue
		}
		loss, _ := record.Losses.Of(u.Volume)
		stored := keptVolume{KeptVolume: u.KeptVolume, request: api.SalvageRequest{Loss: loss}, writes: u.Writes}
		// The original is listed too if its upload was not recorded, or a rebuild of the ledger forgot that.
		if i := slices.IndexFunc(kept, func(k keptVolume) bool { return k.Volume == u.Volume }); i < 0 {
			kept = append(kept, stored)
		} else if kept[i].Last.Index == 0 {
			kept[i] = stored
		}
	}
	return kept, nil
}

// examineOnMachines seals and reads those that have not been uploaded.
func (s *Server) examineOnMachines(ctx context.Context, name fleet.ClusterName, chosen func(fleet.VolumeID) bool) ([]keptVolume, error) {
	ctx, cancel := context.WithTimeout(ctx, keptTimeout)
	defer cancel()
	history, err := s.history(ctx, name)
	if err != nil {
		return nil, err
	}
	retired := slices.DeleteFunc(history.Record.Retired, func(r fleet.Retired) bool { return r.Use() != fleet.Kept || !chosen(r.Volume) })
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
	k, ref := keptVolume{KeptVolume: api.KeptVolume{Volume: r.Volume}}, message.VolumeRef{UID: history.Record.UID, Volume: r.Volume}
	loss, overridden := history.Record.Losses.OfGiven(r.Volume, history.Certificates)
	known := overridden
	if !overridden {
		loss, known = s.tailLoss(ctx, history, ref, world)
	}
	if !known {
		k.Problem = fleet.Refuse(fleet.Unchecked, "%s, and nothing says which of its writes the cluster lacks: `requorum rescue` can start a copy of it", r.Why)
		return k
	}
	k.Override, k.Disputed, k.request = loss.Override, loss.Disputed, api.SalvageRequest{Loss: loss}
	k.LeftInStore = slices.ContainsFunc(history.Certificates, func(c fleet.Certificate) bool {
		return c.Generation == loss.Override && c.Override != nil && c.Override.Block.Cause == fleet.Behind && c.Origin.Backup == nil
	})
	machine, err := s.reach(ctx, ref, world)
	var t fleet.Testimony
	if err == nil {
		t, err = api.Testify.Call(ctx, s.Agents, machine.Agent, message.TestifyRequest{VolumeRef: ref, Seal: max(r.Member.Generation(), loss.Override-1)})
	}
	if err != nil {
		k.Problem = fleet.Refuse(fleet.OutOfReach, "%v", err)
		return k
	}
	k.Machine, k.agent, k.Problem, k.request.Identity = machine.ID, machine.Agent, cmp.Or(t.Fault, evidence.Undone(loss, t)), t.Identity
	if t.Disk != nil {
		k.Last, k.Holds = t.Disk.Log.Last, heldOf(loss.Opened, t.Disk.Log.Last, history.Certificates)
		if overridden { // or else it is that very recovery whose proof is in doubt
			k.request.Loss = loss.For(k.Last, history.Certificates)
		}
		k.request.Loss.Kept = keptOf(loss, t.Disk.Log.Base, history.Certificates)
		if log := t.Disk.Log; log.Shows(loss.Kept.Last, 0) || loss.Kept.Holds(log.Last) {
			// Logs that never forked need no list.
			k.request.Loss.Revisions.Requests, k.request.Loss.Revisions.AllRequests = "", false
		}
	}
	return k
}

// keptOf is the kept history, as a log that begins at base would know it. The source of an override that never
// opened begins at an entry of its own. If all that it was made from was kept, its database has no lost write.
func keptOf(loss fleet.Loss, base fleet.Position, certificates []fleet.Certificate) fleet.Log {
	began, g := heldOf(loss.Opened, base, certificates), base.Term.Generation()
	if g > loss.Opened && base.Term == g.FirstTerm() && began.Index != 0 && loss.Kept.Holds(began) {
		return fleet.LogAt(base)
	}
	return loss.Kept
}

// heldOf is how far a log that ends at last has a generation's history. One that ends in a later generation
// has the highest term, and only what that began with.
func heldOf(opened fleet.Generation, last fleet.Position, certificates []fleet.Certificate) fleet.Position {
	for _, c := range slices.Backward(certificates) {
		if c.Generation == last.Term.Generation() && c.Generation > opened {
			if last = c.Origin.Log.Last; last.Index == 0 && c.Origin.Backup != nil {
				last = c.Origin.Backup.Applied
			}
		}
	}
	if last.Term.Generation() > opened {
		return fleet.Position{}
	}
	return last
}

// markNeeded finds the voters that may have been the only ones to hold a write.
func markNeeded(kept []keptVolume, mirrors []keptMirror) {
	count := countUnread(kept, mirrors)
	for i, k := range kept {
		kept[i].Needed = k.unread(mirrors) && count[k.Override] > k.request.Loss.Spare
	}
}

// countUnread counts each override's unread voters.
func countUnread(kept []keptVolume, mirrors []keptMirror) map[fleet.Generation]int {
	count := map[fleet.Generation]int{}
	for _, k := range kept {
		if k.unread(mirrors) {
			count[k.Override]++
		}
	}
	return count
}

func (k keptVolume) unread(mirrors []keptMirror) bool {
	return k.Problem != nil && !mirrored(k.KeptVolume, mirrors) && slices.Contains(k.request.Loss.Voters, k.Volume)
}

// mirrored reports whether a mirror speaks for the volume's member.
func mirrored(k api.KeptVolume, mirrors []keptMirror) bool {
	return slices.ContainsFunc(mirrors, func(m keptMirror) bool {
		return m.Volume == k.Volume && m.Override == k.Override && m.speaks && m.Last.Index != 0
	})
}

// storage is the scheduler's view of volumes and machines.
type storage struct {
	volumes  []scheduling.Volume
	machines []scheduling.Machine
}

// reach returns a machine whose agent answers and has the volume, after moving it there if need be.
// No member runs on a retired volume again, so it can be detached from anywhere.
func (s *Server) reach(ctx context.Context, ref message.VolumeRef, world storage) (none scheduling.Machine, _ error) {
	v, err := s.Scheduler.Volume(ctx, ref.Volume)
	if err != nil {
		return none, err
	} else if v.Status == scheduling.Gone {
		return none, fleet.Refuse(fleet.Empty, "the volume no longer exists")
	}
	load := map[fleet.MachineID]int{}
	for _, other := range world.volumes {
		load[other.Machine]++
	}
	var machines []plan.Machine
	for _, m := range world.machines {
		if m.ID == v.Machine && s.answers(ctx, m, ref) {
			return m, nil
		}
		machines = append(machines, plan.Machine{Machine: m, Volumes: load[m.ID], Drained: m.Site().Among(s.Store.CachedSettings().Drained)})
	}
	if v.Status != scheduling.Available {
		return none, fleet.Refuse(fleet.OutOfReach, "the volume can't be attached for now")
	}
	to, ok := s.firstToAnswer(ctx, plan.Hosts(v, nil, machines), ref)
	if !ok {
		return none, fleet.Refuse(fleet.OutOfReach, "no live machine has room for the volume")
	}
	if v, err = orchestrator.Move(ctx, s.Scheduler, v, to.ID); err != nil {
		return none, err
	}
	// Another may have moved it meanwhile.
	if i := slices.IndexFunc(world.machines, func(m scheduling.Machine) bool { return m.ID == v.Machine }); i >= 0 {
		return world.machines[i], nil
	}
	return none, fleet.Refuse(fleet.OutOfReach, "the scheduler did not attach the volume to %s", to.ID)
}

func (s *Server) answers(ctx context.Context, m scheduling.Machine, ref message.VolumeRef) bool {
	ctx, cancel := context.WithTimeout(ctx, agentPatience)
	defer cancel()
	_, err := api.LookVolume.Call(ctx, s.Agents, m.Agent, ref)
	return err == nil
}

// firstToAnswer asks machines from all over the list, since a dead zone's look ready for a while.
func (s *Server) firstToAnswer(ctx context.Context, machines []scheduling.Machine, ref message.VolumeRef) (scheduling.Machine, bool) {
	n := min(len(machines), maxCandidates)
	answered := make(chan *scheduling.Machine, n)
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
	return scheduling.Machine{}, false
}
