package healing

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestExplainShowsWhereARecoverysTimeWent(t *testing.T) {
	began := time.Now()
	run(t, `
fleet:
  rebalance: false
  clusters: [{name: lost, layout: [z0, z0, z1]}, {name: kept, layout: [z0, z1, z2]}]
operatorFlags: [--wills=false]
faults: [{at: 10s, do: kill, target: z0}]
`, cases{
		"kept": func(p patient) {
			require.Contains(p, p.command("explain", "kept", "--timeline"), "has no recovery on record")
		},
		"lost": func(p patient) {
			var shown struct {
				Recoveries []struct {
					Generation fleet.Generation
					Stages     []struct {
						Stage       fleet.Stage
						At          time.Time
						After, Took float64
					}
				}
			}
			p.until("the timeline is kept", func() bool {
				out, err := p.try("explain", "lost", "--timeline", "-o", "json")
				return err == nil && json.Unmarshal([]byte(out), &shown) == nil && len(shown.Recoveries) > 0 && len(shown.Recoveries[len(shown.Recoveries)-1].Stages) > 0
			})
			var stages []fleet.Stage
			var sum float64
			for _, s := range shown.Recoveries[len(shown.Recoveries)-1].Stages {
				stages, sum = append(stages, s.Stage), sum+s.Took
				require.InDelta(p, sum, s.After, 1e-6)
				require.WithinRange(p, s.At, began, time.Now())
			}
			// On a busy host the zone may get no verdict, or another operator may take the recovery over.
			require.Equal(p, []fleet.Stage{fleet.StageStarted, fleet.StageOpened, fleet.StageServing}, stages[len(stages)-3:])
			require.Regexp(p, `(?s)Generation \d+ .* by op[12].*STAGE.*opened .*serving `, p.command("explain", "lost", "--timeline"))
			if slices.Contains(stages, fleet.StageVerdict) {
				require.Regexp(p, `told what is down" throughRacks=[1-9]`, p.operatorsLogs(), "real agents take the word through their racks")
			}
		},
	}.step(t))
}

func (p patient) operatorsLogs() (all string) {
	paths, err := filepath.Glob(filepath.Join(p.d.Fleet.Dir, "logs", "op*"))
	require.NoError(p, err)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(p, err)
		all += string(text)
	}
	return all
}
