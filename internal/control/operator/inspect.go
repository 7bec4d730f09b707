package operator

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/reconcile"
	"requorum/internal/wire/api"
)

// assessTimeout bounds an assessment by the cluster's owner, and each reading of a volume for one.
const assessTimeout = 5 * time.Second

// Overview is the whole fleet as the hints and the ledger's cache show it.
func (o *Operator) Overview() api.Overview { return o.overview(o.Summary) }

// glance is Overview without the mirrors that are due, which take a plan for each cluster once a machine has died.
func (o *Operator) glance() api.Overview { return o.overview(o.stateOf) }

func (o *Operator) overview(summarize func(fleet.Cluster) message.Summary) api.Overview {
	view := api.Overview{Operator: o.id, Operators: o.peers.living(), Clusters: []message.Summary{}, Waiting: map[string]int{}}
	view.SchedulerSilent, view.Away = !o.inventory.fresh(), o.peers.absences(view.Operators)
	if view.SchedulerSilent {
		view.Away = append(view.Away, api.Absence{Kind: "scheduler", Cause: "it gives " + string(o.id) + " no listing"})
	}
	view.Headroom = o.currentLine().describe()
	view.Wardens, view.Verdict = o.wardens.seen(), o.hints.judge.Verdict()
	view.Sidelined, view.FailedUpgrades = o.peers.sidelined(), o.crew.failedUpgrades(o.store.CachedRollout().Attempt)
	records := slices.Collect(o.store.Each)
	view.Clusters = slices.Grow(view.Clusters, len(records))
	for _, r := range records {
		row := summarize(r.Cluster)
		if row.State == message.Recovering && len(view.Operators) == 0 { // nobody is bringing it back, and its record may be out of date
			row.State = message.Unknown
		}
		view.Clusters = append(view.Clusters, row)
	}
	for id, m := range o.hints.machines() {
		view.Machines = append(view.Machines, api.MachineView{
			ID: id, Zone: m.Zone, Rack: m.Rack, Pool: m.Pool, Volumes: m.Volumes, Capacity: m.Capacity, Room: m.Room, Age: o.hints.sighting(id, "").Age, Silent: m.Silent,
			Why: o.hints.whySilent(m), Strain: o.hints.strains.of(id), Slow: o.hints.strains.whySlow(id),
		})
	}
	slices.SortFunc(view.Machines, func(a, b api.MachineView) int { return cmp.Compare(a.ID, b.ID) })
	for _, queues := range append(o.peers.queues(), o.queues.summary()) {
		for name, q := range queues {
			view.Waiting[name] += q.Length
		}
	}
	return view
}

// Summary is one row of the Overview.
func (o *Operator) Summary(c fleet.Cluster) message.Summary {
	row := o.stateOf(c)
	row.Mirrors, row.MirrorsDue = len(c.InForce(c.Generation)), o.mirrorsDue(c)
	return row
}

