package limits

import (
	"fmt"
	"path"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"requorum/internal/core/strain"
)

// Counters reads how much time the cores that this process may use have spent on what, and likewise a disk, which is given by
// its device number. It reads no disk, so it never hangs. What the kernel does not count is zero.
func (k Kernel) Counters(disk uint64) (c strain.Counters) {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // on a host with more cores than a set holds, none is counted
	k.countCores(&c, allowed.IsSet)
	k.countQuota(&c)
	// These are positions among a disk's figures.
	const sectorsWritten, busyMilliseconds, sectorBytes = 6, 9, 512
	figures := strings.Fields(k.read("sys/dev/block", fmt.Sprintf("%d:%d", unix.Major(disk), unix.Minor(disk)), "stat"))
	c.Disk, c.Written = time.Duration(numberAt(figures, busyMilliseconds))*time.Millisecond, numberAt(figures, sectorsWritten)*sectorBytes
	return c
}

// DiskOf returns the device number of the disk that has a path, or zero.
func DiskOf(path string) uint64 {
	var stat unix.Stat_t
	_ = unix.Stat(path, &stat) // it stays zero
	return stat.Dev
}

// numberAt is zero for a field that is missing, or is no number.
func numberAt(fields []string, i int) int64 {
	if i >= len(fields) {
		return 0
	}
	n, _ := strconv.ParseInt(fields[i], 10, 64)
	return n
}

func (k Kernel) countCores(c *strain.Counters, allowed func(core int) bool) {
	// These are positions in a core's line, whose figures are in ticks.
	const idle, waitingForDisk, stolen, tick = 4, 5, 8, 10 * time.Millisecond
	for line := range strings.Lines(k.read("proc/stat")) {
		rest, isCore := strings.CutPrefix(line, "cpu")
		if !isCore {
			return // the cores come first
		}
		fields := strings.Fields(rest)
		if strings.HasPrefix(rest, " ") || !allowed(int(numberAt(fields, 0))) { // the first line has the sum of all
			continue
		}
		for i := 1; i <= stolen; i++ {
			spent := time.Duration(numberAt(fields, i)) * tick
			c.Cores += spent
			if i == stolen {
				c.Stolen += spent
			} else if i != idle && i != waitingForDisk {
				c.Busy += spent
			}
		}
	}
}

// countQuota counts the control group around this process that has the smallest quota, such as a pod's.
func (k Kernel) countQuota(c *strain.Counters) {
	// tighter takes a quota and its period.
	tighter := func(limit ...string) bool {
		quota, period := numberAt(limit, 0), numberAt(limit, 1)
		if quota <= 0 || period <= 0 || c.Quota != 0 && time.Duration(quota*1e9/period) >= c.Quota {
			return false
		}
		c.Quota = time.Duration(quota * 1e9 / period)
		return true
	}
	for group, last := k.group(version2), ""; group != last; group, last = path.Dir(group), group {
		if tighter(strings.Fields(k.read(version2.mount, group, "cpu.max"))...) {
			stat := k.read(version2.mount, group, "cpu.stat")
			c.Used, c.Throttled = time.Duration(sum(stat, "usage_usec"))*time.Microsecond, time.Duration(sum(stat, "throttled_usec"))*time.Microsecond
		}
	}
	const cpu, accounts = "sys/fs/cgroup/cpu", "sys/fs/cgroup/cpuacct"
	for group, last := k.group(hierarchy{controller: "cpu"}), ""; group != last; group, last = path.Dir(group), group {
		if tighter(k.read(cpu, group, "cpu.cfs_quota_us"), k.read(cpu, group, "cpu.cfs_period_us")) {
			c.Used, c.Throttled = time.Duration(numberAt([]string{k.read(accounts, group, "cpuacct.usage")}, 0)), time.Duration(sum(k.read(cpu, group, "cpu.stat"), "throttled_time"))
		}
	}
}
