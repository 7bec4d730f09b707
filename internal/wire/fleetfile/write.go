package fleetfile

import (
	"fmt"
	"strings"
	"time"

	"requorum/client"
	"requorum/internal/core/fleet"
)

// Written returns a cluster's fields as a fleet file has them. Reading them gives the same spec, but for its seed.
func Written(s fleet.Spec) client.Spec {
	if len(s.Layout) != s.Members { // it placed the cluster before a resize
		s.Layout = nil
	}
	s = Nearest(s)
	t, l := s.Tuning, s.Limits
	return client.Spec{
		Members: s.Members, Priority: s.Priority, Labels: s.Labels, Pool: string(s.Pool), Layout: s.Layout, Mirror: string(s.Mirror),
		Quota: writtenSize(t.QuotaBytes), MaxRequest: writtenSize(t.RequestBytes), MaxTxnOps: t.TxnOps, LogLevel: t.LogLevel,
		Compaction: WrittenTime(t.Compaction), Retention: WrittenTime(s.Retention), WatchProgress: WrittenTime(t.WatchProgress),
		ClientCA: string(s.ClientCA), Gateway: t.Gateway(),
		Limits: client.Limits{WritesPerSecond: l.WritesPerSecond, BytesPerSecond: writtenSize(l.BytesPerSecond), Connections: l.Connections, Watches: l.Watches},
	}
}

// writtenSize uses the largest unit that loses no byte.
func writtenSize(n int64) string {
	if n == 0 {
		return ""
	}
	units := []string{"B", "KiB", "MiB", "GiB"}
	for len(units) > 1 && n%1024 == 0 {
		n, units = n/1024, units[1:]
	}
	return fmt.Sprint(n, units[0])
}

// WrittenTime leaves out minutes and seconds that are zero, and is empty for no time.
func WrittenTime(d time.Duration) string {
	if d == 0 {
		return ""
	}
	return strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(d.String())
}
