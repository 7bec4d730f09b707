package limits

import (
	"os"
	"strconv"
	"strings"

	"requorum/internal/core/detect"
)

// Glimpse shows whether a process is at work. It shows nothing of one that has ended.
func (k Kernel) Glimpse(pid int) (g detect.Glimpse) {
	// These are positions among the fields that follow a thread's name.
	const state, majorFaults = 0, 9
	threads, _ := os.ReadDir(k.path("proc", strconv.Itoa(pid), "task"))
	for _, thread := range threads {
		text := k.read("proc", strconv.Itoa(pid), "task", thread.Name(), "stat")
		if fields := strings.Fields(text[strings.LastIndexByte(text, ')')+1:]); len(fields) > majorFaults {
			faults, _ := strconv.ParseUint(fields[majorFaults], 10, 64) // the kernel writes only a number there
			g.Runnable, g.Faults = g.Runnable || fields[state] == "R", g.Faults+faults
		}
	}
	return g
}
