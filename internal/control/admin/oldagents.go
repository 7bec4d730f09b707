package admin

import (
	"context"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/api"
)

// An agent that has not answered after agentsWithin is passed over, as a recovery would pass it over.
const agentsWithin, agentsAtOnce = 2 * time.Second, 256

// checkAgents refuses an override or a restore if an agent could not read its rewrite. Any machine may be given one,
// and by then the cluster is sealed. Each is sent such a request for a volume that can't exist, so no list of releases is needed.
func (s *Server) checkAgents(ctx context.Context, c fleet.Cluster) error {
	machines, err := s.Scheduler.Machines(ctx)
	if err != nil {
		return nil //nolint:nilerr // the order can wait for the scheduler
	}
	silent := map[fleet.MachineID]bool{}
	for _, m := range s.Inspector.Overview().Machines {
		silent[m.ID] = m.Silent
	}
	trial := message.RewriteRequest{
		To:     fleet.Identity{UID: c.UID, Volume: fleet.NewVolumeID(c.Spec.Name, 0)},
		Origin: fleet.Origin{Revoke: fleet.Revocation{Bound: time.Minute}},
	}
	ctx, cancel := context.WithTimeout(ctx, agentsWithin)
	defer cancel()
	old := make([]fleet.MachineID, len(machines))
	var asking errgroup.Group
	asking.SetLimit(agentsAtOnce)
	for i, m := range machines {
		if silent[m.ID] {
			continue
		}
		asking.Go(func() error {
			if _, err := api.Rewrite.Call(ctx, s.Agents, m.Agent, trial); fleet.ReasonOf(err) == fleet.Invalid {
				old[i] = m.ID
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
	if old = slices.DeleteFunc(old, func(id fleet.MachineID) bool { return id == "" }); len(old) > 0 {
		return fleet.Refuse(fleet.Mismatch, "the agents of %d machines, such as %s, are too old to carry this out, so %s was left as it is: upgrade them first",
			len(old), slices.Min(old), c.Spec.Name)
	}
	return nil
}

// openAtAgent begins a salvage. An agent of release ddde32ba matches no fingerprint, and knows of no history that forked,
// so where either counts, its word that a write was lost is not taken. It is known by a call that came after both were mended.
func (s *Server) openAtAgent(ctx context.Context, agent string, req api.SalvageRequest) (_ io.ReadCloser, err error) {
	var old bool
	if req.Loss.Forked() || req.Loss.Revisions.Requests != "" {
		if old, err = api.ListDeletionOrders.IsMissing(ctx, s.Agents, agent); err != nil {
			return nil, err
		}
	}
	lines, err := api.SalvageVolume.Open(ctx, s.Agents, agent, req)
	if err != nil || !old {
		return lines, err
	}
	return piped(func(out io.Writer) error {
		defer lines.Close()
		return etcddir.Doubt(lines, out)
	}), nil
}

// seesNoBeginning reports whether an agent may pass over the base that a history began from, once that has a snapshot, as one of
// release ddde32ba does.
func (s *Server) seesNoBeginning(ctx context.Context, agent string) bool {
	ctx, cancel := context.WithTimeout(ctx, agentsWithin)
	defer cancel()
	old, _ := api.FillArchive.IsMissing(ctx, s.Agents, agent) // without an answer, its own refusal stands
	return old
}
