package drill

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/drill/history"
	"requorum/internal/lab/drill/report"
	"requorum/internal/lab/drill/traffic"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
)

const (
	// noticeTime is how long an operator may go on calling a cluster healthy after a fault.
	noticeTime     = 3 * time.Second
	looksPerSecond = 10
	viewTimeout    = 5 * time.Second
	// progressEvery is the least time between two lines of progress.
	progressEvery = 2 * time.Second
)

// cluster is what the drill did to one cluster, and has seen of it.
type cluster struct {
	spec   fleet.Spec
	group  Group
	rate   float64
	crowd  int
	at     access.Tenant
	tenant *traffic.Tenant

	// down has the members that faults have hit since it was last whole.
	down            map[fleet.VolumeID]bool
	hit, lostQuorum bool
	// fault is the one that took its quorum, or else the first that hit it. harmed is the end of the latest.
	fault  history.Window
	harmed time.Duration
	chosen []Member

	// view is the subject's word as of viewed. wholeSince is Never unless that says whole.
	view               message.Summary
	viewed, wholeSince time.Duration
	// onTwoVoters is how long that word has been that it had only two, as of the look at looked.
	onTwoVoters, looked time.Duration
	// secondVoter is when that word first gave it two voters in a later generation, or zero.
	secondVoter time.Duration
	// mirroredSince is Never unless that word says that it is whole, with the mirrors that it should have.
	mirroredSince time.Duration
	// initial is its generation before the drill, and before is that before the current incident.
	initial, before fleet.Generation
	// struckIn is that as the latest fault began.
	struckIn fleet.Generation

	guarantee *report.Guarantee
	overrides []history.Override
	silent    []history.Window
	// probes are those up to the end of the run. Later ones are checked, and not timed.
	probes []history.Op
}

func membersByCluster(processes []sim.Process) map[fleet.ClusterName][]sim.Process {
	members := map[fleet.ClusterName][]sim.Process{}
	for _, p := range processes {
		if p.Role == MemberProcess {
			members[fleet.ClusterName(p.Cluster)] = append(members[fleet.ClusterName(p.Cluster)], p)
		}
	}
	return members
}

// harm notes that a fault hit some of the members that were running just before it.
func (c *cluster) harm(running []sim.Process, victims []fleet.VolumeID, when history.Window) {
	if len(victims) == 0 {
		return
	}
	if len(c.down) == 0 {
		c.before = c.struckIn
	}
	for _, v := range victims {
		c.down[v] = true
	}
	sound := 0
	for _, p := range running {
		if !p.Paused && !c.down[fleet.VolumeID(p.Name)] {
			sound++
		}
	}
	lost := sound <= c.spec.Members/2
	if !c.hit || lost && !c.lostQuorum {
		c.fault = when
	}
	c.hit, c.lostQuorum, c.harmed = true, c.lostQuorum || lost, when.To
}

// see takes in the subject's word on the cluster.
func (c *cluster) see(s message.Summary, now time.Duration) {
	if c.view.OnTwoVoters && c.hit {
		c.onTwoVoters += now - c.looked
	}
	c.view, c.viewed, c.looked = s, now-s.Age, now
	if c.lostQuorum && c.secondVoter == 0 && s.Generation > c.initial && s.Voters >= 2 {
		c.secondVoter = now
	}
	c.mirroredSince = min(c.mirroredSince, now)
	if s.MirrorsDue || s.State != message.Healthy {
		c.mirroredSince = history.Never
	}
	if s.State != message.Healthy || s.Voters < c.spec.Members {
		c.wholeSince = history.Never
		return
	}
	c.wholeSince = min(c.wholeSince, now)
	if c.whole() {
		clear(c.down)
	}
}

// whole reports whether it is at full size, by a word too recent to predate its last fault.
func (c *cluster) whole() bool {
	return c.wholeSince != history.Never && (!c.hit || c.viewed > c.harmed+noticeTime)
}

func (d *Drill) look(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, viewTimeout)
	defer cancel()
	summaries, err := d.subject.Clusters(ctx)
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range summaries {
		if c := d.byName[s.Name]; c != nil {
			c.see(s, d.now())
		}
	}
	return err
}

// othersWhole says which of the other shards' clusters is still being repaired. A shard that ended before them would take its
// traffic away, and reading its data back would load the disks that their repair needs.
func (d *Drill) othersWhole(ctx context.Context) error {
	if len(d.awaited) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, viewTimeout)
	defer cancel()
	summaries, err := access.Read(ctx, d.Admin, api.GetSummaries, d.awaited)
	if err != nil {
		return err
	}
	d.awaited = nil
	for _, s := range summaries {
		if s.State != message.Healthy {
			d.awaited, err = append(d.awaited, s.Name), fmt.Errorf("%s is not at full size", s.Name)
		}
	}
	return err
}

