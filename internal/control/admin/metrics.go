package admin

import (
	"encoding/json"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// Metrics serves /metrics and /members to viewers and admins. Serve it with rpc.Serve, which checks certificates.
func Metrics(deps Deps) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{deps}, deps.Meter, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /debug/pprof/", profiles)
	mux.HandleFunc("GET /members", func(w http.ResponseWriter, _ *http.Request) {
		view, err := deps.overview()
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable) // so that Prometheus keeps its last list
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(scrapeTargets(deps.records(), view.Machines)) // the scraper may have gone
	})
	return rpc.ForViewers(mux)
}

// scrapeTarget is in the format of Prometheus's discovery over HTTP.
type scrapeTarget struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// scrapeTargets lists where each member serves etcd's metrics.
func scrapeTargets(records []fleet.Cluster, machines []api.MachineView) []scrapeTarget {
	targets, zones := []scrapeTarget{}, map[fleet.MachineID]fleet.Zone{}
	for _, m := range machines {
		zones[m.ID] = m.Zone
	}
	for _, c := range records {
		for _, m := range c.Members {
			if m.Address.Control != "" {
				labels := map[string]string{"cluster": string(c.Spec.Name), "instance": string(m.Volume), "machine": string(m.Machine), "zone": string(zones[m.Machine])}
				targets = append(targets, scrapeTarget{[]string{m.Address.Control}, labels})
			}
		}
	}
	return targets
}

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("requorum_"+name, help, labels, nil)
}

var (
	readyMetric     = describe("ledger_loaded", "Whether this operator has read the ledger. Until then it has no other fleet metric.")
	clustersMetric  = describe("clusters", "Clusters by state.", "state")
	wantedMetric    = describe("members_wanted", "Members that the clusters' specs ask for.")
	votersMetric    = describe("voters", "Voters that are running and caught up.")
	raisedMetric    = describe("generations", "The sum of the clusters' generations. Each recovery raises it.")
	mirrorsMetric   = describe("mirrors", "Mirrors in force.")
	dueMetric       = describe("clusters_awaiting_mirrors", "Clusters whose mirrors are not yet those that their policy wants.")
	exposedMetric   = describe("clusters_exposed", "Clusters with a quorum that the loss of one machine, rack or zone with its disks would block.")
	willsMetric     = describe("wills", "Clusters with a will.")
	unwilledMetric  = describe("clusters_without_will", "Clusters that the loss of one machine, rack or zone would leave without a quorum, and that have no will.")
	tightMetric     = describe("clusters_near_quota", "Clusters with a database over 80% of its quota.")
	staleMetric     = describe("clusters_unarchived", "Clusters whose logs are not reaching the backup store.")
	missedMetric    = describe("clusters_with_missed_writes", "Clusters with writes that a recovery missed, and that salvage has yet to print.")
	behindMetric    = describe("backups_behind_seconds", "The longest that any of those has not.")
	trialsMetric    = describe("clusters_unrestorable", "Clusters whose last trial of a restore failed.")
	ageMetric       = describe("oldest_observation_seconds", "Age of the oldest observation behind any cluster's state.")
	machinesMetric  = describe("machines", "Machines by zone, and by whether they are live or silent.", "zone", "state")
	lostMetric      = describe("machines_lost", "Silent machines that are neither drained nor in maintenance.", "zone")
	slowMetric      = describe("machine_slow", "1 for each machine that is far slower than the others, and than it used to be.", "zone", "machine")
	unwellMetric    = describe("machines_unwell", "Machines in a rack or zone that is sick or failing.", "zone", "health")
	roomMetric      = describe("volume_room", "Further volumes that a zone's live machines can attach, less those that are drained.", "zone")
	waitingMetric   = describe("waiting_steps", "Steps that admission holds back, by resource.", "resource")
	operatorsMetric = describe("operators", "Operators that this one knows to be able to work, itself included.")
	schedulerMetric = describe("scheduler_silent", "Whether this operator has long had no listing from the scheduler.")
	wardensMetric   = describe("wardens_spare", "Wardens that could be lost with leases still minted without the ledger. Below zero, too few are ready.")
	fenceMetric     = describe("wardens_can_fence", "Whether enough wardens are in reach for an override to outwait members that are cut off.")
	pausedMetric    = describe("fleet_paused", "Whether a person has paused the whole fleet.")

	maintainedMetric = describe("in_maintenance", "Clusters that are degraded, and operators that are off, only because a place is in maintenance.", "kind")
)

// collector reads the overview at each scrape, so that metrics can't differ from `requorum status`.
type collector struct{ Deps }

