package admin

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// keptMirror is a mirror with writes that the cluster lacks, and what it takes to salvage it.
type keptMirror struct {
	api.KeptVolume
	agent string
	disk  fleet.Disk
	loss  fleet.Loss
	// speaks is set if it was in force in the generation that was given up, and not of an earlier one.
	speaks bool
	// upload is set if it is in the backup store.
	upload *upload
}

// salvageable returns the mirrors that are kept. Of a cluster that has no base, or whose record is not proved, it returns all.
func salvageable(c fleet.Cluster) []fleet.Mirror {
	baseless := c.Blocked != nil && c.Blocked.Source == ""
	return slices.DeleteFunc(slices.Clone(c.Mirrors), func(m fleet.Mirror) bool {
		listed := c.CopyOf(m)
		wanted := listed.Use == fleet.Kept || baseless && listed.Joins || c.Hold != nil && listed.Use != fleet.Doomed
		return !wanted
	})
}

// examineMirrors returns the chosen ones among the mirrors that a salvage reads, wherever they are.
func (s *Server) examineMirrors(ctx context.Context, name fleet.ClusterName, chosen func(fleet.MirrorID) bool) ([]keptMirror, error) {
	kept, err := s.examineAtKeepers(ctx, name, chosen)
	if err != nil {
		return nil, err
	}
	record, err := s.get(ctx, name)
	if err != nil {
		return nil, err
	}
	for _, u := range s.uploads(ctx, record.Cluster) {
		if u.Mirror == "" || !chosen(u.Mirror) {
			continue
		}
		stored := keptMirror{KeptVolume: u.KeptVolume, speaks: u.Speaks, upload: &u}
		if i := slices.IndexFunc(kept, func(k keptMirror) bool { return k.Mirror == u.Mirror }); i < 0 {
			kept = append(kept, stored)
		} else if kept[i].Last.Index == 0 {
			kept[i] = stored
		}
	}
	return kept, nil
}

func (s *Server) examineAtKeepers(ctx context.Context, name fleet.ClusterName, chosen func(fleet.MirrorID) bool) (kept []keptMirror, _ error) {
	history, err := s.history(ctx, name)
	if err != nil {
		return nil, err
	}
	mirrors := slices.DeleteFunc(salvageable(history.Record), func(m fleet.Mirror) bool { return !chosen(m.ID) })
	if len(mirrors) == 0 {
		return nil, nil
	}
	machines, err := s.Scheduler.Machines(ctx)
	if err != nil {
		return nil, err
	}
	stored := sync.OnceValue(func() fleet.Position { return s.storedEnd(ctx, history.Record) })
	for _, m := range mirrors {
		k := keptMirror{KeptVolume: api.KeptVolume{Volume: m.Of.Volume, Mirror: m.ID, Machine: m.Keeper}}
		if loss, found := lossOf(history, m); found {
			k.Override, k.loss, k.speaks = loss.Override, loss, loss.Opened == m.Of.Generation() && m.State == fleet.InForce
		} else {
			k.Stored = stored()
		}
		if i := slices.IndexFunc(machines, func(machine scheduling.Machine) bool { return machine.ID == m.Keeper }); i >= 0 {
			k.agent = machines[i].Agent
		}
		if k.Problem = s.readMirror(ctx, &k); k.Last.Index != 0 {
			if undone := evidence.MirrorUndone(k.loss, m.Of, &k.disk); undone != nil {
				k.Problem, k.speaks = undone, false
			}
		}
		if !m.WasNeeded() { // or else it is that very recovery whose proof is in doubt
			k.loss = k.loss.For(k.Last, history.Certificates)
		}
		kept = append(kept, k)
	}
	return kept, nil
}

// storedEnd is how far the store can take a cluster. It is zero if that can't be read, so that a salvage names a gap.
func (s *Server) storedEnd(ctx context.Context, c fleet.Cluster) (none fleet.Position) {
	ctx, cancel := context.WithTimeout(ctx, agentPatience)
	defer cancel()
	began, _ := s.Backups.Began(ctx, c, s.Store.Certificates) // without it, the end is only earlier
	found, err := s.Backups.Furthest(ctx, backup.Cluster{Name: c.Spec.Name, UID: c.UID}, began)
	if err != nil || found == nil {
		return none
	}
	return found.Last
}

func (s *Server) readMirror(ctx context.Context, k *keptMirror) *fleet.Refusal {
	ctx, cancel := context.WithTimeout(ctx, agentPatience)
	defer cancel()
	t, err := api.TestifyMirror.Call(ctx, s.Agents, k.agent, message.TestifyMirrorRequest{ID: k.Mirror})
	if err != nil {
		return fleet.Refuse(fleet.OutOfReach, "%v", err)
	} else if t.Disk == nil {
		return t.Fault
	}
	if k.disk, k.From, k.Last = *t.Disk, t.Disk.Log.Base, t.Disk.Log.Last; k.Override != 0 && !k.loss.Kept.Holds(t.Disk.Log.Base) {
		return fleet.Refuse(fleet.Behind, "it has only the writes after entry %s", t.Disk.Log.Base)
	}
	return nil
}

func (s *Server) salvageMirror(ctx context.Context, req api.SalvageMirrorRequest, w http.ResponseWriter) error {
	kept, err := s.examineMirrors(ctx, req.Cluster, func(id fleet.MirrorID) bool { return id == req.Mirror })
	switch {
	case err != nil:
		return err
	case len(kept) == 0:
		return fleet.Refuse(fleet.NotFound, "%.80q is not a mirror with writes that %s lacks", req.Mirror, req.Cluster)
	case kept[0].Last == fleet.Position{} && kept[0].Problem != nil:
		return kept[0].Problem
	}
	record, err := s.Store.Get(ctx, req.Cluster)
	if err != nil {
		return err
	}
	lines, err := s.openMirror(ctx, record.UID, kept[0], req.After)
	if err != nil {
		return err
	}
	defer lines.Close()
	if err := rpc.Relay(w, lines); err != nil {
		return err
	}
	s.noteSalvaged(ctx, record.Cluster, req.Mirror)
	return nil
}

// openMirror streams a mirror's writes. If it has the entry after, it leaves out those up to there.
func (s *Server) openMirror(ctx context.Context, uid fleet.ClusterUID, k keptMirror, after fleet.Position) (io.ReadCloser, error) {
	if k.upload != nil {
		return s.openPast(ctx, *k.upload, after)
	}
	log := k.disk.Log.Past(after)
	stretch := fleet.Stretch{Mirror: k.Mirror, Machine: k.Machine, After: log.Base, Last: log.Last}
	tail, err := api.ReadTail.Open(ctx, s.Agents, k.agent, api.TailRequest{UID: uid, Stretch: stretch, Salvage: true})
	if err != nil {
		return nil, err
	}
	return piped(func(out io.Writer) error {
		defer tail.Close()
		return etcddir.SalvageTail(tail, log.Base, log.Last, k.disk.Commit.Index, k.loss, out)
	}), nil
}
