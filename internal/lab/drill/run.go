package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/contender"
	"requorum/internal/lab/drill/history"
	"requorum/internal/lab/drill/hostmeter"
	"requorum/internal/lab/drill/report"
	"requorum/internal/lab/drill/traffic"
	"requorum/internal/lab/sim"
	"requorum/internal/wire/access"
)

const (
	// fanOut bounds the clusters that are prepared, or read back, at once.
	fanOut      = 24
	downTimeout = time.Minute
)

// Options say how to run a scenario.
type Options struct {
	// Seed replaces the fleet's, and draws the traffic.
	Seed uint64
	// Contender is empty for Requorum.
	Contender string
	// Dir is where to start the fleet. It defaults to a new temporary directory.
	Dir string
	// Binary defaults to this executable.
	Binary string
	// StockClient gives the clients etcd's default settings.
	StockClient bool
	// Keep leaves the directory, with its logs and each cluster's history.
	Keep bool
	// Attach drills the fleet that is running in Dir, and leaves it running.
	Attach bool
	// LoadOnly ends the run, with no report, once that fleet has the scenario's data.
	LoadOnly bool
	// Shard, of Shards, takes every so-manyth cluster. Shard 0 injects the faults, unless Outside
	// says that something else does, on the scenario's clock.
	Shard, Shards int
	Outside       bool
	// Start is when the traffic begins. It defaults to as soon as the data is loaded.
	Start time.Time
	// AskStart, if set, is called once everything is ready, and gives Start. Shards take very different times to get there.
	AskStart func(context.Context) (time.Time, error)
	// Log is told what is happening, a line at a time.
	Log func(string)
	// Settled, if set, is called when the traffic has stopped and the fleet still runs. Its error fails the run.
	Settled func(context.Context, *Drill) error
}

// Drill is a scenario being run. A test's own faults use its exported parts.
type Drill struct {
	starvation
	// Fleet is nil if the fleet is not simulated.
	Fleet *sim.Fleet
	// Admin is nil when another contender runs.
	Admin *access.Client

	scenario Scenario
	options  Options
	subject  subject
	// rival is the subject, if that is not Requorum.
	rival    *contender.Contender
	told     sync.Once
	epoch    time.Time
	clusters []*cluster
	byName   map[fleet.ClusterName]*cluster
	meter    meter
	hardware report.Hardware
	// crowds is nil if no cluster has one.
	crowds *traffic.Crowds
	// aborted is set if a step failed, so that no outcome can be expected.
	aborted bool
	// awaited are the other shards' clusters that should end at full size, and have not been seen so.
	awaited []fleet.ClusterName
	// original are the processes before any fault.
	original []sim.Process
	// groups is the directory of the machines' control groups, if their memory is limited.
	groups string

	// mu guards what follows, and each cluster's state.
	mu sync.Mutex
	// first and last are when the first and the latest fault were injected.
	first, last history.Window
	events      []report.Event
	problems    []string
	// samples are this host's, from around the first fault.
	samples []hostmeter.Sample
}

// Run runs a scenario to its verdict. An error means that there is none: the fleet did not start,
// or ctx ended. Either way, no process that it started is left.
func Run(ctx context.Context, sc Scenario, o Options) (r *report.Report, err error) {
	sc.Steady, sc.Grace, sc.Fleet.Seed = cmp.Or(sc.Steady, DefaultSteady), cmp.Or(sc.Grace, DefaultGrace), o.Seed
	o.Shards, o.Contender = max(o.Shards, 1), cmp.Or(o.Contender, report.Requorum)
	if o.Log == nil {
		o.Log = func(string) {}
	}
	if err := cmp.Or(sc.Check(), o.check(&sc)); err != nil {
		return nil, err
	}
	d := &Drill{scenario: sc, options: o, byName: map[fleet.ClusterName]*cluster{}, problems: []string{}}
	if !o.Attach {
		if d.options.Dir, err = newDir(o.Dir); err != nil {
			return nil, err
		}
	}
	defer func() { err = errors.Join(err, d.cleanUp(ctx), d.removeGroups()) }()
	if err := d.start(ctx); err != nil {
		return nil, err
	}
	if err := d.confine(ctx); err != nil {
		return nil, err
	}
	if err := d.prepare(ctx); err != nil || o.LoadOnly {
		return nil, err
	}
	length := d.exercise(ctx)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	if o.Settled != nil {
		if err := o.Settled(ctx, d); err != nil {
			d.problem("%v", err)
		}
	}
	r = d.judge(ctx, length)
	return r, context.Cause(ctx)
}

