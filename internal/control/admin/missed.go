package admin

import (
	"context"
	"log/slog"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/wire/api"
)

// withMissedWrites names the clusters that have writes which a recovery missed, and no person has seen.
func withMissedWrites(records []fleet.Cluster) (names []fleet.ClusterName) {
	for _, c := range records {
		if c.HasUnsalvaged() {
			names = append(names, c.Spec.Name)
		}
	}
	slices.Sort(names)
	return names
}

// lossOf returns what a mirror's writes are judged against, if a generation went on without them.
func lossOf(history api.History, m fleet.Mirror) (_ fleet.Loss, found bool) {
	c, g := history.Record, m.Of.Generation()
	loss, overridden := c.Losses.Ending(g)
	if m.Keep && m.WasNeeded() && (!overridden || loss.Opened != g) {
		return recoveryLoss(history, g, m.Bypassed.By, m.Bypassed.Kept), true
	}
	return loss, overridden && (m.Keep || g == c.Opened)
}

// recoveryLoss is for a generation that another ended with no override.
func recoveryLoss(history api.History, ended, by fleet.Generation, kept fleet.Log) fleet.Loss {
	hot := slices.ContainsFunc(history.Certificates, func(c fleet.Certificate) bool { return c.Case.Opened == ended && c.Origin.Hot })
	return fleet.Loss{Opened: ended, Override: by, Kept: kept, Carried: hot}
}

// tailLoss is lossOf for a kept volume, if its log goes on past the history that a recovery chose.
func (s *Server) tailLoss(ctx context.Context, history api.History, ref message.VolumeRef, world storage) (_ fleet.Loss, found bool) {
	if !slices.ContainsFunc(history.Certificates, func(c fleet.Certificate) bool { return c.Origin.After != 0 && c.Origin.Kind() == fleet.SameHistory }) {
		return fleet.Loss{}, false
	}
	machine, err := s.reach(ctx, ref, world)
	var log api.OldLog
	if err == nil {
		log, err = api.ReadOldCommit.Call(ctx, s.Agents, machine.Agent, ref)
	}
	g := log.Last.Term.Generation()
	end := plan.EndingOf(ref.UID, g, history.Certificates)
	return recoveryLoss(history, g, end.By, end.Kept), err == nil && end.By != 0 && !end.Abandoned && log.Last.Compare(end.Kept.Last) > 0
}

// noteSalvaged ends the incident of a mirror whose writes have been printed.
func (s *Server) noteSalvaged(ctx context.Context, c fleet.Cluster, id fleet.MirrorID) {
	m := c.Mirror(id)
	if m == nil || !m.Unsalvaged() {
		return
	}
	err := s.update(doing(ctx, "salvaged the writes that generation %d missed", m.Bypassed.By), c.Spec.Name, func(now *fleet.Cluster) (bool, error) {
		return now.UID == c.UID && now.NoteSalvaged(m.Bypassed.By), nil
	})
	if err != nil {
		slog.Warn("the incident stays until the next salvage", "cluster", c.Spec.Name, "error", err)
	}
}
