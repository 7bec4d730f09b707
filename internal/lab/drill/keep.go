package drill

import (
	"context"
	"math"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill/history"
)

// Keep has a person choose among a cluster's copies, by calling choose. The checker then expects an
// override of that generation, and one that loses no write.
func (d *Drill) Keep(c fleet.Cluster, choose func()) {
	d.KeepBehind(c, func() fleet.Revision { choose(); return math.MaxInt64 })
}

// KeepBehind is Keep for a copy that lacks the last writes. choose returns the revision that was guaranteed.
func (d *Drill) KeepBehind(c fleet.Cluster, choose func() fleet.Revision) {
	from := d.now()
	guaranteed := choose()
	d.mu.Lock()
	defer d.mu.Unlock()
	kept := d.byName[c.Spec.Name]
	kept.endSilence(from)
	kept.overrides = append(kept.overrides, history.Override{Generation: c.Generation, Guaranteed: guaranteed})
}

// Corrupt ends some members of one cluster, and damages their volumes before they restart.
func (d *Drill) Corrupt(ctx context.Context, members []Member, damage Damage) error {
	running, err := d.Fleet.Ps(ctx)
	if err != nil {
		return err
	}
	c := d.byName[members[0].Volume.Cluster()]
	return d.Harm(ctx, members, func() error {
		_, err := d.damage(Step{Do: Corrupt, Damage: damage}, []*cluster{c}, running, map[*cluster][]Member{c: members})
		return err
	})
}