func (o *Operator) stateOf(c fleet.Cluster) message.Summary {
	s := o.hints.survey(c)
	row := message.Summary{Name: c.Spec.Name, UID: c.UID, Generation: c.Generation, Members: c.Spec.Members, Voters: s.Serving - s.Sick, Age: s.Age, NoSpace: s.NoSpace, NearQuota: s.Tight, Outdated: s.Outdated}
	row.Standby = o.standbys.Load().Describe(c)
	row.Bytes, row.Quota = o.databaseBytes(&c), c.Spec.Tuning.Quota()
	row.OnTwoVoters, row.Unarchived, row.ArchiveOff = c.Phase == fleet.Open && s.Voters == 2, s.Unarchived, s.ArchiveOff
	if row.Unarchived && s.ArchivedAt != 0 {
		row.BackupAge = time.Since(s.ArchivedAt.Time())
	}
	if late := o.backupLateBy(c.UID); late > 0 {
		row.Unarchived, row.BackupAge = true, max(row.BackupAge, late)
	}
	switch whole := s.Serving >= c.Spec.Members; {
	case c.Hold != nil && !c.Deleting && !s.Barred && s.Serving > 0 && s.MayServe(): // while its voters renew their leases
		row.State = message.Degraded
	case c.Blocked != nil:
		row.State = message.Blocked
	case c.Deleting:
		row.State, row.Voters = message.Deleting, 0
	case c.Opened == 0:
		row.State = message.Creating
	case c.Phase != fleet.Open:
		row.State, row.Voters = message.Recovering, 0
	case c.Dispute != "" || s.Barred:
		row.State, row.Voters = message.Disputed, 0
	case !s.Down() && s.Serving-s.Hung < fleet.Majority(s.Voters):
		row.State = message.Recovering
	case !s.Down() && (o.adopter.Load().Forgotten(c) || o.adopter.Load().StaysShut(c) || o.standbys.Load().WhyShut(c) != ""):
		row.State = message.Blocked
	case s.NoSpace && !s.Down():
		row.State = message.Full
	case whole && s.Serving == s.Voters && s.Sick == 0:
		row.State = message.Healthy
	case !s.Down():
		row.State = message.Degraded
	case s.MayServe():
		row.State = message.Unknown
	default:
		row.State = message.Recovering
	}
	return row
}

// Assess takes a fresh look at a cluster and changes nothing. The owner is asked if it answers.
func (o *Operator) Assess(ctx context.Context, name fleet.ClusterName) (message.Assessment, error) {
	if owner := o.peers.owner(name); owner != "" && owner != o.id {
		if a, err := ask(ctx, assessTimeout, api.AskOwner, o.peers.client, o.Peers[owner], name); err == nil {
			return a, nil
		}
	}
	return o.assessHere(ctx, name)
}

func (o *Operator) assessHere(ctx context.Context, name fleet.ClusterName) (message.Assessment, error) {
	return o.assessLatest(ctx, name, o.assessRecord)
}

// mostLooks keeps a stream of edits from holding an assessment up.
const mostLooks = 4

// assessLatest looks again if it finds a new block, and the record has changed meanwhile. Volumes that have acted on that
// change contradict the record that the look began with. A worker's write of such a block fails for the same reason.
func (o *Operator) assessLatest(ctx context.Context, name fleet.ClusterName, look func(context.Context, ledger.Record) (message.Assessment, error)) (a message.Assessment, _ error) {
	var looked ledger.Version
	for range mostLooks {
		record, err := o.store.Get(ctx, name)
		if err != nil {
			return message.Assessment{}, err
		} else if record.Version == looked {
			break
		}
		looked = record.Version
		if a, err = look(ctx, record); err != nil || a.Verdict != string(plan.Blocked) || record.Blocked != nil {
			return a, err
		}
	}
	return a, nil
}

