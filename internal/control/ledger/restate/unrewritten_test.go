package restate

import (
	"errors"
	"testing"

	"requorum/internal/lab/known"
)

// The ledger is lost in a cold recovery of a lone voter's generation, from another base. The voter's volume has moved and been
// rewritten as a joiner, and the source has not. Every volume is read and sound.
func TestARebuildGoesOnThoughALoneVoterWasRewrittenAsAJoiner(t *testing.T) {
	voter, source := sealed(holding(1, 2, 1)), sealed(holding(2, 2, 1))
	voter.Testimony.Identity.Member, voter.Testimony.Disk.Member = idIn(3, 1), idIn(3, 1)
	voter.Where.Address.Peer = "moved:1"
	var blocked error
	if c := restated(nameOnly, []Finding{voter, source}); c.Hold != nil {
		blocked = errors.New(c.Hold.Why)
	}
	known.Bug{Name: "a rebuild takes a rewritten lone voter for a missing one", Symptom: "one of its volumes is missing"}.Always(t, blocked)
}
