package admin

import (
	"github.com/prometheus/client_golang/prometheus"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/api"
)

var (
	sizeMetric     = describe("machine_bytes", "Disk and memory of a zone's live machines.", "zone", "resource")
	freeMetric     = describe("machine_free_bytes", "What is free of that.", "zone", "resource")
	shortMetric    = describe("machines_short", "Live machines that are down to their reserve.", "zone", "resource")
	toCopyMetric   = describe("bytes_to_copy", "What the missing members of clusters that are short or recovering will hold.")
	databaseMetric = describe("database_bytes", "The sum of the clusters' databases, one copy of each.")
)

func collectBytes(view api.Overview, gauge func(*prometheus.Desc, int, ...string)) {
	type key struct {
		zone     fleet.Zone
		resource string
	}
	sums := map[key][3]int{}
	add := func(k key, size, free int64, short bool) {
		sums[k] = [3]int{sums[k][0] + int(size), sums[k][1] + int(free), sums[k][2] + oneIf(short)}
	}
	for _, m := range view.Machines {
		if disk, memory := m.Room.Disk, m.Room.Memory; !m.Silent {
			add(key{m.Zone, "disk"}, disk.Size, disk.Free, disk.Short())
			add(key{m.Zone, "memory"}, memory.Size, memory.Free, memory.Short())
		}
	}
	for k, sum := range sums {
		for i, metric := range []*prometheus.Desc{sizeMetric, freeMetric, shortMetric} {
			gauge(metric, sum[i], string(k.zone), k.resource)
		}
	}
	databases := 0
	for _, c := range view.Clusters {
		databases += int(c.Bytes)
	}
	gauge(databaseMetric, databases)
}
