package admin

import (
	"context"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// FinishRestore stores what a cluster's last loss gave up, if that was a restore and its command has not done so.
func (s *Server) FinishRestore(ctx context.Context, c fleet.Cluster) error {
	loss := c.Losses[len(c.Losses)-1]
	certificates, err := s.Store.Certificates(ctx, c.Spec.Name)
	if loss.Disputed || len(loss.Voters) == 0 || !slices.ContainsFunc(certificates, func(c fleet.Certificate) bool {
		return c.Case.Opened == loss.Opened && c.Override != nil && c.Override.Restore
	}) {
		return err
	}
	if done, err := s.Backups.HasGivenUp(ctx, storeOf(c), loss.Opened); done || err != nil {
		return err
	}
	_, err = s.storeGivenUp(ctx, message.ClusterRef{Cluster: c.Spec.Name, UID: c.UID})
	return err
}

// storeGivenUp puts the end of the history that the last override gave up in the store. Members acknowledge
// writes until they are sealed, and only a leader that serves is archived.
func (s *Server) storeGivenUp(ctx context.Context, ref message.ClusterRef) (none rpc.None, _ error) {
	history, err := s.history(ctx, ref.Cluster)
	record := history.Record
	if err != nil {
		return none, err
	} else if record.UID != ref.UID || len(record.Losses) == 0 {
		return none, fleet.Refuse(fleet.NotFound, "no override has given up on a volume of %s", ref.Cluster)
	}
	loss := record.Losses[len(record.Losses)-1]
	kept, err := s.examineKept(ctx, ref.Cluster, func(v fleet.VolumeID) bool { return slices.Contains(loss.Voters, v) })
	if err != nil {
		return none, err
	}
	// Short of a majority, the freshest log may end in writes that others replaced.
	for i, k := range kept {
		if k.Uploaded != "" {
			kept[i].Problem = fleet.Refuse(fleet.OutOfReach, "no agent has it")
		}
	}
	markNeeded(kept, nil)
	whole := slices.DeleteFunc(slices.Clone(kept), func(k keptVolume) bool { return k.Problem != nil || k.Holds != k.Last })
	if len(whole) == 0 || slices.ContainsFunc(kept, func(k keptVolume) bool { return k.Needed }) {
		return none, fleet.Refuse(fleet.OutOfReach, "too few of its volumes can be read")
	}
	freshest := slices.MaxFunc(whole, func(a, b keptVolume) int { return a.Last.Compare(b.Last) })
	stored, err := s.listEras(ctx, ref)
	if err != nil {
		return none, err
	}
	decided := slices.IndexFunc(history.Certificates, func(c fleet.Certificate) bool { return c.Case.Opened == loss.Opened })
	if decided < 0 {
		return none, fleet.Refuse(fleet.NotFound, "no record says when generation %d ended", loss.Opened)
	}
	if o := history.Certificates[decided].Override; o != nil && o.Block.Cause == fleet.Behind {
		_ = s.Backups.NoteGivenUp(ctx, storeOf(record), loss.Opened) // or this is found once more
		return none, fleet.Refuse(fleet.Diverged, "the store has another history under those revisions")
	}
	req := api.StoreSealedRequest{Identity: freshest.request.Identity, At: history.Certificates[decided].At}
	for _, era := range stored.Eras {
		if era.To.Revision < record.History {
			req.Stored = max(req.Stored, era.To.Revision)
		}
	}
	for tries := 10; ; time.Sleep(time.Second) {
		_, err := api.StoreSealed.Call(ctx, s.Agents, freshest.agent, req)
		if err == nil && loss.Disputed { // one copy vouches for that snapshot, so the dispute withdraws it
			return none, fleet.Refuse(fleet.Diverged, "the copies were in dispute, so no snapshot of one is offered")
		} else if err == nil {
			_ = s.Backups.NoteGivenUp(ctx, storeOf(record), loss.Opened) // or the work is done once more
		}
		if tries--; tries == 0 || fleet.ReasonOf(err) != fleet.Busy {
			return none, err
		}
	}
}
