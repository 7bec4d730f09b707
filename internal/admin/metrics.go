package admin

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"requorum/internal/api"
	"requorum/internal/pki"
)

// Metrics serves /metrics to viewers and admins. Serve it with rpc.Serve, which checks certificates.
func Metrics(deps Deps) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{deps}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	metrics, mux := promhttp.HandlerFor(registry, promhttp.HandlerOpts{}), http.NewServeMux()
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, r *http.Request) {
		if caller, err := pki.IdentityOf(r.TLS.PeerCertificates[0]); err != nil || caller.Role != pki.Viewer && caller.Role != pki.Admin {
			http.Error(w, "metrics need a viewer's certificate", http.StatusForbidden)
			return
		}
		metrics.ServeHTTP(w, r)
	})
	return mux
}

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("requorum_"+name, help, labels, nil)
}

// No metric has a cluster or machine label: the number of series does not grow with the fleet.
var (
	readyMetric     = describe("ledger_loaded", "Whether this operator has read the ledger. Until then it has no other fleet metric.")
	clustersMetric  = describe("clusters", "Clusters by state.", "state")
	wantedMetric    = describe("members_wanted", "Members that the clusters' specs ask for.")
	votersMetric    = describe("voters", "Voters that are running and caught up.")
	raisedMetric    = describe("generations", "The sum of the clusters' generations. Each recovery raises it.")
	ageMetric       = describe("oldest_observation_seconds", "Age of the oldest observation behind any cluster's state.")
	machinesMetric  = describe("machines", "Machines by zone, and by whether they are live or silent.", "zone", "state")
	roomMetric      = describe("volume_room", "Further volumes that a zone's live machines can attach.", "zone")
	waitingMetric   = describe("waiting_steps", "Steps that admission holds back, by resource.", "resource")
	operatorsMetric = describe("operators", "Operators that this one knows to be able to work, itself included.")
	pausedMetric    = describe("fleet_paused", "Whether a person has paused the whole fleet.")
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
	n := api.Count(view.Clusters)
	for state, count := range map[api.State]int{
		api.Healthy: n.Healthy, api.Degraded: n.Degraded, api.Recovering: n.Recovering,
		api.Blocked: n.Blocked, api.Disputed: n.Disputed, api.Creating: n.Creating, api.Unknown: n.Unknown,
	} {
		gauge(clustersMetric, count, string(state))
	}
	var wanted, voters, generations int
	var oldest time.Duration
	for _, row := range view.Clusters {
		wanted, voters, generations, oldest = wanted+row.Members, voters+row.Voters, generations+int(row.Generation), max(oldest, row.Age)
	}
	gauge(wantedMetric, wanted)
	gauge(votersMetric, voters)
	gauge(raisedMetric, generations)
	out <- prometheus.MustNewConstMetric(ageMetric, prometheus.GaugeValue, oldest.Seconds())

	all, silent, room := map[string]int{}, map[string]int{}, map[string]int{}
	for _, m := range view.Machines {
		all[m.Zone]++
		if m.Silent {
			silent[m.Zone]++
		} else {
			room[m.Zone] += m.Capacity - m.Volumes
		}
	}
	for zone := range all {
		gauge(machinesMetric, all[zone]-silent[zone], zone, "live")
		gauge(machinesMetric, silent[zone], zone, "silent")
		gauge(roomMetric, room[zone], zone)
	}
	for resource, steps := range view.Waiting {
		gauge(waitingMetric, steps, resource)
	}
	gauge(operatorsMetric, len(view.Operators))
	gauge(pausedMetric, oneIf(c.Store.CachedSettings().Pause.Active(time.Now())))
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}
