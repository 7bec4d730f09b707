package operator

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/lab/bubble"
)

func TestALookThatItsRecordOvertookShowsNoBlock(t *testing.T) {
	bubble.Parallel(t, testALookThatItsRecordOvertookShowsNoBlock)
}

func testALookThatItsRecordOvertookShowsNoBlock(t *testing.T) {
	o := takeOver(t)
	// assess has the record change in so many looks. Each of those finds a block, and the others find the truth.
	assess := func(changes int, truth plan.Verdict) (_ plan.Verdict, looks int) {
		a, err := o.assessLatest(t.Context(), "a", func(ctx context.Context, _ ledger.Record) (message.Assessment, error) {
			if looks++; looks > changes {
				return message.Assessment{Verdict: string(truth)}, nil
			}
			return message.Assessment{Verdict: string(plan.Blocked)}, o.change(ctx, func(c *fleet.Cluster) { c.Serial++ })
		})
		require.NoError(t, err)
		return plan.Verdict(a.Verdict), looks
	}
	verdict, _ := assess(2, plan.None)
	require.Equal(t, plan.None, verdict)

	verdict, looks := assess(0, plan.Blocked)
	require.Equal(t, plan.Blocked, verdict)
	require.Equal(t, 1, looks, "a block stands if its record does")

	verdict, looks = assess(1000, plan.Blocked)
	require.Equal(t, plan.Blocked, verdict)
	require.Equal(t, mostLooks, looks)
}
