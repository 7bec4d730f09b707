package operator

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"requorum/internal/control/ledger"
	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

const (
	// agentFirst is the least time that an agent has to say where its member is, before the scheduler's
	// address for it is tried.
	agentFirst = detect.AgentFirst
	// leaderFirst is how long the leader has to prove a quorum, before each follower tries too.
	leaderFirst = 100 * time.Millisecond
	// yieldAfter is how long a look keeps its turn once it waits only for machines that seem dead.
	yieldAfter = 10 * time.Millisecond
	hastyProof = 30 * time.Millisecond
)

// look is one fresh look at a cluster's volumes and members.
type look struct {
	w       *worker
	cluster fleet.Cluster
	// thorough waits even for members on machines that are known to be silent, once.
	thorough bool
	// hasty is set when the last look waited in vain for a proof, and too few voters are in reach
	// to give one. This look then gives followers only as long as a sound cluster needs.
	hasty bool
	// proved is closed when a member has proved a quorum.
	proved    chan struct{}
	markProof func()
	waits     *waits
}

// observe reads the record from the ledger while it looks at the members of an earlier copy of it.
// The observation holds only if the two turn out to be one version.
func (w *worker) observe(ctx context.Context, record ledger.Record, thorough bool) (plan.Observation, ledger.Record, error) {
	c := record.Cluster
	// The look keeps its turn only until busy is done. The rest waits for time-outs, and costs no CPU.
	var group, busy sync.WaitGroup
	var current ledger.Record
	var readErr, floorsErr error
	busy.Go(func() {
		current, readErr = within(ctx, ledgerTimeout, func(ctx context.Context) (ledger.Record, error) { return w.o.store.Fresh(ctx, w.name) })
	})
	// A recovery that follows from this look reads them no more.
	readsFloors := w.floorsRead != c.Generation || c.Phase == fleet.Closing || thorough && time.Since(w.floorsAt) > followFor
	if readsFloors {
		group.Go(func() { w.o.peers.fetchFloors(ctx, c.UID) })
		busy.Go(func() {
			var floors fleet.Floors
			floors, floorsErr = within(ctx, ledgerTimeout, func(ctx context.Context) (fleet.Floors, error) { return w.o.store.Floors(ctx, c.UID) })
			w.o.hints.mergeFloors(c.UID, floors)
		})
	}
	seen := plan.Observation{Cluster: c, Volumes: w.known(c), Chores: w.o.crew.choresOf(c)}
	l := look{w: w, cluster: c, thorough: thorough && c.Phase == fleet.Open, proved: make(chan struct{}), waits: newWaits(ctx)}
	defer l.waits.end()
	l.hasty = w.unproved && w.fewInReach(seen)
	l.markProof = sync.OnceFunc(func() { close(l.proved) })
	answers, calls := map[fleet.VolumeID]*plan.Seen{}, map[fleet.VolumeID]context.Context{}
	for _, m := range c.Members {
		w.noteMove(m, seen.Volumes[m.Volume].Where.Machine)
	}
	for v, s := range seen.Volumes {
		answers[v], calls[v] = &s, l.waits.on(ctx, s.Where.Machine)
	}
	hurried := l.waits.cutShort(w.o.hints, c)
	early := !hurried && w.reconciles && w.o.hints.expectsAlarm(c)
	if early {
		l.waits.cut(w.o.hints, c)
	}
	for _, question := range l.givenUp(ctx, answers) {
		group.Go(question)
	}
	for v, s := range answers {
		if calls[v].Err() != nil {
			continue
		}
		heard := func() {}
		if !w.o.hints.sighting(s.Where.Machine, v).SeemsDead() {
			busy.Add(1)
			heard = sync.OnceFunc(busy.Done)
		}
		group.Go(func() {
			defer heard()
			l.volume(calls[v], v, s, heard)
		})
	}
	done, turn := make(chan struct{}), w.turn
	go func() {
		defer close(done)
		busy.Wait()
		if early {
			turn.pause() // it has asked nothing of the overdue, so its waits take no socket
		} else {
			defer time.AfterFunc(yieldAfter, turn.yield).Stop()
		}
		group.Wait()
	}()
	hurried = w.await(c, l.waits, done) || hurried
	if early && !w.awaitAlarm(ctx, c) {
		return seen, current, errNoAlarm
	}
	if hurried || early {
		w.o.crew.turns.noteHurry()
	}
	w.unproved = thorough
	for v, s := range answers {
		seen.Volumes[v] = *s
		w.unproved = w.unproved && (s.Member == nil || !s.Member.Proved)
	}
	select {
	case <-l.proved:
		if c.Phase != fleet.Opening { // a source that is cut off commits alone, and only the others' testimony shows a better one
			w.forgetTestimony(c)
		}
	default:
	}
	if err := errors.Join(readErr, floorsErr); err != nil {
		return seen, current, err
	}
	w.floorsRead = c.Generation
	if readsFloors {
		w.floorsAt = time.Now()
	}
	w.o.noteDeletedOwners(ctx, &seen)
	w.complete(&seen)
	w.mu.Lock()
	seen.Comparison, w.comparison = w.comparison, nil
	w.mu.Unlock()
	// The backup store is asked only about a cluster that is blocked.
	if thorough && c.Blocked != nil {
		seen.Backup = w.newestBackup(ctx, c)
	}
	return seen, current, nil
}

