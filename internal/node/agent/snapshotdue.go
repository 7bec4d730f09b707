package agent

import (
	"context"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/backup"
)

// longestReplay bounds the age of the newest snapshot. A restore lists all the segments since, and needs every one.
const longestReplay = 23 * time.Hour

// standsIn returns the newest snapshot if it and its archive make a new one needless, or else nil.
func standsIn(ctx context.Context, store *backup.Store, c backup.Cluster, member message.MemberState, retain time.Duration) (*fleet.Backup, error) {
	newest, err := store.Newest(ctx, c)
	if err != nil || newest == nil {
		return nil, err
	}
	chain, err := store.ChainFrom(ctx, c, *newest)
	if err != nil || !suffices(chain, member, retain) {
		return nil, err
	}
	return newest, nil
}

// suffices reports whether a chain is young, quick to replay, and lacks none of a member's writes but those of the last moments.
func suffices(chain backup.Chain, member message.MemberState, retain time.Duration) bool {
	end := chain.Reaches()
	keepsUp := end.Revision >= member.Floor.Revision || time.Since(end.Time) < archiveGrace
	// With no writes the revisions agree even across a gap. Every leader archives an entry of its own, and leaves only so many for later.
	last, committed := chain.End(), member.Floor.Commit
	if last.Term.Generation() < committed.Term.Generation() || time.Since(end.Time) >= archiveGrace && last.Index+unarchivedEntries < committed.Index {
		return false
	}
	return keepsUp && time.Since(chain.Base.At) < min(retain, longestReplay) && !chain.Outweighs(member.Bytes)
}