func (o *Operator) assessRecord(ctx context.Context, record ledger.Record) (message.Assessment, error) {
	name := record.Spec.Name
	// A worker of its own, which takes no step, borrows what the real one has learned.
	w, place := newWorker(o, name, plan.Next), 0
	if working := o.crew.worker(name); working != nil {
		place = working.lend(w)
	} else {
		w.lookups = o.visits.lookups(record.UID)
	}
	seen, err := w.inspect(ctx, record)
	if err != nil {
		return message.Assessment{}, err
	}
	next, memory := contained(w.log, plan.Next), w.reconciler.Memory()
	qualify := func(*message.Assessment) {}
	if d := next(seen, memory); d.Verdict == plan.Recover || d.Verdict == plan.Blocked {
		o.readVolumes(ctx, seen)
		o.readMirrors(ctx, seen)
		if next(seen, memory).Verdict == plan.Blocked {
			qualify = w.consultStore(ctx, &seen)
		}
	}
	a, err := contain(w.log, func() message.Assessment { return plan.Assess(seen, memory) })
	if err != nil {
		a = message.Assessment{Record: record.Cluster, Verdict: string(plan.Blocked), Conclusion: plan.Halt(seen, err).Conclusion}
	}
	qualify(&a)
	a.Summary, a.Place = o.Summary(record.Cluster), place
	if unopened := w.reconciler.Unopened(); unopened != nil {
		a.Conclusion = "It is ready, but " + unopened.Error()
	}
	if a.Verdict == string(plan.None) && o.adopter.Load().Forgotten(record.Cluster) {
		a.Conclusion = "It is the copy of another etcd, and its adoption was lost with the ledger, so perhaps neither takes writes. Repeat `requorum adopt start`."
	}
	if a.Verdict == string(plan.None) && o.adopter.Load().StaysShut(record.Cluster) {
		a.Conclusion = "Its cutover has been decided, but it has not opened, so neither it nor the old cluster takes writes. `requorum adopt status` says what it waits for."
	}
	if why := o.standbys.Load().WhyShut(record.Cluster); why != "" && a.Verdict == string(plan.None) {
		a.Conclusion = why
	}
	if pause := o.pauseOf(record.Cluster); pause != nil {
		a.Conclusion = "Paused by " + pause.By + " (" + pause.Reason + "). Otherwise: " + a.Conclusion
	}
	return a, nil
}

// inspect takes one look.
func (w *worker) inspect(ctx context.Context, record ledger.Record) (seen plan.Observation, err error) {
	w.show = func(effect reconcile.Effect) {
		if e, ok := effect.(reconcile.Observed); ok {
			seen, err = *e.Seen, e.Err
		}
	}
	w.run(ctx, reconcile.Inspect{Record: fromLedger(&record)})
	return seen, cmp.Or(ctx.Err(), err)
}

// lend copies what a worker knows to another, and returns its best place in any queue.
func (w *worker) lend(to *worker) (place int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	to.lookups = w.lookups
	to.reconciler.Borrow(w.reconciler)
	for _, c := range w.claims {
		if at := w.o.queues.place(&c.ticket); at > 0 && (place == 0 || at < place) {
			place = at
		}
	}
	return place
}

// readMirrors takes the testimony of the mirrors that a recovery could use, without sealing any.
func (o *Operator) readMirrors(ctx context.Context, seen plan.Observation) {
	var group sync.WaitGroup
	var mu sync.Mutex
	for _, m := range seen.Cluster.Mirrors {
		if keeper := seen.Machines[m.Keeper]; (m.State == fleet.InForce || seen.Cluster.CopyOf(m).Joins) && !keeper.Silent {
			group.Go(func() {
				if t, err := ask(ctx, assessTimeout, api.TestifyMirror, o.Agents, keeper.Agent, message.TestifyMirrorRequest{ID: m.ID}); err == nil {
					mu.Lock()
					defer mu.Unlock()
					seen.Mirrors[m.ID] = t
				}
			})
		}
	}
	group.Wait()
}

// readVolumes takes testimony without sealing anything.
func (o *Operator) readVolumes(ctx context.Context, seen plan.Observation) {
	var group sync.WaitGroup
	var mu sync.Mutex
	for v, s := range maps.Clone(seen.Volumes) {
		if s.Agent == nil || seen.Cluster.Member(v) == nil {
			continue
		}
		// Another read of a disk that hangs would hang, and of one that can't be sealed would hide that.
		if t := s.Testimony; t != nil && t.Machine == s.Where.Machine && t.Fault != nil && t.Fault.Reason == fleet.Unchecked {
			continue
		}
		group.Go(func() {
			request := message.TestifyRequest{VolumeRef: message.VolumeRef{UID: seen.Cluster.UID, Volume: v}}
			if t, err := ask(ctx, assessTimeout, api.Testify, o.Agents, seen.Machines[s.Where.Machine].Agent, request); err == nil {
				mu.Lock()
				defer mu.Unlock()
				s.Testimony, s.TestifiedAt = &t, seen.Now
				seen.Volumes[v] = s
			}
		})
	}
	group.Wait()
}
