package operator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/plan"
)

func TestAWholeClusterIsLookedAtWhenAGraceEnds(t *testing.T) {
	const left = routineEvery / 10
	pause := new(worker).pace(plan.Decision{Verdict: plan.None, Due: time.Now().Add(left)}, plan.Observation{}, false)
	require.LessOrEqual(t, pause, left)
}
