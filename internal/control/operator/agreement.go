package operator

import (
	"context"
	"sync"

	"requorum/internal/core/fleet"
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
