package seeded

import (
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// In one seed of slowScrubSeeds, a scrub after a recovery takes slowScrub. The others' take no time, as a small database's.
const slowScrubSeeds, slowScrub = 5, 3 * time.Second

// scrub is a member's reading of all of its rows.
type scrub struct {
	lineup message.Lineup
	ends   time.Duration
}

// scrubbed is a member that has read all of its rows in a generation.
type scrubbed struct {
	member     fleet.MemberID
	generation fleet.Generation
}

// scrubFor begins a scrub for a new lineup, and returns the lineup once that has ended.
func (p *process) scrubFor(lineup message.Lineup) message.Lineup {
	w := p.w
	if p.scrub.lineup != lineup {
		p.scrub = scrub{lineup, w.now}
		if w.seed%slowScrubSeeds == 0 && lineup.Generation > 1 {
			p.scrub.ends += w.pace(slowScrub)
		}
	}
	if w.now < p.scrub.ends {
		w.count("compared before its scrub had ended")
		return message.Lineup{}
	}
	if p.meetsDamagedRow() {
		return message.Lineup{}
	}
	w.truth.scrubbed[scrubbed{p.id.Member, p.id.Generation()}] = true
	return lineup
}

// destroyingSpare checks that every voter has read all of its rows since the last recovery (rule 18).
func (w *world) destroyingSpare(c fleet.Cluster, spare fleet.VolumeID) {
	for _, m := range c.Members {
		if m.Role == fleet.Voter && !w.truth.scrubbed[scrubbed{m.ID, c.Generation}] {
			w.breach("no spare is destroyed before what replaces it has been read", "%s is to be deleted, and %s has not been scrubbed", spare, m.Volume)
		}
	}
}
