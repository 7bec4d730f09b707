package operator

import (
	"context"
	"slices"
	"sync"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
)

// followerAgrees reports whether a follower finds the cluster's own history in a store that was taken over.
// The leader's log may begin after the store's last entry, and an older member's still have it.
func (o *Operator) followerAgrees(ctx context.Context, c fleet.Cluster, leader fleet.Member) bool {
	var all sync.WaitGroup
	for _, m := range c.Members {
		if m.Volume != leader.Volume {
			all.Go(func() { // only its note counts: an agent that archives nothing succeeds too, and a long upload may time out
				_, _ = ask(ctx, archiveTimeout, api.FlushArchive, o.Agents, o.hints.machine(m.Machine).Agent, c.Identity(m))
			})
		}
	}
	all.Wait()
	awaits, err := o.backups.AwaitsAgreement(ctx, backup.Cluster{Name: c.Spec.Name, UID: c.UID})
	return err == nil && !awaits
}

// sealedLogAgrees reports whether a blocked cluster has committed the very entry that the store ends at, damaged objects
// included. Every recovery keeps a committed entry, so one log that has it is enough.
func (o *Operator) sealedLogAgrees(ctx context.Context, c fleet.Cluster, end fleet.Position) bool {
	b := c.Blocked
	if b == nil || b.Source == "" || b.Superseded || b.Disputed || b.Guaranteed.Compare(end) < 0 {
		return false
	}
	if left, err := o.backups.Ending(ctx, backup.Account{Cluster: backup.Cluster{Name: c.Spec.Name, UID: c.UID}}); err != nil || left.Last != end {
		return false
	}
	return slices.ContainsFunc(c.Members, func(m fleet.Member) bool {
		req := api.CompareLogRequest{VolumeRef: message.VolumeRef{UID: c.UID, Volume: m.Volume}, End: end, Committed: b.Guaranteed}
		_, err := ask(ctx, archiveTimeout, api.CompareLog, o.Agents, o.hints.machine(m.Machine).Agent, req)
		return err == nil
	})
}
