package drill

import (
	"cmp"
	"context"
	"errors"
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

// When another process injects a fault, this one lists the members that much before it is due, and
// takes it to be done that much after.
const outsideMargin = 2 * time.Second

// outsideSkew is how long after it is due such a fault is looked for with extra probes.
const outsideSkew = 300 * time.Millisecond

// leastCalm is how long the traffic runs before any step. A run fails if nothing was answered before
// its first fault, and a step with no time of its own would race the first request.
const leastCalm = time.Second

func (d *Drill) injects() bool { return d.options.Shard == 0 && !d.options.Outside }

func (d *Drill) step(ctx context.Context, s Step) error {
	if s.simulated() && !d.injects() {
		return d.account(ctx, s)
	}
	if s.Do == Kill && d.options.Shards > 1 {
		return d.killOnTime(ctx, s)
	}
	if d.canPrepare(s) {
		return d.killPrepared(ctx, s)
	}
	if err := sleep(ctx, max(s.At, leastCalm)-d.now()); err != nil {
		return err
	}
	clusters := d.group(s.Group)
	if s.When != "" && s.perCluster() && s.Do != Swap {
		return each(ctx, clusters, len(clusters), func(ctx context.Context, c *cluster) error {
			return d.act(ctx, s, []*cluster{c})
		})
	}
	return d.act(ctx, s, clusters)
}

// act waits for the first of the clusters to reach the step's phase, and then carries it out.
func (d *Drill) act(ctx context.Context, s Step, clusters []*cluster) error {
	what := s.String()
	if s.When != "" {
		name, reached, err := d.awaitFirst(ctx, clusters, s.When)
		if err != nil {
			return err
		}
		what += fmt.Sprintf(" (%s was at %s)", name, reached)
	}
	if err := sleep(ctx, s.After); err != nil {
		return err
	}
	if s.Do == WhatIf {
		return d.checkForecast(ctx, s.Target, s.Volumes)
	}
	if s.byPerson() {
		err := each(ctx, clusters, fanOut, func(ctx context.Context, c *cluster) error { return d.attend(ctx, s, c) })
		d.note(d.now(), what)
		return err
	}
	var (
		running []sim.Process
		hit     map[*cluster][]Member
		err     error
	)
	if s.Do != "" && s.perCluster() {
		hit, running, err = d.choose(ctx, s, clusters)
	} else {
		running, err = d.running(ctx)
	}
	if err != nil {
		return err
	}
	d.meter.begin(ctx, d.Fleet, running)
	when, done := history.Window{From: d.now()}, d.strike()
	d.note(when.From, what)
	var victims []fleet.VolumeID
	// Ending a zone's processes takes seconds. It is as good as dead once they have stopped, and is timed from then.
	stopsFirst := s.Do == Kill && !s.perCluster() && d.rival == nil
	switch {
	case stopsFirst:
		victims, err = stopped(s, running, []string{s.Target}), d.Fleet.Pause(ctx, s.Target, untilKilled(s.Volumes))
	case s.Func != nil:
		err = s.Func(ctx, d)
	case s.Each != nil:
		err = each(ctx, clusters, len(clusters), func(ctx context.Context, c *cluster) error { return s.Each(ctx, d, c.spec.Name) })
	case s.simulated():
		victims, err = d.simulate(ctx, s, running, hit)
	case s.Do == Stutter:
		victims, err = stutter(ctx, s, running, hit)
	case s.Do == Starve:
		err = d.starve(ctx, s, running, hit)
	case s.Do == Signal:
		victims, err = signal(s, running, hit)
	default:
		victims, err = d.damage(s, clusters, running, hit)
	}
	if struck := d.Fleet.Struck(s.Target); !struck.IsZero() && (s.Do == Kill || s.Do == Pause) {
		when.From = max(when.From, struck.Sub(d.epoch))
	}
	when.To = d.now()
	done()
	if stopsFirst && err == nil {
		_, err = d.simulate(ctx, s, running, hit)
	}
	if s.Do != Save {
		d.injected(s, running, victims, when)
	}
	return err
}

// untilKilled keeps volumes that are about to be lost from being read meanwhile.
func untilKilled(volumes sim.Volumes) sim.Volumes {
	if volumes == sim.Lose {
		return sim.Unreachable
	}
	return cmp.Or(volumes, sim.Keep)
}

// strike starts every cluster's extra probes, for a fault that is injected until done is called.
func (d *Drill) strike() (done func()) {
	d.noteGenerations()
	tenants := make([]*traffic.Tenant, len(d.clusters))
	for i, c := range d.clusters {
		tenants[i] = c.tenant
	}
	struck := traffic.StrikeAll(tenants)
	return func() {
		struck()
		if d.crowds != nil {
			d.crowds.Strike()
		}
	}
}

// noteGenerations comes before a fault, since the recovery can end before the injection does.
func (d *Drill) noteGenerations() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, c := range d.clusters {
		c.struckIn = c.view.Generation
	}
}

