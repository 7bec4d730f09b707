package operator

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

// standInEvery outlasts an election and an agent's restart, and is well within api.StandInFor.
const standInEvery = 5 * time.Second

// standIns has, for each owned cluster whose leader has no agent in reach, since when its log has not been archived.
type standIns struct {
	mu    sync.Mutex
	since map[fleet.ClusterUID]time.Time
}

// keepArchives has a follower's agent archive the log while the leader's is not heard. A member outlives its agent, and leads on.
func (o *Operator) keepArchives(ctx context.Context) {
	every(ctx, standInEvery, func() {
		var unattended []fleet.Cluster
		for r := range o.store.Each {
			if o.peers.owner(r.Spec.Name) == o.id && o.Backups.URL != "" && o.leadsUnheard(r.Cluster) {
				unattended = append(unattended, r.Cluster)
			}
		}
		for _, c := range o.standIns.review(unattended, time.Now()) {
			go o.askStandIn(ctx, c)
		}
	})
}

// leadsUnheard reports whether a cluster may be taking writes under a leader that no agent reports.
func (o *Operator) leadsUnheard(c fleet.Cluster) bool {
	if c.Phase != fleet.Open || c.Blocked != nil || c.Deleting {
		return false
	}
	unheard := false
	for _, m := range c.Members {
		seen := o.hints.sighting(m.Machine, m.Volume)
		if seen.Known && (seen.Leads || seen.Alarm) {
			return false
		}
		unheard = unheard || m.Role == fleet.Voter && !seen.Known
	}
	return unheard
}

func (o *Operator) askStandIn(ctx context.Context, c fleet.Cluster) {
	i := slices.IndexFunc(c.Members, func(m fleet.Member) bool {
		seen := o.hints.sighting(m.Machine, m.Volume)
		return seen.Known && seen.Serving && !seen.Lagging
	})
	if i < 0 {
		return
	}
	m, asked := c.Members[i], time.Now()
	if _, err := ask(ctx, standInEvery, api.FlushArchive, o.Agents, o.hints.machine(m.Machine).Agent, c.Identity(m)); err != nil {
		slog.Warn("a follower's agent has yet to archive in place of the leader's", "volume", m.Volume, "error", err)
		return
	}
	o.standIns.archived(c.UID, asked)
}

// review forgets all other clusters, and returns those that were unattended the last time too.
func (s *standIns) review(unattended []fleet.Cluster, now time.Time) (still []fleet.Cluster) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := make(map[fleet.ClusterUID]time.Time, len(unattended))
	for _, c := range unattended {
		next[c.UID] = now
		if since, known := s.since[c.UID]; known {
			next[c.UID], still = since, append(still, c)
		}
	}
	s.since = next
	return still
}

func (s *standIns) archived(uid fleet.ClusterUID, at time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, known := s.since[uid]; known {
		s.since[uid] = at
	}
}

// behind returns how late each owned cluster is whose snapshots or log have been held up for long.
func (o *Operator) behind(now time.Time) map[fleet.ClusterUID]time.Duration {
	late := o.backupTurns.late(now)
	for uid, by := range o.mendings.tails.late(now) {
		late[uid] = max(late[uid], by)
	}
	o.standIns.mu.Lock()
	defer o.standIns.mu.Unlock()
	for uid, since := range o.standIns.since {
		if by := now.Sub(since); by > lateAfter {
			late[uid] = max(late[uid], by)
		}
	}
	return late
}
