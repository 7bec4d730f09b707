package limits

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"requorum/internal/core/strain"
)

func TestOnlyTheAllowedCoresAreCounted(t *testing.T) {
	var c strain.Counters
	k := standIn(t, map[string]string{"proc/stat": "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 9 9 9 9 9 9 9 9 0 0\ncpu1 10 1 2 20 3 4 5 55 7 0\nintr 1 2 3\n"})
	k.countCores(&c, func(core int) bool { return core != 0 })
	require.Equal(t, strain.Counters{Cores: time.Second, Busy: 220 * time.Millisecond, Stolen: 550 * time.Millisecond}, c)
	require.Positive(t, Host.Counters(DiskOf(".")).Busy)
	require.Zero(t, standIn(t, nil).Counters(DiskOf("missing")))
}

func TestTheSmallestQuotaIsCounted(t *testing.T) {
	want := strain.Counters{Quota: time.Second / 2, Used: 3 * time.Second, Throttled: time.Second, Disk: 10 * time.Millisecond, Written: 7 * 512}
	for name, files := range map[string]map[string]string{
		"a pod around a container": {
			"proc/self/cgroup": "0::/all/pod/box\n", "sys/fs/cgroup/all/pod/box/cpu.max": "max 100000", "sys/fs/cgroup/all/pod/cpu.max": "50000 100000",
			"sys/fs/cgroup/all/cpu.max": "800000 100000", "sys/fs/cgroup/all/pod/cpu.stat": "usage_usec 3000000\nnr_throttled 4\nthrottled_usec 1000000\n",
		},
		"version 1, mounted as the root": {
			"proc/self/cgroup": "4:cpu,cpuacct:/pod/box\n0::/\n", "sys/fs/cgroup/cpu/cpu.cfs_quota_us": "50000", "sys/fs/cgroup/cpu/cpu.cfs_period_us": "100000",
			"sys/fs/cgroup/cpu/cpu.stat": "nr_throttled 4\nthrottled_time 1000000000\n", "sys/fs/cgroup/cpuacct/cpuacct.usage": "3000000000",
		},
	} {
		files["sys/dev/block/8:1/stat"] = "1 2 3 4 5 6 7 8 9 10 11"
		require.Equal(t, want, standIn(t, files).Counters(unix.Mkdev(8, 1)), name)
	}
}