// running lists the processes before a fault. Asking a thousand hosts would delay the first fault,
// and load them as it strikes, so a running fleet is taken to be as it was.
func (d *Drill) running(ctx context.Context) ([]sim.Process, error) {
	if d.options.Attach && d.first.To == 0 {
		return d.original, nil
	}
	return d.processes(ctx)
}

// account notes a fault that another process injects.
func (d *Drill) account(ctx context.Context, s Step) error {
	if err := sleep(ctx, s.At-outsideMargin-d.now()); err != nil {
		return err
	}
	// Other steps have no victims, and no operator may be there to ask before one that ends a power cut.
	running := d.original
	if s.Do == Kill || s.Do == Pause {
		var err error
		if running, err = d.running(ctx); err != nil {
			return err
		} else if d.now() > s.At {
			return errors.New("the members could not be listed before the fault was due")
		}
	}
	d.meter.begin(ctx, d.Fleet, running)
	if err := sleep(ctx, s.At-d.now()); err != nil {
		return err
	}
	time.AfterFunc(outsideSkew, d.strike())
	d.note(s.At, s.String())
	d.injected(s, running, stopped(s, running, []string{s.Target}), history.Window{From: s.At, To: s.At + outsideMargin})
	return nil
}

// killOnTime tells the hosts of a kill before it is due. Every shard counts from when it is due, so the
// time that it takes to reach them all would otherwise pass for an outage.
func (d *Drill) killOnTime(ctx context.Context, s Step) error {
	if err := sleep(ctx, s.At-outsideMargin-d.now()); err != nil {
		return err
	}
	killed := make(chan error, 1)
	go func() { killed <- d.Fleet.KillAt(ctx, s.Target, cmp.Or(s.Volumes, sim.Keep), d.epoch.Add(s.At)) }()
	return errors.Join(d.account(ctx, s), <-killed)
}

func (d *Drill) note(at time.Duration, what string) {
	d.logf("%6.1f s  > %s", at.Seconds(), what)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.events = append(d.events, report.Event{At: report.Seconds(at), What: what})
}

// injected records a fault and its victims. It may have unblocked a cluster, so it ends each silence.
func (d *Drill) injected(s Step, running []sim.Process, victims []fleet.VolumeID, when history.Window) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.last = when
	if d.first.To == 0 {
		d.first = when
	}
	for _, c := range d.clusters {
		if !s.perCluster() || s.simulated() || inGroup(c.spec.Name, s.Group) {
			c.endSilence(when.From)
		}
	}
	d.harm(running, victims, when)
	if s.Live {
		d.last.To += noticeTime // its member may answer from memory for a while
	}
}

func (d *Drill) harm(running []sim.Process, victims []fleet.VolumeID, when history.Window) {
	members, hit := membersByCluster(running), map[fleet.ClusterName][]fleet.VolumeID{}
	for _, v := range victims {
		hit[v.Cluster()] = append(hit[v.Cluster()], v)
	}
	for name, victims := range hit {
		if c := d.byName[name]; c != nil {
			c.harm(members[name], victims, when)
		}
	}
}

// Harm runs a test's own fault, which stops the given members or spoils their volumes. The drill
// then knows whether their clusters lost quorum.
func (d *Drill) Harm(ctx context.Context, victims []Member, fault func() error) error {
	running, err := d.Fleet.Ps(ctx)
	if err != nil {
		return err
	}
	d.noteGenerations()
	from := d.now()
	err = fault()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.harm(running, volumesOf(victims), history.Window{From: from, To: d.now()})
	return err
}

func (c *cluster) endSilence(at time.Duration) {
	if n := len(c.silent); n > 0 {
		c.silent[n-1].To = min(c.silent[n-1].To, at)
	}
}

// stopped returns the members that a step on the targets stops.
func stopped(s Step, running []sim.Process, targets []string) (victims []fleet.VolumeID) {
	for _, p := range running {
		in := func(target string) bool { return within(p.Machine, target) }
		if (s.Do == Kill || s.Do == Pause) && p.Role == MemberProcess && slices.ContainsFunc(targets, in) {
			victims = append(victims, fleet.VolumeID(p.Name))
		}
	}
	return victims
}

