// Package limits measures the memory, cores and disk that a machine's members share, and gives each a control group of its own where it may.
package limits

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"requorum/internal/core/room"
)

// Kernel is the directory that has proc and sys. Tests make one of their own.
type Kernel string

// Host is the real one.
const Host Kernel = "/"

// read returns "" for a file that this kernel lacks.
func (k Kernel) read(parts ...string) string {
	text, _ := os.ReadFile(k.path(parts...))
	return strings.TrimSpace(string(text))
}

func (k Kernel) path(parts ...string) string {
	return filepath.Join(string(k), filepath.Join(parts...))
}

// hierarchy names the files of one version of control groups.
type hierarchy struct {
	controller, mount, limit, usage string
	// cache has the lines of memory.stat for what the kernel can take back.
	cache []string
}

var (
	version1 = hierarchy{"memory", "sys/fs/cgroup/memory", "memory.limit_in_bytes", "memory.usage_in_bytes", []string{"total_active_file", "total_inactive_file"}}
	version2 = hierarchy{"", "sys/fs/cgroup", "memory.max", "memory.current", []string{"active_file", "inactive_file", "slab_reclaimable"}}
)

// group returns this process's, or "" if it is in none.
func (k Kernel) group(h hierarchy) string {
	for line := range strings.Lines(k.read("proc/self/cgroup")) {
		if fields := strings.SplitN(strings.TrimSpace(line), ":", 3); len(fields) == 3 && slices.Contains(strings.Split(fields[1], ","), h.controller) {
			return path.Clean("/" + fields[2])
		}
	}
	return ""
}

// Memory is the least that the host, or any control group around this process, has in all and has left.
func (k Kernel) Memory() room.Memory {
	info := k.read("proc/meminfo")
	m := room.Memory{Size: sum(info, "MemTotal:") << 10, Free: sum(info, "MemAvailable:", "SwapFree:") << 10}
	host := m.Size
	for _, h := range []hierarchy{version1, version2} {
		// A container may have its own group mounted as the root, and none of the directories between.
		for group, last := k.group(h), ""; group != last; group, last = path.Dir(group), group {
			limit, err := strconv.ParseInt(k.read(h.mount, group, h.limit), 10, 64)
			if err != nil || limit >= host {
				continue
			}
			used, err := strconv.ParseInt(k.read(h.mount, group, h.usage), 10, 64)
			if stat := k.read(h.mount, group, "memory.stat"); err == nil && stat != "" {
				m.Size, m.Free = min(m.Size, limit), min(m.Free, limit-used+sum(stat, h.cache...))
			}
		}
	}
	m.Free = min(max(m.Free, 0), m.Size)
	return m
}

// Own is the memory that the end of a process would free. It is zero for one that has ended.
func (k Kernel) Own(pid int) int64 {
	return sum(k.read("proc", strconv.Itoa(pid), "status"), "RssAnon:") << 10
}

// sum adds the numbers of the lines that begin with those words.
func sum(text string, names ...string) (total int64) {
	for line := range strings.Lines(text) {
		if fields := strings.Fields(line); len(fields) > 1 && slices.Contains(names, fields[0]) {
			n, _ := strconv.ParseInt(fields[1], 10, 64) // the kernel writes only numbers there
			total += n
		}
	}
	return total
}
