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

// sealedLogAgrees reports whether a blocked cluster's recovery will keep the very entry that the store ends at, damaged
// objects included. It tells the store so, since the next leader's log may begin after that entry.
func (o *Operator) sealedLogAgrees(ctx context.Context, c fleet.Cluster, end fleet.Position) bool {
	b, stored := c.Blocked, backup.Cluster{Name: c.Spec.Name, UID: c.UID}
	if b == nil || b.Source == "" || b.Superseded || b.Disputed {
		return false
	}
	if left, err := o.backups.Ending(ctx, backup.Account{Cluster: stored}); err != nil || left.Last != end {
		return false
	}
	agrees := func(m fleet.Member) bool {
		req := api.CompareLogRequest{VolumeRef: message.VolumeRef{UID: c.UID, Volume: m.Volume}, End: end, Committed: b.Guaranteed}
		_, err := ask(ctx, archiveTimeout, api.CompareLog, o.Agents, o.hints.machine(m.Machine).Agent, req)
		return err == nil
	}
	var kept bool
	if end.Index <= b.Guaranteed.Index { // every recovery keeps a committed entry
		kept = slices.ContainsFunc(c.Members, agrees)
	} else { // a log seldom says that its last entry was committed, but no source can lack one that all have
		kept = len(c.Members) > 0 && !slices.ContainsFunc(c.Members, func(m fleet.Member) bool { return !agrees(m) })
	}
	return kept && o.backups.NoteSameHistory(ctx, stored, end) == nil
}
