package admin

import (
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// A cluster that is well has two series.
var (
	troubleMetric = describe("cluster_trouble", "One series for each thing that is wrong with a cluster.", "cluster", "priority", "trouble")
	bytesMetric   = describe("cluster_bytes", "The size of a cluster's database.", "cluster")
	quotaMetric   = describe("cluster_quota_bytes", "The most that it may be.", "cluster")
	lagMetric     = describe("cluster_standby_lag_seconds", "The time since a standby was last seen to have all that its source had archived.", "cluster")
	clientMetric  = describe("cluster_certificate_end_timestamp_seconds", "When a certificate ends that its clients use, if that is within 14 days.", "cluster")
)

func collectTenants(rows []message.Summary, records []fleet.Cluster, unrestorable []fleet.ClusterName, gauge func(*prometheus.Desc, int, ...string)) {
	priorities, missed := make(map[fleet.ClusterName]int, len(records)), withMissedWrites(records)
	for _, c := range records {
		priorities[c.Spec.Name] = c.Spec.Priority
	}
	for _, row := range rows {
		gauge(bytesMetric, int(row.Bytes), string(row.Name))
		gauge(quotaMetric, int(row.Quota), string(row.Name))
		trouble := func(name string, has bool) {
			if has {
				gauge(troubleMetric, 1, string(row.Name), strconv.Itoa(priorities[row.Name]), name)
			}
		}
		trouble("down", slices.Contains([]message.State{message.Recovering, message.Blocked, message.Disputed, message.Unknown}, row.State))
		trouble("short", row.State == message.Degraded && !row.Maintained || row.State == message.Creating)
		trouble("full", row.State == message.Full)
		trouble("near-quota", row.NearQuota)
		trouble("exposed", len(row.Exposed) > 0)
		trouble("unarchived", row.Unarchived)
		trouble("unrestorable", slices.Contains(unrestorable, row.Name))
		trouble("missed-writes", slices.Contains(missed, row.Name))
		if row.Standby != nil {
			gauge(lagMetric, int(row.Standby.Lag.Seconds()), string(row.Name))
		}
		if !row.CertificateEnds.IsZero() {
			gauge(clientMetric, int(row.CertificateEnds.Unix()), string(row.Name))
		}
	}
}