func (o Options) check(sc *Scenario) error {
	simple := !slices.ContainsFunc(sc.Faults, func(s Step) bool { return s.When != "" || !s.byPerson() && (!s.simulated() || s.perCluster()) })
	timed := !slices.ContainsFunc(sc.Faults, func(s Step) bool { return s.simulated() && (s.At < leastCalm || s.After != 0) })
	hasStart := !o.Start.IsZero() || o.AskStart != nil
	switch {
	case o.Shard < 0 || o.Shard >= o.Shards || o.Shards > len(sc.Fleet.Clusters):
		return fleet.Refuse(fleet.Invalid, "there is no shard %d/%d of %d clusters; shards count from 0", o.Shard, o.Shards, len(sc.Fleet.Clusters))
	case o.LoadOnly && (!o.Attach || hasStart):
		return fleet.Refuse(fleet.Invalid, "only loading the data needs a running fleet, and takes no start time")
	case (o.Shards > 1 || o.Outside) && !o.LoadOnly && (!o.Attach || !hasStart):
		return fleet.Refuse(fleet.Invalid, "shards and outside faults need a running fleet and a common start time")
	case (o.Shards > 1 || o.Outside) && !timed:
		return fleet.Refuse(fleet.Invalid, "with shards or outside faults, every fault needs `at`, of 1s or more, and none may have `after`")
	case o.Attach && !simple:
		return fleet.Refuse(fleet.Invalid, "a running fleet may span hosts, so it takes only the simulation's faults, on targets, and no `when`")
	case o.Attach && (o.Contender != report.Requorum || len(sc.OperatorFlags)+len(sc.AgentFlags) > 0):
		return fleet.Refuse(fleet.Invalid, "a running fleet has its operators already: it takes no contender and no operator flags")
	case o.Contender != report.Requorum && sc.Memory != Memory{}:
		return fleet.Refuse(fleet.Invalid, "the drill can't limit the memory of another contender's machines")
	case o.Contender != report.Requorum:
		return checkContender(o.Contender, sc)
	}
	return nil
}

// newDir returns an empty directory. It refuses one with anything in it, since it will be removed.
func newDir(dir string) (string, error) {
	if dir == "" {
		return os.MkdirTemp("", "requorum-drill-")
	}
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return "", fleet.Refuse(fleet.Invalid, "%s is not empty", dir)
	}
	return dir, os.MkdirAll(dir, 0o700)
}

func (d *Drill) logf(format string, args ...any) { d.options.Log(fmt.Sprintf(format, args...)) }

func (d *Drill) cleanUp(ctx context.Context) error {
	for _, c := range d.clusters {
		if c.tenant != nil {
			c.tenant.Close()
		}
	}
	if d.crowds != nil {
		d.crowds.Close()
	}
	if d.subject != nil {
		d.subject.Close()
	}
	if d.options.Attach {
		return nil
	}
	if d.Fleet != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), downTimeout)
		defer cancel()
		if err := d.Fleet.Down(ctx); err != nil {
			return fmt.Errorf("stopping the fleet in %s: %w", d.options.Dir, err)
		}
	}
	if d.options.Keep {
		d.logf("the logs and histories are in %s", d.options.Dir)
		return nil
	}
	return os.RemoveAll(d.options.Dir)
}

// each calls do for the clusters, a bounded number at a time, until one fails.
func each(ctx context.Context, clusters []*cluster, limit int, do func(context.Context, *cluster) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for _, c := range clusters {
		group.Go(func() error { return do(ctx, c) })
	}
	return group.Wait()
}

// prepare connects this shard's clusters and preloads them.
func (d *Drill) prepare(ctx context.Context) error {
	sc, began := &d.scenario, time.Now()
	rates, data := traffic.Rates(sc.Writes, len(sc.Fleet.Clusters), d.options.Seed), int64(0)
	busiest := traffic.Busiest(len(rates), d.options.Seed)
	for i, spec := range sc.Fleet.Clusters {
		if i%d.options.Shards == d.options.Shard {
			c := &cluster{spec: spec, group: sc.groupOf(spec.Name), rate: rates[i], crowd: sc.crowdAt(slices.Index(busiest, i)), down: map[fleet.VolumeID]bool{}}
			d.clusters, d.byName[spec.Name], data = append(d.clusters, c), c, data+c.group.Data
		} else if sc.groupOf(spec.Name).Outcome == Serves {
			d.awaited = append(d.awaited, spec.Name)
		}
	}
	d.logf("loading %s into %d clusters", humanize.Bytes(uint64(data)), len(d.clusters))
	if err := d.awaitHealthy(ctx); err != nil {
		return err
	}
	members := membersByCluster(d.original)
	err := each(ctx, d.clusters, fanOut, func(ctx context.Context, c *cluster) (err error) {
		config := traffic.Config{
			Cluster: c.spec.Name, Seed: d.options.Seed, Writes: c.rate, PreloadBytes: c.group.Data,
			ProbeEvery: traffic.ProbeEvery(len(sc.Fleet.Clusters)), SpyEvery: sc.SpyEvery, Stock: d.options.StockClient,
		}
		if c.at, err = d.subject.Connect(ctx, c.spec.Name); err == nil {
			config.Endpoints = c.at.Endpoints
			config.TLS, err = c.at.TLS()
		}
		if err != nil {
			return fmt.Errorf("%s: %w", c.spec.Name, err)
		}
		for _, p := range members[c.spec.Name] {
			config.Members = append(config.Members, p.ClientURL)
		}
		if c.tenant, err = traffic.Connect(config); err != nil {
			return err
		}
		if c.group.Aged {
			if err := c.tenant.Age(ctx); err != nil {
				return err
			}
		}
		return c.tenant.Prepare(ctx)
	})
	if err != nil {
		return err
	}
	if d.options.LoadOnly { // repairs may be paused meanwhile, so the fleet need not be well
		d.logf("loaded in %s", report.Seconds(time.Since(began)))
		return nil
	}
	if err := d.gatherCrowds(ctx); err != nil {
		return err
	}
	if err := cmp.Or(d.limitMemory(), d.subject.Arm(ctx)); err != nil {
		return err
	}
	if err := d.awaitHealthy(ctx); err != nil {
		return err
	}
	d.logf("loaded in %s", report.Seconds(time.Since(began)))
	if names := d.strayed(); len(names) > 0 {
		d.logf("%d clusters no longer lie where their layouts say, such as %s", len(names), names[0])
	}
	d.measureHardware(ctx)
	return d.awaitStart(ctx)
}

