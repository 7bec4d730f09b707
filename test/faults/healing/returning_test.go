package healing

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill"
)

func TestAZoneThatReturnsIsNotCopiedAgain(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string][2]drill.Action{"zonal": {drill.Pause, drill.Resume}, "zonal, killed": {drill.Kill, drill.Revive}, "regional": {drill.Kill, drill.Revive}} {
		t.Run(name, func(t *testing.T) {
			volumes, _, _ := strings.Cut(name, ",")
			var copied int64
			count := func(then func(now int64)) drill.Step {
				return drill.Step{After: 2 * time.Second, Func: func(ctx context.Context, d *drill.Drill) error {
					counters, err := d.Fleet.Counters(ctx)
					then(counters.BytesCopied)
					return err
				}}
			}
			run(t, fmt.Sprintf(`
fleet: {world: {volumes: %s}, topology: {machinesPerRack: 2}, clusters: [{name: a}]}
traffic: {writesPerSecond: 20}
groups: [{name: a, data: 20MB, generation: same}]
faults: [{at: 2s, do: %s, target: z0}]
`, volumes, fault[0]),
				cases{"a": func(p patient) {
					p.outrunTheLog()
					p.until("it is whole without the zone", func() bool {
						r := p.record()
						return r.Settled() && !slices.ContainsFunc(r.Members, func(m fleet.Member) bool { return strings.HasPrefix(string(m.Machine), "z0") })
					})
				}}.step(t),
				drill.Step{Do: drill.AwaitWhole}, // a voter that moved out so far behind is rightly sent a snapshot first
				count(func(now int64) { copied = now }),
				drill.Step{Do: fault[1], Target: "z0"}, drill.Step{Do: drill.Rebalance},
				count(func(now int64) { assert.Equal(t, copied, now, "bytes copied") }),
				cases{"a": func(p patient) {
					for _, m := range p.record().Members {
						assert.LessOrEqual(p, m.Starts, fleet.Starts(map[string]int{"zonal": 2, "regional": 3}[volumes]), "%s was booted in vain", m.Volume)
					}
				}}.step(t),
			)
		})
	}
}

// outrunTheLog commits more entries than a leader keeps at hand. None changes a key.
func (p patient) outrunTheLog() {
	const clients, each = 100, 125
	var all sync.WaitGroup
	for range clients {
		all.Go(func() {
			for done := 0; done < each && p.ctx.Err() == nil; {
				ctx, cancel := context.WithTimeout(p.ctx, callTimeout)
				if _, err := p.d.Client(p.name).Delete(ctx, "no such key"); err == nil {
					done++
				}
				cancel()
			}
		})
	}
	all.Wait()
	require.NoError(p, p.ctx.Err())
}

// A copy that fails is left to Raft, so only the count of steps shows that these worked. Each outlasts an agent's look at its members' files.
func TestALoneVotersJoinersAreFilledOnceEach(t *testing.T) {
	run(t, `
fleet: {world: {preset: reference}, topology: {machinesPerRack: 2}, rebalance: false, clusters: [{name: a, layout: [z0, z0, z1]}]}
traffic: {writesPerSecond: 20}
groups: [{name: a, data: 200MB, generation: new}]
faults: [{at: 2s, do: kill, target: z0, volumes: lose}, {when: open, do: whole}]
`, cases{"a": func(p patient) { require.Equal(p, 2, p.steps("fill")) }}.step(t))
}
