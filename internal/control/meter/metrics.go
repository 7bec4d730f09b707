package meter

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"requorum/internal/core/activity"
	"requorum/internal/core/fleet"
)

// metric is a family of series.
type metric struct {
	*prometheus.Desc
	kind prometheus.ValueType
}

func gauge(name, help string, labels ...string) metric {
	return metric{prometheus.NewDesc("requorum_"+name, help, labels, nil), prometheus.GaugeValue}
}

func counter(name, help string, labels ...string) metric {
	return metric{gauge(name+"_total", help, labels...).Desc, prometheus.CounterValue}
}

var (
	requestTimes = gauge("request_seconds", "How long the calls of all clusters took.", "kind").Desc
	mirrorTimes  = gauge("mirror_sync_seconds", "How long mirrors took to sync a save, as their members saw it.").Desc

	clusterRequests = counter("cluster_requests", "A cluster's reads, writes and failed calls.", "cluster", "kind")
	clusterWrites   = counter("cluster_write_seconds", "The time of a cluster's writes, by what they waited for.", "cluster", "part")
	clusterP99      = gauge("cluster_p99_seconds", "The time within which 99% of a cluster's latest reads or writes ended.", "cluster", "kind")

	machineUp       = gauge("machine_up", "Whether a machine answers.", "machine", "zone")
	machineVolumes  = gauge("machine_volumes", "The volumes on a machine.", "machine", "zone")
	machineMirrors  = gauge("machine_mirrors", "The mirrors in force that a machine keeps.", "machine", "zone")
	machineFree     = gauge("machine_free_ratio", "The share of a machine's disk or memory that is free.", "machine", "zone", "resource")
	machineBusy     = gauge("machine_busy_ratio", "The share of a machine's CPU, or of its disk's time, that is in use.", "machine", "zone", "resource")
	machineRequests = counter("machine_requests", "The calls that a machine's members took.", "machine", "zone")
	machineEntries  = counter("machine_entries", "The entries that a machine's members saved.", "machine", "zone")
	machineDisk     = counter("machine_disk_wait_seconds", "How long those entries waited for its disk.", "machine", "zone")
	machineMirrored = counter("machine_mirror_wait_seconds", "How much longer they waited for mirrors.", "machine", "zone")

	gatewayConnections = gauge("gateway_connections", "The clients' connections that a gateway has open.", "gateway", "host", "zone")
	gatewayStranded    = gauge("gateway_clusters_stranded", "Clusters that have clients at a gateway, and no member that answers it.", "gateway", "host", "zone")
	gatewayAdmitted    = counter("gateway_admitted", "The connections that a gateway has taken.", "gateway", "host", "zone")
	gatewayTurnedAway  = counter("gateway_turned_away", "The connections that a gateway had no room for.", "gateway", "host", "zone")
)

// series is the result of one scrape. It is sent on only once no lock is held.
type series []prometheus.Metric

func (s *series) add(m metric, value float64, labels ...string) {
	*s = append(*s, prometheus.MustNewConstMetric(m.Desc, m.kind, value, labels...))
}

func (s *series) addHistogram(desc *prometheus.Desc, h activity.Histogram, labels ...string) {
	buckets, within := map[float64]uint64{}, uint64(0)
	for i, bound := range activity.Bounds {
		within += uint64(h.Counts[i])
		buckets[bound.Seconds()] = within
	}
	*s = append(*s, prometheus.MustNewConstHistogram(desc, uint64(h.Count()), secondsOf(h.Took), buckets, labels...))
}

// secondsOf reads a sum of times that may have wrapped around, which Prometheus then takes for a counter's reset.
func secondsOf(sum time.Duration) float64 { return float64(uint64(sum)) / float64(time.Second) }

// Describe sends nothing, which tells the registry that the set of metrics varies.
func (*Meter) Describe(chan<- *prometheus.Desc) {}