// complete adds what the hints and the worker's own steps say. It comes last, so that a machine which
// died during the look vouches for nothing.
func (w *worker) complete(seen *plan.Observation) {
	c, h := seen.Cluster, w.o.hints
	for v, s := range seen.Volumes {
		hint, m := h.sighting(s.Where.Machine, v), c.Member(v)
		current := hint.Known && m != nil && hint.Identity() == c.Identity(*m)
		s.Latency, s.Bytes, s.Vouched = hint.Latency, hint.Bytes, current && hint.Serving
		s.Alarm = current && hint.Alarm || s.Member != nil && s.Member.Alarm
		seen.Volumes[v] = s
	}
	w.o.surroundings(seen)
	seen.AwaitsBase = w.o.backupTurns.awaitsBase(c)
	seen.Now, seen.Floors, seen.Outage, seen.Mirrors = time.Now(), h.floorsOf(c.UID), h.outage(c), map[fleet.MirrorID]fleet.MirrorTestimony{}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.mirrorsIn == c.Generation {
		maps.Copy(seen.Mirrors, w.mirrors)
	}
}

// fewInReach reports whether a majority of the voters are on silent machines, or have left theirs.
func (w *worker) fewInReach(seen plan.Observation) bool {
	voters, inReach := 0, 0
	for _, m := range seen.Cluster.Members {
		if m.Role == fleet.Voter {
			voters++
			if seen.Volumes[m.Volume].Where.Machine == m.Machine && !w.o.hints.machine(m.Machine).Silent {
				inReach++
			}
		}
	}
	return inReach < fleet.Majority(voters)
}

// forgetTestimony is for when the logs have moved on. In the next outage, what a volume said before
// would be short of its floor, and a sound disk would pass for one that was rolled back.
func (w *worker) forgetTestimony(c fleet.Cluster) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for v, r := range w.results {
		r.testimony = nil
		w.results[v] = r
	}
	maps.DeleteFunc(w.mirrors, func(id fleet.MirrorID, _ fleet.MirrorTestimony) bool {
		m := c.Mirror(id)
		return m == nil || m.State != fleet.Discarded && m.Of.Generation() == c.Generation // no other takes a save
	})
}

func (w *worker) recall() plan.Memory {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.memory
}

// known returns what the scheduler and this worker's own steps have shown of each volume.
func (w *worker) known(c fleet.Cluster) map[fleet.VolumeID]plan.Seen {
	w.mu.Lock()
	defer w.mu.Unlock()
	all := map[fleet.VolumeID]plan.Seen{}
	add := func(id fleet.Identity) {
		v := id.Volume
		r := w.results[v]
		s := plan.Seen{Where: w.o.inventory.volume(v), Testimony: r.testimony, TestifiedAt: r.testifiedAt, DeleteRefused: r.deleteRefused}
		s.WhereAge, s.WhereDoubted = w.o.inventory.age()
		if r.testifiedIn != c.Generation || c.Override != nil && !r.thorough {
			s.Testimony = nil // so that it is taken again, in full
		}
		if r.comparedIn == c.Generation {
			s.Likeness = r.likeness
		}
		if r.startedAs == id {
			s.StartFailed = r.startFailed
		}
		if r.rewroteFor == id {
			s.RewriteFailed = r.rewriteFailed
		}
		if j := w.jobs[lane{kind: schedulerLane, volume: v}]; j != nil && j.state == running {
			s.Moving = new(j.step.Call())
		}
		all[v] = s
	}
	for _, m := range c.Members {
		add(c.Identity(m))
	}
	for _, r := range c.Retired {
		add(fleet.Identity{Volume: r.Volume})
	}
	return all
}

