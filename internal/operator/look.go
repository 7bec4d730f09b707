package operator

import (
	"context"
	"errors"
	"sync"
	"time"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/ledger"
	"requorum/internal/plan"
	"requorum/internal/rpc"
)

const (
	// agentFirst is the least time that an agent has to say where its member is, before the scheduler's
	// address for it is tried.
	agentFirst = 50 * time.Millisecond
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
}

// observe reads the record from the ledger while it looks at the members of an earlier copy of it.
// The observation holds only if the two turn out to be one version.
func (w *worker) observe(ctx context.Context, record ledger.Record, thorough bool) (plan.Observation, ledger.Record, error) {
	c := record.Cluster
	var group, quiet sync.WaitGroup
	var current ledger.Record
	var readErr, floorsErr error
	group.Go(func() {
		current, readErr = within(ctx, ledgerTimeout, func(ctx context.Context) (ledger.Record, error) { return w.o.store.Fresh(ctx, w.name) })
	})
	if w.floorsRead != c.Generation || c.Phase == fleet.Closing {
		group.Go(func() { w.o.peers.fetchFloors(ctx, c.UID) })
		group.Go(func() {
			var floors fleet.Floors
			floors, floorsErr = within(ctx, ledgerTimeout, func(ctx context.Context) (fleet.Floors, error) { return w.o.store.Floors(ctx, c.UID) })
			w.o.hints.mergeFloors(c.UID, floors)
		})
	}
	seen := plan.Observation{Operator: w.o.id, Cluster: c, Volumes: w.known(c), Chores: w.o.crew.choresOf(c)}
	l := look{w: w, cluster: c, thorough: thorough && c.Phase == fleet.Open, proved: make(chan struct{})}
	l.hasty = w.unproved && w.fewInReach(seen)
	l.markProof = sync.OnceFunc(func() { close(l.proved) })
	answers := map[fleet.VolumeID]*plan.Seen{}
	for v, s := range seen.Volumes {
		answers[v] = &s
		if hint := w.o.hints.sighting(s.Where.Machine, v); hint.Silent || hint.Suspect {
			quiet.Go(func() { l.volume(ctx, v, &s) })
		} else {
			group.Go(func() { l.volume(ctx, v, &s) })
		}
	}
	group.Wait()
	yielding := time.AfterFunc(yieldAfter, w.yield)
	quiet.Wait()
	yielding.Stop()
	w.unproved = thorough
	for v, s := range answers {
		// Read last, so that a machine which died during the look vouches for nothing.
		hint, m := w.o.hints.sighting(s.Where.Machine, v), c.Member(v)
		s.Latency, s.Bytes, s.Vouched = hint.Latency, hint.Bytes, hint.Known && hint.Serving && m != nil && hint.Member == m.ID
		seen.Volumes[v] = *s
		w.unproved = w.unproved && (s.Member == nil || !s.Member.Proved)
	}
	select {
	case <-l.proved:
		w.forgetTestimony()
	default:
	}
	if err := errors.Join(readErr, floorsErr); err != nil {
		return seen, current, err
	}
	w.floorsRead = c.Generation
	picture := w.o.hints.picture.Load()
	seen.Now, seen.Floors, seen.Machines, seen.Zones = time.Now(), w.o.hints.floorsOf(c.UID), picture.machines, picture.zones
	seen.Policy = plan.Policy{Lease: max(w.o.Lease, w.o.store.CachedSettings().LongestLease), Cold: w.o.Cold}
	w.mu.Lock()
	seen.Comparison, w.comparison = w.comparison, nil
	w.mu.Unlock()
	// The backup store is asked only about a cluster that is blocked.
	if thorough && c.Blocked != nil {
		seen.Backup = w.newestBackup(ctx, c)
	}
	return seen, current, nil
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
func (w *worker) forgetTestimony() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for v, r := range w.results {
		r.testimony = nil
		w.results[v] = r
	}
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
	add := func(v fleet.VolumeID, id fleet.MemberID) {
		r := w.results[v]
		s := plan.Seen{Where: w.o.inventory.volume(v), Testimony: r.testimony, TestifiedAt: r.testifiedAt}
		if r.testifiedIn != c.Generation || c.Override != nil && !r.thorough {
			s.Testimony = nil // so that it is taken again, in full
		}
		if r.rewroteFor == id {
			s.RewriteFailed = r.rewriteFailed
		}
		if j := w.jobs[lane{schedulerLane, v}]; j != nil && j.state == running {
			s.Moving = new(j.step.Call())
		}
		all[v] = s
	}
	for _, m := range c.Members {
		add(m.Volume, m.ID)
	}
	for _, r := range c.Retired {
		add(r.Volume, r.Member)
	}
	return all
}

