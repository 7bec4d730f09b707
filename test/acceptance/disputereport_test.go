package acceptance

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/control/review"
	"requorum/internal/core/message"
	"requorum/internal/wire/access"
)

func TestAReportCountsADisputeAsDowntime(t *testing.T) {
	t.Parallel()
	began := time.Now()
	u := up(t, "lease: 2s\nrebalance: false\nclusters: [{name: shop}]")
	alarms := pb.NewMaintenanceClient(u.etcd().ActiveConnection())
	u.eventually(func(c *assert.CollectT) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, _ = alarms.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_CORRUPT, MemberID: 1}) // it shuts the gate on its own reply
		require.NotEmpty(c, report[access.Explanation](c, u, "explain", "shop").Record.Dispute)
	})
	shut := time.Now()
	dispute := func() review.Outage {
		outages := report[[]review.Outage](t, u, "report")
		i := slices.IndexFunc(outages, func(o review.Outage) bool { return o.Ongoing || o.Override != nil })
		require.GreaterOrEqual(t, i, 0, "%+v", outages)
		require.WithinRange(t, outages[i].DownAt, began, shut)
		return outages[i]
	}
	require.True(t, dispute().Ongoing)

	u.eventually(func(c *assert.CollectT) {
		shop := report[access.Explanation](c, u, "explain", "shop").Record
		u.mustRun(c, "keep", string(shop.Members[0].Volume), "--reason", "a test")
	})
	u.await(message.Healthy, 2)
	require.False(t, dispute().Ongoing)
}

func TestAReportCountsADisputeThatBeginsInAPause(t *testing.T) {
	t.Parallel()
	u := up(t, "rebalance: false\nclusters: [{name: shop}]")
	alarms := pb.NewMaintenanceClient(u.etcd().ActiveConnection())
	u.run("pause", "shop", "--reason", "a test")
	u.eventually(func(c *assert.CollectT) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, _ = alarms.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_CORRUPT, MemberID: 1})
		require.Equal(c, message.Disputed, report[[]message.Summary](c, u, "list")[0].State)
	})
	u.eventually(func(c *assert.CollectT) {
		require.True(c, slices.ContainsFunc(report[[]review.Outage](c, u, "report"), func(o review.Outage) bool { return o.Ongoing }))
	})
}
