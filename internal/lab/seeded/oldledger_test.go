package seeded

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A member that has restarted knows only from its floor which saves its mirror had answered.
func TestARestartedMemberRefusesAMirrorThatWentBackWithTheLedger(t *testing.T) {
	sum := runSeeds(restartBlow, *first, *seeds/200)
	sum.check(t, restartBlow)
	require.Positive(t, sum.counts[restartMet], "no run came to the case")
}