// awaitHealthy keeps the traffic from starting on a fleet that is still busy with something else.
func (d *Drill) awaitHealthy(ctx context.Context) error {
	var stranger error
	mirrors := mirrorWait{}
	err := d.poll(ctx, d.lookEvery(), func() (err error) {
		if err := d.look(ctx); err != nil {
			return err
		}
		if i := slices.IndexFunc(d.clusters, func(c *cluster) bool { return c.view.State == "" }); i >= 0 {
			stranger = fleet.Refuse(fleet.NotFound, "the fleet has no cluster called %s", d.clusters[i].spec.Name)
			return nil
		}
		if d.original, err = d.processes(ctx); err != nil {
			return err
		}
		members := membersByCluster(d.original)
		for _, c := range d.clusters {
			if n := len(members[c.spec.Name]); n != c.spec.Members {
				delete(mirrors, c)
				return fmt.Errorf("%s has %d processes before any fault, and the scenario gives it %d members", c.spec.Name, n, c.spec.Members)
			}
			if c.view.State != message.Healthy {
				delete(mirrors, c)
				return fmt.Errorf("%s is %s before any fault", c.spec.Name, c.view.State)
			}
			c.initial, c.before, c.viewed, c.wholeSince = c.view.Generation, c.view.Generation, 0, 0
		}
		if due := mirrors.stillDue(d.clusters, d.options.Shards); len(due) > 0 {
			return fmt.Errorf("%s lacks its mirrors before any fault", due[0].spec.Name)
		}
		return nil
	})
	return cmp.Or(stranger, err)
}

// lookEvery grows with the shards, so that together they are no load on the operators.
func (d *Drill) lookEvery() time.Duration {
	return max(traffic.ProbeEvery(len(d.scenario.Fleet.Clusters)), time.Duration(d.options.Shards)*time.Second/looksPerSecond)
}

// observe follows the subject's view until ctx ends, and tells of progress.
func (d *Drill) observe(ctx context.Context) {
	var said string
	var saidAt time.Duration
	for sleep(ctx, d.lookEvery()) == nil {
		if d.hushed() {
			continue
		}
		_ = d.look(ctx) // a scenario may stop every operator; the view then just ages
		d.meter.sample()
		if d.now() < saidAt+progressEvery {
			continue
		}
		if line := d.progress(); line != said && line != "" && ctx.Err() == nil {
			said, saidAt = line, d.now()
			d.logf("%6.1f s  %s", saidAt.Seconds(), line)
		}
	}
}

// progress is empty just after a fault, when the last probes don't show it yet.
func (d *Drill) progress() string {
	var writable, whole, renewed, blocked int
	for _, c := range d.clusters {
		if c.tenant.Writable() {
			writable++
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if n := len(d.events); n > 0 && d.now() < time.Duration(d.events[n-1].At)+progressEvery/2 {
		return ""
	}
	for _, c := range d.clusters {
		if c.whole() {
			whole++
		}
		if c.view.Generation > c.initial {
			renewed++
		}
		if c.view.State == message.Blocked {
			blocked++
		}
	}
	return fmt.Sprintf("%d of %d writable, %d at full size, %d in a new generation, %d blocked", writable, len(d.clusters), whole, renewed, blocked)
}

// unsettled says how a cluster falls short of an outcome, apart from its mirrors, or returns nil. The caller holds d.mu.
func (d *Drill) unsettled(c *cluster, outcome Outcome, probes []history.Op) error {
	steady := history.Total(history.Outages(probes, d.last, d.scenario.Steady)) != history.Never
	quiet := d.now() - d.scenario.Steady
	blocked := c.view.State == message.Blocked && quiet > d.last.To &&
		!slices.ContainsFunc(probes, func(p history.Op) bool { return p.Answered && p.End > quiet })
	switch {
	case blocked && (outcome == Blocked || outcome == Either):
		return nil
	case outcome == Blocked:
		return fmt.Errorf("%s should be blocked, and is %s", c.spec.Name, c.view.State)
	case !steady:
		return fmt.Errorf("%s is not steadily writable, and is shown as %s", c.spec.Name, c.view.State)
	case outcome != Degraded && !c.whole():
		return fmt.Errorf("%s is not at full size: it is %s with %d of %d voters", c.spec.Name, c.view.State, c.view.Voters, c.spec.Members)
	}
	return nil
}

// survey takes every cluster's probes so far, and says which fall short of their outcomes.
func (d *Drill) survey(mirrors mirrorWait) (short []error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, c := range d.clusters {
		c.probes = c.tenant.Probes()
		if err := d.unsettled(c, c.group.Outcome, c.probes); err != nil {
			short = append(short, err)
			delete(mirrors, c)
		}
	}
	if len(short) > 0 {
		return short
	}
	for _, c := range mirrors.stillDue(d.clusters, d.options.Shards) {
		if c.group.Outcome != Degraded && c.view.State != message.Blocked {
			short = append(short, c.lacksMirrors())
		}
	}
	return short
}

// settle waits until every cluster has reached its outcome, or the grace is over.
func (d *Drill) settle(ctx context.Context) {
	mustBlock := slices.DeleteFunc(d.group(""), func(c *cluster) bool { return c.group.Outcome != Blocked })
	if err := each(ctx, mustBlock, fanOut, func(ctx context.Context, c *cluster) error {
		_, err := d.awaitBlocked(ctx, c)
		return err
	}); err != nil {
		d.problem("%v", err)
		return
	}
	var short []error
	mirrors := mirrorWait{}
	settled := func() error {
		short = d.survey(mirrors)
		if d.rival != nil && d.rival.Err() != nil {
			return nil // there is nothing more to wait for
		}
		if len(short) > 0 {
			return short[0]
		}
		return d.othersWhole(ctx) // which is for their own shards to report
	}
	if d.poll(ctx, 2*d.lookEvery(), settled) == nil && d.scenario.Linger > 0 && sleep(ctx, d.scenario.Linger) == nil {
		clear(mirrors)
		_ = d.poll(ctx, 2*d.lookEvery(), settled) // short has the detail
	}
	if d.rival != nil && d.rival.Err() != nil {
		d.problem("the script gave up: %v", d.rival.Err())
	}
	for _, err := range short {
		d.problem("%s after the last fault, %v", report.Seconds(d.now()-d.last.To), err)
	}
}