// awaitStart sets the epoch, and returns when it has come.
func (d *Drill) awaitStart(ctx context.Context) (err error) {
	if ask := d.options.AskStart; ask != nil {
		d.logf("ready for the start time")
		if d.options.Start, err = ask(ctx); err != nil {
			return err
		}
	}
	// Add keeps the monotonic clock, which a time that was typed lacks.
	d.epoch = time.Now()
	if !d.options.Start.IsZero() {
		if d.epoch.After(d.options.Start) {
			return fmt.Errorf("the data was loaded %s after the start time; it stays loaded, so run again with a new one", report.Seconds(d.epoch.Sub(d.options.Start)))
		}
		d.epoch = d.epoch.Add(d.options.Start.Sub(d.epoch))
		d.logf("the traffic starts in %s", report.Seconds(-d.now()))
	}
	return sleep(ctx, -d.now())
}

// exercise sends the traffic and runs the timeline, until the fleet has settled.
func (d *Drill) exercise(ctx context.Context) time.Duration {
	running, stop := context.WithCancel(ctx)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop()
	d.fed, d.feed = context.WithCancel(ctx)
	defer d.Feed()
	for _, c := range d.clusters {
		wg.Go(func() { c.tenant.Run(running, d.epoch) })
		if every := d.scenario.CompactEvery; every > 0 {
			wg.Go(func() { c.tenant.KeepCompacting(running, every) })
		}
	}
	wg.Go(func() { d.observe(running) })
	wg.Go(func() { d.runCrowds(running) })
	wg.Go(func() { d.meterHost(running) })
	wg.Go(func() { d.watchOwnHost(running) })
	for i, s := range d.scenario.Faults {
		if err := d.step(ctx, s); err != nil {
			d.aborted = true
			d.problem("step %d, %s: %v", i+1, s, err)
			return d.now()
		}
	}
	d.starving.Wait()
	d.settle(ctx)
	return d.now()
}

func (d *Drill) now() time.Duration { return time.Since(d.epoch) }

func (d *Drill) problem(format string, args ...any) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.problems = append(d.problems, fmt.Sprintf(format, args...))
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(d):
		return nil
	}
}

// poll calls check until it returns nil, and returns its last complaint once the grace is over.
func (d *Drill) poll(ctx context.Context, every time.Duration, check func() error) error {
	for deadline := time.Now().Add(d.scenario.Grace); ; {
		err := check()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("after %s, %w", d.scenario.Grace, err)
		}
		if err := sleep(ctx, every); err != nil {
			return err
		}
	}
}

func (d *Drill) group(name string) []*cluster {
	return slices.DeleteFunc(slices.Clone(d.clusters), func(c *cluster) bool { return !inGroup(c.spec.Name, name) })
}

// Clusters lists a group's clusters; all of them for "".
func (d *Drill) Clusters(group string) (names []fleet.ClusterName) {
	for _, c := range d.group(group) {
		names = append(names, c.spec.Name)
	}
	return names
}

// Client returns a client of the cluster's stable address. What it does is not recorded, and it
// must leave the keys under drill/ and preload/ alone.
func (d *Drill) Client(name fleet.ClusterName) *clientv3.Client { return d.byName[name].tenant.Client }

// Dir is the fleet's directory, for a test that runs commands on it.
func (d *Drill) Dir() string { return d.options.Dir }