// volume asks a volume's agent, and then its member. Either may be alive without the other.
func (l look) volume(ctx context.Context, v fleet.VolumeID, s *plan.Seen) {
	o, machine := l.w.o, l.w.o.hints.machine(s.Where.Machine)
	m, id := l.cluster.Member(v), fleet.Identity{UID: l.cluster.UID, Volume: v}
	if machine.ID == "" || machine.Silent && (m == nil || m.Role == fleet.Joining) { // it can't join without its agent
		return
	}
	// A closed generation's members are not asked, and a retired volume has none.
	if m != nil && l.cluster.Phase != fleet.Closing {
		id = l.cluster.Identity(*m)
	}
	limit, forAgent := o.hints.timeFor(machine.ID)
	answered, agentErr := make(chan struct{}), error(nil)
	var both api.BothStates
	go func() {
		defer close(answered)
		if machine.Silent {
			return
		}
		if both, agentErr = ask(ctx, limit, api.LookBoth, o.Agents, machine.Agent, id); agentErr == nil {
			s.Agent = &both.VolumeState
			o.store.Observe(both.Identity)
			o.hints.mergeFloors(l.cluster.UID, both.Floors)
		} else if fleet.ReasonOf(agentErr) == "" {
			o.hints.noteUnanswered(machine.ID)
		}
	}()
	var relayed *api.MemberState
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
	<-answered
	for _, err := range []error{agentErr, err} {
		if rpc.BadCertificate(err) {
			s.BadCertificate, s.CertificateError = true, err.Error()
			l.w.log.Error("a certificate was refused", "volume", v, "machine", machine.ID, "error", err)
		}
	}
}

// member asks a member for its state and, if it votes, for proof of a quorum. What its agent has
// relayed saves a handshake, but proof is taken only from the member itself.
func (l look) member(ctx context.Context, m fleet.Member, addr string, limit time.Duration, relayed *api.MemberState, silent bool) (*api.MemberState, error) {
	w, began := l.w, time.Now()
	request := api.LookRequest{Identity: l.cluster.Identity(m)}
	plain := func() (api.MemberState, error) {
		state, err := ask(ctx, limit, api.LookMember, w.o.Members, addr, api.LookRequest{Identity: l.cluster.Identity(m)})
		w.mutes.note(addr, err)
		return state, err
	}
	var apart time.Duration
	if silent {
		apart = w.o.crew.turns.poll(true)
	}
	if mute, again := w.mutes.judge(addr, silent && !l.thorough, apart); mute {
		if again {
			go func() {
				if _, err := plain(); err == nil {
					notify(w.signal)
				}
			}()
		}
		return nil, context.DeadlineExceeded
	}
	var state api.MemberState
	var err error
	if relayed != nil {
		state = *relayed
	} else if state, err = plain(); err != nil {
		return nil, err
	}
	if state.Leader == 0 || m.Role != fleet.Voter && state.Leader != m.ID { // a leader may still be a learner on record
		return &state, nil
	}
	if state.Leader != m.ID && !l.hasty {
		select {
		case <-l.proved:
			return &state, nil
		case <-time.After(leaderFirst):
		}
	}
	request.Prove = max(limit-time.Since(began)-agentFirst, leaderFirst)
	if l.hasty && state.Leader != m.ID { // a leader may have voters that the record lacks, and a slow disk
		request.Prove = hastyProof
	}
	if proof, err := ask(ctx, request.Prove+agentFirst, api.LookMember, w.o.Members, addr, request); err == nil {
		state = proof
	} else if relayed != nil { // one that this replica can't reach must not pass for one that can't commit
		if state, err = plain(); err != nil {
			return nil, err
		}
	}
	if state.Proved {
		l.markProof()
	}
	return &state, nil
}
