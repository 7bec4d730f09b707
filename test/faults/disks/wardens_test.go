package disks

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"time"

	"requorum/internal/lab/drill"
	"requorum/internal/lab/sim"
)

// Its agents wake first, and get leases from the wardens. Only the list that those carry can keep it shut.
func TestAnOverriddenMajorityWakesWithNoLedgerAndRefusesEverything(t *testing.T) {
	const lease = 5 * time.Second
	s := newSleepers(t, lease)
	s.overridden()
	s.Faults = append(s.Faults, drill.Step{Do: drill.AwaitWhole}, drill.Step{Do: drill.Kill, Target: "op1"}, drill.Step{Do: drill.Kill, Target: "op2"},
		drill.Step{Func: func(ctx context.Context, d *drill.Drill) error {
			agents, err := processes(ctx, d, func(p sim.Process) bool { return p.Role == drill.AgentProcess && strings.HasPrefix(p.Machine, "z0") })
			signal(syscall.SIGCONT, agents...)
			return err
		}},
		drill.Step{After: lease, Each: s.wake}, drill.Step{Do: drill.Resume, Target: "z0"}, drill.Step{Do: drill.Revive, Target: drill.All})
	pass(t, s.Scenario)
}
