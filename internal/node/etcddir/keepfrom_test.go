package etcddir

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAJoinerKeepsTheAppliedEntriesThatTheArchiveLacks(t *testing.T) {
	at := func(i fleet.Index) fleet.Position { return fleet.Position{Term: 1, Index: i} }
	disk := &fleet.Disk{Log: fleet.Log{Runs: []fleet.Position{at(1)}, Last: at(50)}, Applied: at(40), Commit: at(45)}
	log := Target{Kind: fleet.AsWarm, Generation: 2, KeepFrom: 7}.plan(contents{disk: disk})
	require.Equal(t, []fleet.Position{at(7), at(50)}, []fleet.Position{log.kept.Base, log.kept.Last})
}
