package control_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/sim"
)

// Zone z0 has op0 and op2. With no verdict, each cluster would wait for its own time-outs.
func TestTheLastOperatorJudgesTheZoneInWhichTheOthersDied(t *testing.T) {
	play(t, `
fleet:
  topology: {zones: 2, racksPerZone: 2, machinesPerRack: 2, operators: 3}
  rebalance: false
  clusters:
    - {name: lost, count: 2, layout: [z0, z0, z1]}
traffic: {writesPerSecond: 20}`, func(s *stage) {
		names := s.Clusters("lost")
		first, second := s.record(names[0]), s.record(names[1])
		s.kill(sim.Keep, "z0")
		s.recovered(first)
		s.recovered(second)
		log, err := os.ReadFile(filepath.Join(s.Fleet.Dir, "logs", "operator-op1.log"))
		require.NoError(s, err)
		require.Regexp(s, `(?s)has taken the ledger over.*a place is down.*zone/z0`, string(log))
	})
}
