package fleetfile

import (
	"cmp"
	"regexp"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"

	"requorum/internal/core/fleet"
)

// maxStoredName is the longest name that a cluster can have. A count or a restore can give one of over MaxNameLength.
const maxStoredName = 63

var countSuffix = regexp.MustCompile(`-\d{1,5}$`)

// longestName lets a file for a running fleet name any cluster that exists. The operators know which are new.
func (r *reader) longestName() int {
	if r.change {
		return maxStoredName
	}
	return MaxNameLength
}

// CheckNewName refuses a name that no file or EtcdCluster could give to a new cluster.
func CheckNewName(name fleet.ClusterName) error {
	_, own, _ := name.Namespace()
	if len(countSuffix.ReplaceAllString(cmp.Or(own, string(name)), "")) > MaxNameLength {
		return fleet.Refuse(fleet.Invalid, "a new cluster's name is up to %d letters, digits and inner hyphens, not %q", MaxNameLength, name)
	}
	return nil
}

// The limits of a cluster's numbers, however its spec comes in.
const (
	leastQuota, mostQuota       = 1 << 20, 128 << 30
	leastRequest                = 64 << 10
	leastKept, mostKept         = time.Second, 365 * 24 * time.Hour // for compaction and retention
	leastProgress, mostProgress = 100 * time.Millisecond, time.Hour
)

// Nearest returns the spec with each number moved within its limits. An earlier release may have stored one beyond them.
func Nearest(s fleet.Spec) fleet.Spec {
	s, _ = limited(s, s)
	return s
}

// CheckLimits refuses a number that no file could give, unless the cluster has it already.
func CheckLimits(s, had fleet.Spec) *fleet.Refusal {
	_, err := limited(s, had)
	return err
}

// CheckPriority refuses one that no file could give.
func CheckPriority(priority int) error {
	if refusal := CheckLimits(fleet.Spec{Priority: priority}, fleet.Spec{}); refusal != nil {
		return refusal
	}
	return nil
}

func limited(s, had fleet.Spec) (fleet.Spec, *fleet.Refusal) {
	size := func(n int64) string {
		if n < 0 {
			return strconv.FormatInt(n, 10)
		}
		return humanize.IBytes(uint64(n))
	}
	t, was := &s.Tuning, had.Tuning
	err := cmp.Or(
		limit("priority", &s.Priority, had.Priority, -MaxPriority, MaxPriority, strconv.Itoa),
		limit("quota", &t.QuotaBytes, was.QuotaBytes, leastQuota, mostQuota, size),
		limit("maxRequest", &t.RequestBytes, was.RequestBytes, leastRequest, fleet.MaxRequestBytes, size),
		limit("maxTxnOps", &t.TxnOps, was.TxnOps, 1, fleet.MaxTxnOps, humanize.Comma),
		limit("compaction", &t.Compaction, was.Compaction, leastKept, mostKept, time.Duration.String),
		limit("retention", &s.Retention, had.Retention, leastKept, mostKept, time.Duration.String),
		limit("watchProgress", &t.WatchProgress, was.WatchProgress, leastProgress, mostProgress, time.Duration.String),
		limit("limits.writesPerSecond", &s.Limits.WritesPerSecond, had.Limits.WritesPerSecond, 1, fleet.MaxWritesPerSecond, humanize.Comma),
		limit("limits.bytesPerSecond", &s.Limits.BytesPerSecond, had.Limits.BytesPerSecond, fleet.MinBytesPerSecond, fleet.MaxBytesPerSecond, size),
		limit("limits.connections", &s.Limits.Connections, had.Limits.Connections, 1, fleet.MaxConnections, humanize.Comma),
		limit("limits.watches", &s.Limits.Watches, had.Limits.Watches, 1, fleet.MaxWatches, humanize.Comma),
	)
	return s, err
}

// limit leaves a zero, which stands for the default.
func limit[N ~int | ~int64](field string, n *N, had, least, most N, text func(N) string) *fleet.Refusal {
	given := *n
	if given != 0 {
		*n = min(max(given, least), most)
	}
	if given == *n || given == had {
		return nil
	}
	return fleet.Refuse(fleet.Invalid, "%s must be from %s to %s, not %s", field, text(least), text(most), text(given))
}
