package drilltest

import (
	"fmt"
	"os"
	"time"
)

const (
	// Above this share of its cores, a machine has too few left for the recoveries of the fleets that it runs.
	busyCores = 0.75
	// Tasks wait for the disk a twentieth of the time when it keeps up, and all the time when it does not.
	busyDisk = 0.5
)

// load has the kernel's counters. Those that it does not offer stay zero, as on an idle machine.
type load struct {
	// Ticks spent on niced programs are not busy, since those give way to a fleet.
	busyTicks, allTicks float64
	diskWait            time.Duration
}

func readLoad() (l load) {
	var user, nice, system, idle, iowait, irq, softirq, steal, average float64
	var microseconds int64
	stat, _ := os.ReadFile("/proc/stat")
	_, _ = fmt.Sscanf(string(stat), "cpu %f %f %f %f %f %f %f %f", &user, &nice, &system, &idle, &iowait, &irq, &softirq, &steal)
	l.busyTicks = user + system + irq + softirq + steal
	l.allTicks = l.busyTicks + nice + idle + iowait
	pressure, _ := os.ReadFile("/proc/pressure/io")
	_, _ = fmt.Sscanf(string(pressure), "some avg10=%f avg60=%f avg300=%f total=%d", &average, &average, &average, &microseconds)
	l.diskWait = time.Duration(microseconds) * time.Microsecond
	return l
}

// busyDuring watches the whole machine, so it also counts work that asked for no room: builds, other tests and other people's.
func busyDuring(d time.Duration) bool {
	before := readLoad()
	time.Sleep(d)
	after := readLoad()
	return after.busyTicks-before.busyTicks > busyCores*(after.allTicks-before.allTicks) ||
		(after.diskWait-before.diskWait).Seconds() > busyDisk*d.Seconds()
}
