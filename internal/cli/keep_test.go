package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin/admintest"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/bubble"
)

func TestOnlyARunningCopyThatHasCaughtUpIsKeptWithoutAcceptingLoss(t *testing.T) {
	bubble.Run(t, testOnlyARunningCopyThatHasCaughtUpIsKeptWithoutAcceptingLoss)
}

func testOnlyARunningCopyThatHasCaughtUpIsKeptWithoutAcceptingLoss(t *testing.T) {
	o, look := newOnCall(t), admintest.Healthy("split", "z0r0m0", "z1r0m0", "z2r0m0")
	look.Summary.State, look.Record.Dispute, look.Volumes = message.Disputed, "its copies differ", []message.VolumeLine{
		{Volume: "split.1", Disputed: &message.DisputedCopy{Whole: true}}, {Volume: "split.2", Disputed: &message.DisputedCopy{}}, {Volume: "split.3"},
	}
	o.Add(look)
	require.Regexp(t, `(?s)COPIES DIFFER in split.*Disputed +1`, o.run(0, "status"))
	require.Contains(t, o.run(0, "list", "--state", "disputed"), "split")
	require.Contains(t, o.run(0, "explain", "split"), "requorum keep VOLUME")
	require.Contains(t, o.run(3, "diff", "billing"), "not in dispute")
	require.Contains(t, o.run(3, "keep", "billing.1", "--reason", "a hunch"), "not in dispute")
	require.Contains(t, o.run(3, "replace", "split.2", "--reason", "its disk is slow"), "may be the right one")
	require.Contains(t, o.run(2, "keep", "split.9", "--reason", "a typo"), "no member named")
	require.Contains(t, o.run(3, "keep", "split.3", "--accept-data-loss", "--reason", "a hunch"), "does not run")
	require.Contains(t, o.run(3, "keep", "split.2", "--reason", "it has the key"), "--accept-data-loss")
	require.Equal(t, fleet.Open, o.Record("split").Phase)

	for range 2 {
		o.run(0, "keep", "split.1", "--reason", "it has the key")
	}
	o.run(3, "keep", "split.2", "--accept-data-loss", "--reason", "second thoughts")
	require.Equal(t, fleet.Closing, o.Record("split").Phase)
	require.EqualValues(t, "split.1", o.Record("split").Override.Keep)
	require.Contains(t, o.run(0, "overrides"), "it has the key")
}
