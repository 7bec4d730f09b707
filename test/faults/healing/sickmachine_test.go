package healing

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
)

func TestAMachineThatLosesPacketsIsLeft(t *testing.T) {
	sc := scenarioFile(t, "sick-machine")
	loss := sc.Faults[0]
	loss.For = deadline
	sick, all := fleet.MachineID(loss.Target), cases{}
	for i := range 4 {
		for _, group := range sc.Groups {
			all[fleet.ClusterName(fmt.Sprint(group.Name, "-", i))] = func(p patient) {
				p.until("status shows the machine as sick", func() bool { return p.verdict()["machine "+loss.Target] == detect.Sick })
				p.until("its voters and mirrors have left", func() bool {
					r := p.record()
					return !slices.ContainsFunc(r.Members, func(m fleet.Member) bool { return m.Role == fleet.Voter && m.Machine == sick }) &&
						!slices.ContainsFunc(r.Mirrors, func(m fleet.Mirror) bool { return m.Awaited() && m.Keeper == sick })
				})
			}
		}
	}
	sc.Faults = []drill.Step{loss, all.step(t), {Func: func(ctx context.Context, d *drill.Drill) error {
		return d.Fleet.LosePackets(ctx, loss.Target, 0, time.Second)
	}}}
	play(t, sc)
}
