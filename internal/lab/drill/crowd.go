package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"slices"
	"time"

	"requorum/internal/lab/drill/report"
	"requorum/internal/lab/drill/traffic"
)

const maxCrowd = 100_000

// Crowd gives each of so many clusters so many more clients. A scenario's first goes to its busiest clusters, the second to the
// next busiest, and so on. One that names no number of clusters takes all the rest.
type Crowd struct{ Clusters, Clients int }

func readCrowd(v value) (c Crowd) {
	v.Mapping(fields{
		"clusters": func(v value) { c.Clusters = v.Integer(1, math.MaxInt32) },
		"clients":  func(v value) { c.Clients = v.Integer(1, maxCrowd) },
	})
	return c
}

func (sc *Scenario) checkCrowds() error {
	left := len(sc.Fleet.Clusters)
	for _, c := range sc.Crowds {
		switch {
		case c.Clients < 1:
			return errors.New("a crowd needs a number of clients")
		case c.Clusters > left || left == 0:
			return fmt.Errorf("the crowds take more clusters than the fleet's %d", len(sc.Fleet.Clusters))
		case c.Clusters == 0:
			left = 0
		}
		left -= c.Clusters
	}
	return nil
}

// crowdAt returns the size of a cluster's crowd, by its place among the busiest, which counts from zero.
func (sc *Scenario) crowdAt(rank int) int {
	for _, c := range sc.Crowds {
		if c.Clusters == 0 || rank < c.Clusters {
			return c.Clients
		}
		rank -= c.Clusters
	}
	return 0
}

// gatherCrowds starts the crowds' process, if this shard has a crowd, and returns once all of its clients have connected.
func (d *Drill) gatherCrowds(ctx context.Context) (err error) {
	crowded := slices.DeleteFunc(slices.Clone(d.clusters), func(c *cluster) bool { return c.crowd == 0 })
	if len(crowded) == 0 {
		return nil
	}
	if d.crowds, err = traffic.StartCrowds(exec.Command(cmp.Or(d.options.Binary, "/proc/self/exe"), "drill", "crowds")); err != nil {
		return err
	}
	return each(ctx, crowded, fanOut, func(ctx context.Context, c *cluster) error {
		return d.crowds.Gather(ctx, traffic.CrowdConfig{Cluster: c.spec.Name, At: c.at, Clients: c.crowd, Seed: d.options.Seed})
	})
}

func (d *Drill) runCrowds(ctx context.Context) {
	if d.crowds == nil {
		return
	}
	if err := d.crowds.Run(ctx); err != nil {
		d.problem("the crowds' process failed: %v", err)
	}
}

// judgeCrowd adds what a cluster's crowd saw to its result.
func (d *Drill) judgeCrowd(ctx context.Context, c *cluster, r *report.Cluster) {
	if c.crowd == 0 {
		return
	}
	saw, err := d.crowds.Result(ctx, traffic.CrowdCheck{Cluster: c.spec.Name, Writable: c.tenant.Writable()})
	if err != nil {
		d.problem("the writes of %s's crowd could not be read back: %v", c.spec.Name, err)
	}
	r.Crowd = report.Crowd{Clients: saw.Clients, Behind: report.Seconds(saw.Behind), Writes: saw.Writes, Retried: saw.Retried, Failed: saw.Failed, LeasesLost: saw.LeasesLost}
	if len(c.overrides) > 0 { // which may discard writes, and ends every watch and lease
		return
	}
	r.Findings, r.Lost, r.Acknowledged = append(r.Findings, saw.Findings...), r.Lost+saw.Lost, r.Acknowledged+saw.Writes-saw.Failed
	// A client renews its lease when a third of it has passed, so one more third leaves it time to come back.
	if saw.LeasesLost > 0 && r.Serves && time.Duration(r.Writable) < traffic.CrowdLease/3 {
		d.problem("%d clients of %s gave their leases up, though it was writable after %s", saw.LeasesLost, c.spec.Name, r.Writable)
	}
}