// Collect answers from memory.
func (m *Meter) Collect(out chan<- prometheus.Metric) {
	select {
	case <-m.Store.Ready():
	default:
		return
	}
	stages, whole := m.recoveries.histograms()
	stages.Collect(out)
	whole.Collect(out)
	var all series
	m.collectCalls(&all)
	m.collectMachines(&all)
	for id, t := range m.gateways.current() {
		labels := []string{id.name, id.host, string(t.Zone)}
		all.add(gatewayConnections, float64(t.Connections), labels...)
		all.add(gatewayStranded, float64(t.Stranded), labels...)
		all.add(gatewayAdmitted, float64(t.Admitted), labels...)
		all.add(gatewayTurnedAway, float64(t.TurnedAway), labels...)
	}
	for _, each := range all {
		out <- each
	}
}

func (m *Meter) collectCalls(s *series) {
	c, names := &m.calls, m.names()
	c.mu.Lock()
	defer c.mu.Unlock()
	s.addHistogram(requestTimes, c.all.ReadTimes, "read")
	s.addHistogram(requestTimes, c.all.WriteTimes, "write")
	s.addHistogram(mirrorTimes, c.all.MirrorTimes)
	lately := c.lately()
	for uid, total := range c.clusters {
		name := string(names[uid])
		if name == "" || total.Reads+total.Writes+total.Failed == 0 {
			continue
		}
		s.add(clusterRequests, float64(total.Reads), name, "read")
		s.add(clusterRequests, float64(total.Writes), name, "write")
		s.add(clusterRequests, float64(total.Failed), name, "failed")
		s.add(clusterWrites, secondsOf(total.parts.Queue), name, "queue")
		s.add(clusterWrites, secondsOf(total.parts.Disk), name, "disk")
		s.add(clusterWrites, secondsOf(total.parts.Peers), name, "peers")
		s.add(clusterWrites, secondsOf(total.parts.Mirror), name, "mirror")
		if done := lately.clusters[uid]; done != nil {
			for kind, times := range map[string]*activity.Histogram{"read": &done.ReadTimes, "write": &done.WriteTimes} {
				if times.Count() > 0 {
					s.add(clusterP99, times.Quantile(0.99).Seconds(), name, kind)
				}
			}
		}
	}
}

func (m *Meter) collectMachines(s *series) {
	mirrors := map[fleet.MachineID]int{}
	for r := range m.Store.Each {
		for _, mirror := range r.InForce(r.Generation) {
			mirrors[mirror.Keeper]++
		}
	}
	c := &m.calls
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, machine := range m.World.Machines() {
		name, zone, up := string(id), string(machine.Zone), 1.0
		if machine.Silent {
			up = 0
		}
		s.add(machineUp, up, name, zone)
		s.add(machineVolumes, float64(machine.Volumes), name, zone)
		s.add(machineMirrors, float64(mirrors[id]), name, zone)
		if disk := machine.Room.Disk; disk.Size > 0 && !machine.Silent {
			s.add(machineFree, float64(disk.Free)/float64(disk.Size), name, zone, "disk")
		}
		if memory := machine.Room.Memory; memory.Size > 0 && !machine.Silent {
			s.add(machineFree, float64(memory.Free)/float64(memory.Size), name, zone, "memory")
		}
		if strain := m.World.Strain(id); !machine.Silent {
			s.add(machineBusy, float64(strain.CPU)/100, name, zone, "cpu")
			s.add(machineBusy, float64(strain.Disk)/100, name, zone, "disk")
		}
		if known := c.machines[id]; known != nil {
			s.add(machineRequests, float64(known.total.Reads+known.total.Writes+known.total.Failed), name, zone)
			s.add(machineEntries, float64(known.total.Saved.Entries), name, zone)
			s.add(machineDisk, secondsOf(known.total.Saved.Disk), name, zone)
			s.add(machineMirrored, secondsOf(known.total.Saved.Mirror), name, zone)
		}
	}
}