// volume asks a volume's agent, and then its member. Either may be alive without the other. heard is
// called once the agent has answered.
func (l look) volume(ctx context.Context, v fleet.VolumeID, s *plan.Seen, heard func()) {
	o, machine := l.w.o, l.w.o.hints.machine(s.Where.Machine)
	m, id := l.cluster.Member(v), fleet.Identity{UID: l.cluster.UID, Volume: v}
	if ctx.Err() != nil || machine.ID == "" || machine.Silent && (m == nil || m.Role == fleet.Joining) { // it can't join without its agent
		return
	}
	// A closed generation's members are asked only by givenUp, and a retired volume has none.
	if m != nil && l.cluster.Phase != fleet.Closing {
		id = l.cluster.Identity(*m)
	}
	limit, forAgent := o.hints.timeFor(machine.ID)
	answered, agentErr := make(chan struct{}), error(nil)
	var both api.BothStates
	go func() {
		defer close(answered)
		defer heard()
		if machine.Silent {
			return
		}
		both, agentErr = ask(ctx, limit, api.LookBoth, o.Agents, machine.Agent, id)
		if agentErr == nil {
			s.Agent = &both.VolumeState
			if both.Identity.Volume == v { // the machine speaks for no other
				o.store.Observe(both.Identity)
			}
			o.hints.mergeFloors(l.cluster.UID, both.Floors)
		} else if fleet.ReasonOf(agentErr) == "" && ctx.Err() == nil {
			o.hints.noteUnanswered(machine.ID)
		}
	}()
	var relayed *message.MemberState
	addr, left := s.Where.Address, limit
	select {
	case <-answered:
		if s.Agent != nil && s.Agent.Running {
			addr, relayed = s.Agent.Address, both.Member
		} else if s.Agent != nil {
			return
		}
	case <-time.After(forAgent):
		left -= forAgent
	}
	var err error
	if id.Member != 0 && addr.Control != "" {
		s.Member, err = l.member(ctx, *m, addr.Control, left, relayed, machine.Silent)
	}
	// Its agent may hang while it serves on. A member that has been carried may answer with another generation's floor.
	if s.Member != nil && s.Member.Floor.Commit.Term.Generation() == id.Generation() {
		o.hints.mergeFloors(id.UID, fleet.Floors{id.FloorKey(): s.Member.Floor})
	}
	if s.Member != nil {
		l.w.keepPromise(id, s.Member.Promise)
	}
	<-answered
	if s.Member == nil && s.Agent != nil && s.Agent.Running {
		s.Relayed = both.Member
	}
	for _, err := range []error{agentErr, err} {
		if rpc.BadCertificate(err) {
			s.BadCertificate, s.CertificateError = true, err.Error()
			l.w.log.Error("a certificate was refused", "volume", v, "machine", machine.ID, "error", err)
		}
	}
}

// member asks a member for its state and, if it votes, for proof of a quorum. What its agent has
// relayed saves a handshake, but proof is taken only from the member itself.
func (l look) member(ctx context.Context, m fleet.Member, addr string, limit time.Duration, relayed *message.MemberState, silent bool) (*message.MemberState, error) {
	w, began := l.w, time.Now()
	request := api.LookRequest{Identity: l.cluster.Identity(m)}
	state, err := l.state(ctx, request.Identity, addr, limit, silent, relayed)
	if err != nil {
		return nil, err
	}
	if state.Leader == 0 || m.Role != fleet.Voter && state.Leader != m.ID { // a leader may still be a learner on record
		return &state, nil
	}
	if state.Leader != m.ID && !l.hasty {
		select {
		case <-l.proved:
			return &state, nil
		case <-l.waits.proof.Done():
			return &state, nil
		case <-time.After(leaderFirst):
		}
	}
	request.Prove = max(limit-time.Since(began)-agentFirst, leaderFirst) + plan.Patience(l.cluster, state.Latency)
	if l.hasty && state.Leader != m.ID { // a leader may have voters that the record lacks, and a slow disk
		request.Prove = hastyProof
	}
	proving, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.waits.proof, cancel)()
	if proof, err := ask(proving, request.Prove+agentFirst, api.LookMember, w.o.Members, addr, request); err == nil {
		state = proof
	} else if relayed != nil && proving.Err() == nil { // one that this replica can't reach must not pass for one that can't commit
		if state, err = l.ask(ctx, request.Identity, addr, limit); err != nil {
			return nil, err
		}
	}
	if state.Proved {
		l.markProof()
	}
	return &state, nil
}

// state asks a member for its state, unless its agent has relayed that. One that is taken to be mute is asked in the background.
func (l look) state(ctx context.Context, id fleet.Identity, addr string, limit time.Duration, silent bool, relayed *message.MemberState) (message.MemberState, error) {
	var apart time.Duration
	if silent {
		apart = l.w.o.crew.turns.poll(true)
	}
	mute, again := l.w.mutes.judge(addr, silent && !l.thorough, apart)
	if again {
		go func() {
			if _, err := l.ask(context.WithoutCancel(ctx), id, addr, limit); err == nil {
				notify(l.w.signal)
			}
		}()
	}
	switch {
	case mute:
		return message.MemberState{}, context.DeadlineExceeded
	case relayed != nil:
		return *relayed, nil
	}
	return l.ask(ctx, id, addr, limit)
}

func (l look) ask(ctx context.Context, id fleet.Identity, addr string, limit time.Duration) (message.MemberState, error) {
	state, err := ask(ctx, limit, api.LookMember, l.w.o.Members, addr, api.LookRequest{Identity: id})
	if ctx.Err() == nil {
		l.w.mutes.note(addr, err)
	}
	return state, err
}
