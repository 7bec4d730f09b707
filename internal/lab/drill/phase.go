package drill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/volume"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

// Phase is a point in a cluster's repair at which a fault can be fired.
type Phase string

// The phases of a recovery, in order, except that a generation that opens on a mirror does so before it has a
// learner. One that passes between two looks still fires, a little late.
const (
	WhenClosing   Phase = "closing"   // the ledger has closed the old generation
	WhenSealed    Phase = "sealed"    // a volume is sealed
	WhenDecided   Phase = "decided"   // the certificate is written
	WhenRewritten Phase = "rewritten" // the source's volume is in the new generation
	WhenLearner   Phase = "learner"   // another member is added
	WhenPromoted  Phase = "promoted"  // there are two voters
	WhenOpen      Phase = "open"
)

// Phases outside that order.
const (
	WhenReplacing  Phase = "replacing"  // an open generation has a member that is not yet a voter
	WhenBlocked    Phase = "blocked"    // the ledger says why it waits
	WhenOverriding Phase = "overriding" // an override is recorded, and not yet carried out
)

// phaseEvery is how often a trigger looks. In the instant world a phase lasts tens of milliseconds.
const phaseEvery = 5 * time.Millisecond

var (
	recovery = []Phase{WhenClosing, WhenSealed, WhenDecided, WhenRewritten, WhenLearner, WhenPromoted, WhenOpen}
	phases   = append(slices.Clone(recovery), WhenReplacing, WhenBlocked, WhenOverriding)
)

// joined counts the members that have been added beside the source, and the voters.
func joined(r fleet.Cluster) (added, voters int) {
	for _, m := range r.Members {
		if m.Volume != r.Origin.Source && m.Role != fleet.Joining {
			added++
		}
		if m.Role == fleet.Voter {
			voters++
		}
	}
	return added, voters
}

// recoveryPhase is how far the recovery from a generation has got; empty if it has not begun.
func recoveryPhase(r fleet.Cluster, from fleet.Generation, manifest func(fleet.VolumeID) volume.Manifest) Phase {
	added, voters := joined(r)
	switch {
	case r.Opened > from:
		return WhenOpen
	case r.Phase == fleet.Open:
		return ""
	case r.Phase == fleet.Closing && r.Generation > from: // a generation can be decided and abandoned between two looks
		return WhenDecided
	case r.Phase == fleet.Closing:
		if slices.ContainsFunc(r.Members, func(m fleet.Member) bool { return manifest(m.Volume).SealedThrough >= r.Generation }) {
			return WhenSealed
		}
		return WhenClosing
	case voters >= 2:
		return WhenPromoted
	case added > 0:
		return WhenLearner
	case manifest(r.Origin.Source).Identity.Generation() == r.Generation:
		return WhenRewritten
	}
	return WhenDecided
}

// Record returns a cluster's record in the ledger.
func (d *Drill) Record(ctx context.Context, name fleet.ClusterName) (fleet.Cluster, error) {
	return access.Read(ctx, d.Admin, api.GetRecord, name)
}

// Await returns when a cluster is at a phase or past it, and says where it was.
func (d *Drill) Await(ctx context.Context, name fleet.ClusterName, phase Phase) (reached Phase, err error) {
	d.mu.Lock()
	from := d.byName[name].before
	d.mu.Unlock()
	err = d.poll(ctx, phaseEvery, func() error {
		r, err := d.Record(ctx, name)
		if err != nil {
			return err
		}
		var there bool
		switch reached = phase; phase {
		case WhenReplacing:
			there = r.Phase == fleet.Open && slices.ContainsFunc(r.Members, func(m fleet.Member) bool { return m.Role != fleet.Voter })
		case WhenBlocked:
			there = r.Blocked != nil
		case WhenOverriding:
			there = r.Override != nil
		default:
			reached = recoveryPhase(r, from, func(v fleet.VolumeID) (m volume.Manifest) {
				if _, dir := d.locate(v); dir != "" {
					m, _ = volume.Read(dir) // an unreadable one shows no progress
				}
				return m
			})
			there = slices.Index(recovery, reached) >= slices.Index(recovery, phase)
			if reached == WhenOpen && (phase == WhenLearner || phase == WhenPromoted) { // it may have opened alone
				added, voters := joined(r)
				there = voters >= 2 || phase == WhenLearner && added > 0
			}
		}
		if !there {
			return fmt.Errorf("%s has not reached %s: generation %d is %s", name, phase, r.Generation, r.Phase)
		}
		return nil
	})
	return reached, err
}

func (d *Drill) awaitFirst(ctx context.Context, clusters []*cluster, phase Phase) (fleet.ClusterName, Phase, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type arrival struct {
		name    fleet.ClusterName
		reached Phase
		err     error
	}
	arrivals := make(chan arrival, len(clusters))
	for _, c := range clusters {
		go func() {
			reached, err := d.Await(ctx, c.spec.Name, phase)
			arrivals <- arrival{c.spec.Name, reached, err}
		}()
	}
	first := <-arrivals
	return first.name, first.reached, first.err
}
