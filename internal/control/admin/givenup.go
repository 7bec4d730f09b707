package admin

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// UndoFor is how long an override can be undone at least, unless its cluster has a retention. The default count spans as much.
const UndoFor = 23 * time.Hour

// finishBeforeDeletion is the last chance, since a deletion destroys the volumes. A failure stops nothing: a person gave those writes up.
func (s *Server) finishBeforeDeletion(ctx context.Context, name fleet.ClusterName) {
	if r, _ := s.Store.Cached(name); len(r.Losses) > 0 {
		if err := s.FinishRestores(ctx, r.Cluster, time.Now().Add(-UndoFor)); err != nil {
			slog.Warn("the last writes that a restore gave up may not be in the store", "cluster", name, "error", err)
		}
	}
}

// FinishRestores stores what each of a cluster's restores since a time gave up, unless its command has done so.
func (s *Server) FinishRestores(ctx context.Context, c fleet.Cluster, since time.Time) error {
	certificates, err := s.Store.Certificates(ctx, c.Spec.Name)
	for _, loss := range c.Losses {
		if loss.Disputed || len(loss.Voters) == 0 || !slices.ContainsFunc(certificates, func(c fleet.Certificate) bool {
			return c.Case.Opened == loss.Opened && c.Override != nil && c.Override.Restore && c.At.After(since)
		}) {
			continue
		}
		done, failed := s.Backups.HasGivenUp(ctx, storeOf(c), loss.Opened)
		if !done && failed == nil {
			_, failed = s.storeLoss(ctx, api.History{Record: c, Certificates: certificates}, loss)
		}
		err = errors.Join(err, failed)
	}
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
	return s.storeLoss(ctx, history, record.Losses[len(record.Losses)-1])
}

func (s *Server) storeLoss(ctx context.Context, history api.History, loss fleet.Loss) (none rpc.None, _ error) {
	record := history.Record
	ref := message.ClusterRef{Cluster: record.Spec.Name, UID: record.UID}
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
		if era.To.Revision < history.Certificates[decided].Origin.MinRevision {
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
