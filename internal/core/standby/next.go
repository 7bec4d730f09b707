package standby

import (
	"time"

	"requorum/internal/core/fleet"
)

// Action is what a standby's operator does next.
type Action string

// The actions.
const (
	// Rest is for one that has been removed, or promoted.
	Rest Action = "nothing"
	// These three write the standby's fate to its own store.
	NoteFollows  Action = "noting that it follows"
	NotePromoted Action = "noting its promotion"
	NoteRemoved  Action = "noting its removal"

	Seed    Action = "copying its source's backups"
	Create  Action = "creating its cluster"
	Discard Action = "deleting an earlier copy"
	Follow  Action = "following"
	// Outwait follows on, while a source that is only briefly down could still serve unasked.
	Outwait  Action = "waiting until its source must ask before it serves"
	Override Action = "beginning a new history"
	Open     Action = "opening to clients"
	// GiveUp records that it was removed, since its store says so or a person has deleted its cluster.
	GiveUp Action = "ending"
	// AwaitCluster is for a copy that is being created, recovered or deleted.
	AwaitCluster Action = "waiting for its cluster"
	// AwaitOrder is for a promotion that the store has, and a rebuilt ledger has lost.
	AwaitOrder Action = "waiting for `requorum standby promote` to be repeated"
)

// Facts are what the operator has read.
type Facts struct {
	// Noted is the fate in the standby's own store, and NotedFor is how long this operator has known of that.
	Noted    fleet.StandbyFate
	NotedFor time.Duration
	// Cluster has the standby's name, or is zero.
	Cluster fleet.Cluster
}

// Next decides. The store's note outweighs the record, since the source may have acted on it.
func Next(r Record, f Facts) Action {
	c := f.Cluster
	isCopy, isStale := c.UID != "" && c.UID == r.Copy, c.UID != "" && c.UID == r.Stale
	switch {
	case r.Stage == Removed && f.Noted == fleet.StandbyPromoted:
		return Rest
	case r.Stage == Removed && f.Noted != fleet.StandbyRemoved:
		return NoteRemoved
	case r.Stage == Removed && (isCopy || isStale) && !c.Deleting:
		return Discard
	case r.Stage == Promoted && isCopy && Steady(c): // a restore may have taken it back to before its opening
		return Open
	case r.Stage == Removed, r.Stage == Promoted:
		return Rest
	case f.Noted == fleet.StandbyRemoved, r.Made && (!isCopy || c.Deleting):
		return GiveUp
	case r.Stage == Following && f.Noted == fleet.StandbyPromoted:
		return AwaitOrder
	case r.Stage == Following && f.Noted == "":
		return NoteFollows
	case r.Stage == Promoting && f.Noted != fleet.StandbyPromoted:
		return NotePromoted
	case r.Copy == "":
		return Seed
	case isStale && !c.Deleting:
		return Discard
	case !r.Made && !isStale:
		return Create
	case !isCopy || !Steady(c):
		return AwaitCluster
	case r.Stage == Following:
		return Follow
	case r.Promotion.Above != 0 && c.History > r.Promotion.Above:
		return Open
	case f.NotedFor < PromotionWait:
		return Outwait
	}
	return Override
}

// Reach is how far a log has come.
type Reach struct {
	Last     fleet.Position
	Revision fleet.Revision
}

// gapPatience is how long the source gets to archive the entries that lead to a snapshot, or to fill a gap.
const gapPatience = 20 * time.Second

// Outruns reports whether the store can restore more than a copy has. An idle source's snapshot is ahead of its archive, and has no more.
func (stored Reach) Outruns(has Reach) bool {
	return stored.Last.Compare(has.Last) > 0 && (stored.Revision > has.Revision || stored.Last.Term.Generation() > has.Last.Term.Generation())
}

// NeedsSeed decides for a copy from which no archived entry has led on for some time. history is the revision at which the source's last one began.
func NeedsSeed(has, stored Reach, history fleet.Revision, stuckFor time.Duration) bool {
	return stored.Outruns(has) && (history > has.Revision || stuckFor >= gapPatience)
}