// simulate injects one of the simulation's faults.
func (d *Drill) simulate(ctx context.Context, s Step, running []sim.Process, hit map[*cluster][]Member) ([]fleet.VolumeID, error) {
	targets, volumes := []string{s.Target}, cmp.Or(s.Volumes, sim.Keep)
	if s.perCluster() {
		targets = machinesOf(hit)
	}
	if d.rival != nil && s.Do == Kill {
		d.tellRival()
	}
	done := make(chan error, len(targets))
	for _, target := range targets {
		go func() {
			switch s.Do {
			case Kill:
				done <- d.Fleet.Kill(ctx, target, volumes)
			case Pause:
				done <- d.Fleet.Pause(ctx, target, volumes)
			case Revive:
				done <- errors.Join(d.Fleet.Revive(ctx, target), d.confineRevived(ctx, target))
			case Resume:
				done <- d.Fleet.Resume(ctx, target)
			case LosePackets:
				done <- d.Fleet.LosePackets(ctx, target, s.Percent, s.For)
			case DelayStatus:
				done <- d.Fleet.DelayStatus(ctx, target, s.By, s.For)
			default:
				done <- d.Fleet.Slow(ctx, s.Factor, s.For)
			}
		}()
	}
	var err error
	for range targets {
		err = errors.Join(err, <-done)
	}
	return stopped(s, running, targets), err
}

// attend does for one cluster what a person would.
func (d *Drill) attend(ctx context.Context, s Step, c *cluster) error {
	switch s.Do {
	case Override:
		return d.Override(ctx, c.spec.Name, s.ConfirmedStopped)
	case Rebalance:
		if err := d.rebalance(ctx, c); err != nil {
			return err
		}
	case AwaitBlocked:
		_, err := d.awaitBlocked(ctx, c)
		return err
	}
	return d.poll(ctx, d.lookEvery(), func() error {
		d.mu.Lock()
		defer d.mu.Unlock()
		if err := d.unsettled(c, Serves, c.tenant.Probes()); err != nil || !c.view.MirrorsDue {
			return err
		}
		return c.lacksMirrors()
	})
}

// awaitBlocked returns the plan of a cluster that is shown as blocked, and begins its silence.
func (d *Drill) awaitBlocked(ctx context.Context, c *cluster) (plan message.Assessment, err error) {
	err = d.poll(ctx, d.lookEvery(), func() (err error) {
		d.mu.Lock()
		state := c.view.State
		d.mu.Unlock()
		if state != message.Blocked {
			return fmt.Errorf("%s should be blocked, and is %s", c.spec.Name, state)
		}
		if plan, err = d.Admin.Assess(ctx, c.spec.Name); err == nil && plan.Block == nil {
			err = fmt.Errorf("%s is listed as blocked, and its plan is %s", c.spec.Name, plan.Verdict)
		}
		return err
	})
	if err != nil {
		return plan, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	c.guarantee = &report.Guarantee{Index: plan.GuaranteedIndex, Revision: plan.GuaranteedRevision}
	if n := len(c.silent); n == 0 || c.silent[n-1].To != history.Never {
		c.silent = append(c.silent, history.Window{From: d.last.To, To: history.Never})
	}
	return plan, nil
}

// Override waits until a cluster is blocked, accepts its plan, and tells the checker what may be lost.
func (d *Drill) Override(ctx context.Context, name fleet.ClusterName, confirmedStopped bool) error {
	c := d.byName[name]
	var final error
	err := d.poll(ctx, d.lookEvery(), func() error {
		plan, err := d.awaitBlocked(ctx, c)
		final = err
		if err != nil {
			return nil
		}
		from := d.now()
		// A refusal means that the evidence has changed, so the plan is read again.
		given, err := access.Change(ctx, d.Admin, api.GiveOverride, message.OverrideRequest{
			Cluster: name, Plan: plan.Block.Plan, Reason: "drill " + d.scenario.Name, ConfirmedStopped: confirmedStopped, AcceptDamage: plan.Block.Altered,
		})
		if err != nil {
			return err
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		c.endSilence(from)
		c.overrides = append(c.overrides, history.Override{Generation: given.Generation, Guaranteed: plan.GuaranteedRevision})
		return nil
	})
	return cmp.Or(final, err)
}