// Describe sends nothing, which tells the registry that the set of metrics varies.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	gauge := func(desc *prometheus.Desc, value int, labels ...string) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value), labels...)
	}
	view, err := c.overview()
	gauge(readyMetric, oneIf(err == nil))
	if err != nil {
		return
	}
	view, n := c.withMaintenance(view), api.Count(view.Clusters)
	for state, count := range map[message.State]int{
		message.Healthy: n.Healthy, message.Degraded: n.Degraded, message.Recovering: n.Recovering, message.Deleting: n.Deleting,
		message.Blocked: n.Blocked, message.Disputed: n.Disputed, message.Full: n.Full, message.Creating: n.Creating, message.Unknown: n.Unknown,
	} {
		gauge(clustersMetric, count, string(state))
	}
	var wanted, voters, generations, tight int
	var oldest, behind time.Duration
	var unarchived int
	for _, row := range view.Clusters {
		unarchived, behind = unarchived+oneIf(row.Unarchived), max(behind, row.BackupAge)
		wanted, voters, generations, oldest = wanted+row.Members, voters+row.Voters, generations+int(row.Generation), max(oldest, row.Age)
		tight += oneIf(row.NearQuota)
	}
	records := c.records()
	land := terrainOf(view, c.Inspector.Floors)
	land.expose(view.Clusters, records)
	wills, unwilled := land.countWills(records)
	gauge(willsMetric, wills)
	gauge(unwilledMetric, unwilled)
	c.noteCertificateEnds(view.Clusters)
	for i, row := range view.Clusters {
		if row.Maintained { // it was meant to do without that place
			view.Clusters[i].Exposed = nil
		}
	}
	gauge(maintainedMetric, countMaintained(view.Clusters), "clusters")
	gauge(maintainedMetric, c.maintainedOperators(view), "operators")
	gauge(missedMetric, len(withMissedWrites(records)))
	mirrors := countMirrors(view.Clusters)
	gauge(mirrorsMetric, mirrors.InForce)
	gauge(dueMetric, mirrors.Due)
	gauge(exposedMetric, len(mirrors.Exposed))
	gauge(tightMetric, tight)
	gauge(staleMetric, unarchived)
	gauge(behindMetric, int(behind.Seconds()))
	gauge(trialsMetric, len(c.unrestorable()))
	gauge(wantedMetric, wanted)
	gauge(votersMetric, voters)
	gauge(raisedMetric, generations)
	out <- prometheus.MustNewConstMetric(ageMetric, prometheus.GaugeValue, oldest.Seconds())

	drained, maintenance := c.Store.CachedSettings().Drained, c.Store.CachedSettings().Maintenance
	all, silent, lost, room := map[fleet.Zone]int{}, map[fleet.Zone]int{}, map[fleet.Zone]int{}, map[fleet.Zone]int{}
	unwell := map[detect.Health]map[fleet.Zone]int{detect.Sick: {}, detect.Failing: {}}
	for _, m := range view.Machines {
		all[m.Zone]++
		if health := view.Verdict.Of(m.Site()); health != detect.Well {
			unwell[health][m.Zone]++
		}
		if m.Slow != "" {
			gauge(slowMetric, 1, string(m.Zone), string(m.ID))
		}
		if m.Silent {
			silent[m.Zone]++
			lost[m.Zone] += oneIf(!m.Site().Among(drained) && !maintenance.Covers(m.ID, time.Now()))
		} else if !m.Site().Among(drained) {
			room[m.Zone] += m.Capacity - m.Volumes
		}
	}
	for zone := range all {
		for health, in := range unwell {
			gauge(unwellMetric, in[zone], string(zone), string(health))
		}
		gauge(machinesMetric, all[zone]-silent[zone], string(zone), "live")
		gauge(machinesMetric, silent[zone], string(zone), "silent")
		gauge(lostMetric, lost[zone], string(zone))
		gauge(roomMetric, room[zone], string(zone))
	}
	gauge(endMetric, int(c.Authority.Ends().Unix()), "authority", "")
	c.Callers.collect(time.Now(), gauge)
	collectBytes(view, gauge)
	gauge(toCopyMetric, int(c.copyingLeft(api.Status{At: time.Now()}, view.Clusters, records).bytes))
	collectTenants(view.Clusters, records, c.unrestorable(), gauge)
	for resource, steps := range view.Waiting {
		gauge(waitingMetric, steps, resource)
	}
	gauge(operatorsMetric, len(view.Operators))
	gauge(schedulerMetric, oneIf(view.SchedulerSilent))
	gauge(wardensMetric, len(view.Wardens.Ready)-max(1, view.Wardens.Quorum))
	gauge(fenceMetric, oneIf(view.Wardens.CanFence))
	gauge(pausedMetric, oneIf(c.Store.CachedSettings().Pause.Active(time.Now())))
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}
