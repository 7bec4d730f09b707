// Package strain says how hard a machine is pressed, and decides when it is slow: much slower than its peers, and than it
// used to be. A verdict only moves work that could as well be elsewhere, and no safety rule rests on one.
package strain

import (
	"slices"
	"time"
)

// Percent is a share of some time, from 0 to 100.
type Percent uint32

// ShareOf returns the share that a part is of a whole, and zero if there is no whole.
func ShareOf[T ~int64](part, whole T) Percent {
	if whole <= 0 {
		return 0
	}
	return Percent(100 * min(max(part, 0), whole) / whole)
}

// Reading is what an agent measures of its machine. A figure that it can't measure is zero.
type Reading struct {
	// Sync is how long the middle one of its members has lately taken to sync its log, or its mirrors to sync theirs, whichever is longer.
	Sync time.Duration `json:"sync,omitzero"`
	// Delay is how long work that falls due has lately waited for a core, for whatever reason.
	Delay time.Duration `json:"delay,omitzero"`
	// Withheld is how much of its cores' time the hypervisor or a control group's quota has kept from it.
	Withheld Percent `json:"withheld,omitzero"`
	// CPU is how much of its cores, or of its quota, is in use.
	CPU Percent `json:"cpu,omitzero"`
	// Disk is for how much of the time the disk of its volumes has had work to do.
	Disk Percent `json:"disk,omitzero"`
	// Trouble is how all that compares with its own past.
	Trouble Trouble `json:"trouble,omitzero"`
}

// A reading is worth reporting once a wait has changed by half and by noticedWait, or a share by noticedShare.
const (
	noticedWait          = time.Millisecond
	noticedShare Percent = 10
)

// Differs reports whether a reading says anything that an earlier one did not.
func (r Reading) Differs(was Reading) bool {
	wait := func(a, b time.Duration) bool { return (a - b).Abs() >= max(noticedWait, min(a, b)/2) }
	share := func(a, b Percent) bool { return max(a, b)-min(a, b) >= noticedShare }
	measured := (r.Sync == 0) != (was.Sync == 0)
	return measured || r.Trouble != was.Trouble || wait(r.Sync, was.Sync) || wait(r.Delay, was.Delay) || share(r.Withheld, was.Withheld) || share(r.CPU, was.CPU) || share(r.Disk, was.Disk)
}

// Median sorts the figures and returns the middle one, or the shorter of the middle two. It is zero if there are none.
func Median[T ~int64 | ~uint32](figures []T) T {
	if len(figures) == 0 {
		return 0
	}
	slices.Sort(figures)
	return figures[(len(figures)-1)/2]
}

// Counters are a kernel's running totals of time.
type Counters struct {
	// Cores is the time of all the cores that the machine may use, of which they were Busy, and had Stolen taken by a hypervisor.
	Cores, Busy, Stolen time.Duration
	// Quota is the CPU time that a control group allows in a second, or zero. The group has Used some, and has been Throttled for want of more.
	Quota, Used, Throttled time.Duration
	// Disk is for how long the disk has had work to do, and Written is how many bytes it has taken.
	Disk    time.Duration
	Written int64
}

// Since returns the shares of the time that has passed since an earlier count.
func (c Counters) Since(was Counters, passed time.Duration) Reading {
	cores, allowed := c.Cores-was.Cores, time.Duration(c.Quota.Seconds()*float64(passed))
	return Reading{
		Withheld: max(ShareOf(c.Stolen-was.Stolen, cores), ShareOf(c.Throttled-was.Throttled, c.Throttled-was.Throttled+c.Used-was.Used)),
		CPU:      max(ShareOf(c.Busy-was.Busy, cores), ShareOf(c.Used-was.Used, allowed)),
		Disk:     ShareOf(c.Disk-was.Disk, passed),
	}
}

// LoadSince returns the work of that time, in which the machine's members have used so much of one core.
func (c Counters) LoadSince(was Counters, passed time.Duration, members Percent) Load {
	used, allowed := time.Duration(int64(passed)*int64(members)/100), time.Duration(c.Quota.Seconds()*float64(passed))
	load := Load{CPU: max(ShareOf(used, c.Cores-was.Cores), ShareOf(used, allowed))}
	if was.Written > 0 { // or else the disk was not yet known
		load.Written = int64(float64(max(c.Written-was.Written, 0)) / passed.Seconds())
	}
	return load
}
