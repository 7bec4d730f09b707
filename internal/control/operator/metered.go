package operator

import (
	"context"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/strain"
)

// metered is the operator as a meter.World.
type metered struct{ o *Operator }

func (m metered) Machines() map[fleet.MachineID]plan.Machine { return m.o.hints.machines() }
func (m metered) Sight(now time.Time) detect.Sight           { return m.o.hints.sightAt(now) }
func (m metered) DatabaseBytes(c *fleet.Cluster) int64       { return m.o.databaseBytes(c) }
func (m metered) MachineOf(v fleet.VolumeID) fleet.MachineID { return m.o.inventory.volume(v).Machine }
func (m metered) Strain(id fleet.MachineID) strain.Reading   { return m.o.hints.strains.of(id) }
func (m metered) KeepsAccounts() bool                        { return m.o.peers.owner("(accounts)") == m.o.id }
func (m metered) AwaitCalm(ctx context.Context)              { m.o.crew.turns.awaitCalm(ctx) }

func (m metered) Hurries() bool {
	t := m.o.crew.turns
	return t.backlog() || t.hurrying() && t.load().Shut > 0
}
