package seeded

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
	"requorum/internal/core/warden"
)

const (
	// A machine is suspect once its report is overdue, and then silent.
	overdueAfter, suspectAfter = 800 * ms, 1500 * ms
	maxLook                    = 4 * time.Second
	lookTimeout                = 700 * ms
	// The leader has leaderFirst to prove a quorum, before each follower tries too. A hasty look gives
	// followers only hastyProof.
	leaderFirst, hastyProof = 100 * ms, 30 * ms
	checkpointEvery         = 2 * time.Second
	// The pauses between passes: after progress, while there is work, and while there is none.
	soon, busyEvery, idleEvery = 30 * ms, 700 * ms, 2500 * ms
	// In a storm, one look serves all that ends within lingerFor, and the longest pause is queuedEvery.
	lingerFor, queuedEvery = 400 * ms, 10 * time.Second
)

// operator is one life of a replica. A crash loses all of it.
type operator struct {
	*actor
	w  *world
	id fleet.OperatorID

	heard      [firstOperator]time.Duration
	floors     fleet.Floors
	memory     plan.Memory
	comparison *plan.Comparison
	notes      map[fleet.VolumeID]*notes
	mirrors    map[fleet.MirrorID]heardMirror
	// calls has the deadline of each step in flight.
	calls map[callKey]time.Duration
	// A pass begins at due, unless one is under way.
	due     time.Duration
	passing bool
	said    string
	// unproved is set if the last look got no proof of a quorum.
	unproved bool
	trail    trail
	handover warden.Handover
}

// notes are what an operator remembers of a volume.
type notes struct {
	where       scheduling.Volume
	moving      *scheduling.Call
	testimony   *fleet.Testimony
	testifiedAt time.Time
	testifiedIn fleet.Generation
	thorough    bool
	likeness    *plan.Likeness
	comparedIn  fleet.Generation
	// witnessed is what the volume really held when it testified, for the checker alone.
	witnessed     *witnessed
	rewriteFailed map[fleet.Identity]*fleet.Refusal
	deleteRefused *fleet.Refusal
	startFailed   *fleet.Refusal
	startedAs     fleet.Identity
}

// pass is one look at the cluster.
type pass struct {
	plan.Observation
	version int
	began   time.Duration
	// steady is the leader of a quorum that was plain to see when the pass began.
	steady    *process
	witnessed map[fleet.VolumeID]*witnessed
	mirrors   map[fleet.MirrorID]heardMirror
	// audible are the floors of the members that an override gives up, and that would have answered.
	audible fleet.Floors
	// waiting counts the answers still to come.
	waiting         int
	proved, decided bool
}

func (w *world) addOperator() {
	w.operators = append(w.operators, nil)
	w.startOperator(len(w.operators) - 1)
}

func (w *world) startOperator(i int) {
	o := &operator{
		actor: &actor{host: firstOperator + host(i)}, w: w, id: fleet.OperatorID(fmt.Sprint("op", i)),
		floors: fleet.Floors{}, notes: map[fleet.VolumeID]*notes{}, calls: map[callKey]time.Duration{}, mirrors: map[fleet.MirrorID]heardMirror{},
	}
	for m := range o.heard {
		o.heard[m] = w.now
	}
	w.operators[i] = o
	w.noteStart()
	w.every(o.actor, checkpointEvery, func() {
		if o.hasLedger() {
			w.ledger.floors.Merge(o.floors)
		}
	})
	w.every(o.actor, handEvery, o.tendWardens)
	o.wake(w.between(0, busyEvery))
}

func (o *operator) hasLedger() bool { return o.w.ledger.down == 0 && o.w.net.joins(o.host, ledgerHost) }

// owns reports whether the operator believes that the cluster is its to reconcile.
func (o *operator) owns() bool {
	first := slices.IndexFunc(o.w.operators, func(other *operator) bool { return other.awake() && other.hasLedger() })
	return o.hasLedger() && (o.w.mix.racing || o.w.operators[first] == o)
}

func (o *operator) time() time.Time { return time.Unix(1e9, 0).Add(o.w.now) }

func (o *operator) notesOn(v fleet.VolumeID) *notes {
	if o.notes[v] == nil {
		o.notes[v] = &notes{rewriteFailed: map[fleet.Identity]*fleet.Refusal{}}
	}
	return o.notes[v]
}

func (n *notes) learn(v scheduling.Volume) {
	if v.Version >= n.where.Version {
		n.where = v
	}
}

func (o *operator) wakeSoon() {
	if o.w.mix.stormy {
		o.wake(o.w.between(soon, lingerFor))
	} else {
		o.wake(o.w.pace(soon))
	}
}

// rest is the pause after a pass that left work. In a storm, a cluster that waits only for the
// scheduler is looked at when a call or a grace ends, and hardly otherwise.
func (o *operator) rest(p *pass, d plan.Decision) time.Duration {
	moving := len(d.Steps) > 0 || slices.ContainsFunc(p.Cluster.Members, func(m fleet.Member) bool { return p.Volumes[m.Volume].Moving != nil })
	onlyMoves := !slices.ContainsFunc(d.Steps, func(s plan.Step) bool { return s.Schedule == "" })
	switch {
	case !o.w.mix.stormy || !moving || !onlyMoves:
		return busyEvery
	case d.Due.IsZero():
		return queuedEvery
	}
	return min(queuedEvery, max(d.Due.Sub(o.time()), busyEvery))
}

// wake asks for a pass within d.
func (o *operator) wake(d time.Duration) {
	due := o.w.now + d
	if o.due != 0 && o.due <= due {
		return
	}
	o.due = due
	o.w.after(o.actor, d, func() {
		if o.due != due {
			return
		}
		if o.due = 0; o.passing {
			o.wake(o.w.pace(4 * soon))
		} else {
			o.begin()
		}
	})
}

// begin reads the record. The members are read later, and the operator may be paused in between.
func (o *operator) begin() {
	w := o.w
	if !o.owns() {
		o.memory = nil
		o.wake(busyEvery)
		return
	}
	o.passing = true
	p := &pass{version: w.ledger.version, began: w.now, steady: w.steadyLeader(o), witnessed: map[fleet.VolumeID]*witnessed{}, Observation: plan.Observation{
		Operator: o.id, Policy: plan.Policy{Lease: w.mix.lease, Clocks: w.mix.clocks, Cold: w.mix.cold, Mirror: w.mix.mirror, Rebalance: w.upkeep.rebalance}, Cluster: w.ledger.record,
		Volumes: map[fleet.VolumeID]plan.Seen{}, Floors: maps.Clone(w.ledger.floors),
	}}
	if p.Cluster.Blocked != nil && w.backup != nil && p.Cluster.UID == uid {
		p.Backup = &w.backup.Backup
	}
	if o.follow(p) {
		o.decide(p)
		return
	}
	w.after(o.actor, w.latency(), func() { o.look(p) })
}

func (o *operator) look(p *pass) {
	var reached []*process
	o.trail = trail{lookedAt: o.w.now}
	for _, m := range p.Cluster.Members {
		if member := o.lookAt(p, m.Volume, p.Cluster.Identity(m)); member != nil && member.node != nil && member.leader != 0 && (m.Role == fleet.Voter || member.leader == m.ID) {
			reached = append(reached, member)
		}
	}
	for _, r := range p.Cluster.Retired {
		o.lookAt(p, r.Volume, fleet.Identity{})
	}
	o.askGivenUp(p)
	wait, hasty := lookTimeout, o.unproved && o.fewInReach(p)
	if p.waiting = len(reached); p.waiting == 0 {
		wait = o.w.latency()
	} else if hasty && !slices.ContainsFunc(reached, (*process).leads) {
		wait = hastyProof
	}
	for _, member := range reached {
		wait = max(wait, min(wait, lookTimeout)+plan.Patience(p.Cluster, member.delay()))
		var delay time.Duration
		if !member.leads() && !hasty {
			delay = leaderFirst
		}
		o.w.after(o.actor, delay, func() { o.askForProof(p, member) })
	}
	o.w.after(o.actor, wait, func() { o.decide(p) })
}

// fewInReach reports whether a majority of the voters are on silent machines, or have left theirs.
func (o *operator) fewInReach(p *pass) bool {
	voters := filter(p.Cluster.Members, func(m fleet.Member) bool { return m.Role == fleet.Voter })
	inReach := filter(voters, func(m fleet.Member) bool {
		at := o.w.machine(m.Machine)
		return at != nil && p.Volumes[m.Volume].Where.Machine == m.Machine && !o.silent(at)
	})
	return len(inReach) < fleet.Majority(len(voters))
}

func (o *operator) askForProof(p *pass, member *process) {
	if p.decided {
		return
	}
	o.w.after(member.actor, 0, func() {
		if m := p.Cluster.Member(member.id.Volume); m == nil || p.Cluster.Identity(*m) != member.id {
			return
		}
		member.prove(func() {
			state := member.look()
			state.Proved = true
			o.w.send(member.host, o.actor, func() { o.proved(p, member.id.Volume, state) })
		})
	})
}

// lookAt asks the agent and the member where the scheduler last said that the volume is.
func (o *operator) lookAt(p *pass, v fleet.VolumeID, id fleet.Identity) (member *process) {
	w, n := o.w, o.notesOn(v)
	n.learn(w.listed(v))
	if m := p.Cluster.Member(v); n.where.Version == 0 && (m == nil || !m.Fresh) {
		n.learn(w.lookUp(v))
	}
	seen := o.recall(p, v, id)
	if m := w.machine(n.where.Machine); m != nil && !o.silent(m) && w.answers(o.host, m.agent) {
		seen.Agent, o.heard[m.host] = m.look(w.volume(v)), w.now
		p.Floors.Merge(m.floors)
	}
	at := n.where.Address
	if seen.Agent != nil {
		at = seen.Agent.Address
	}
	asked := p.Cluster.Phase != fleet.Closing && (seen.Agent == nil || seen.Agent.Running)
	if member = w.listening(at, id); member != nil {
		// The agent's reports may arrive though no request gets through.
		seen.Vouched = member.awake() && member.gateOpen() && member.leader != 0 && w.now-o.heard[member.host] <= 2*reportEvery
		seen.Alarm = member.alarmed() && w.now-o.heard[member.host] <= 2*reportEvery
	}
	if asked && member != nil && w.answers(o.host, member.actor) {
		seen.Member = member.look()
		seen.Alarm = seen.Member.Alarm
	} else {
		member = nil
	}
	p.Volumes[v] = seen
	return member
}

// recall is what the operator knows of a volume without asking.
func (o *operator) recall(p *pass, v fleet.VolumeID, id fleet.Identity) plan.Seen {
	n := o.notesOn(v)
	if n.testifiedIn != p.Cluster.Generation || p.Cluster.Override != nil && !n.thorough {
		n.testimony = nil
	}
	if n.testimony != nil {
		p.witnessed[v] = n.witnessed
	}
	seen := plan.Seen{Where: n.where, Moving: n.moving, Testimony: n.testimony, TestifiedAt: n.testifiedAt, RewriteFailed: n.rewriteFailed[id]}
	seen.DeleteRefused = n.deleteRefused
	if n.startedAs == id {
		seen.StartFailed = n.startFailed
	}
	if n.comparedIn == p.Cluster.Generation {
		seen.Likeness = n.likeness
	}
	return seen
}

// listening returns the process at an address, if it is the member that the caller means.
func (w *world) listening(at fleet.Address, id fleet.Identity) *process {
	if i := slices.IndexFunc(w.processes, func(p *process) bool { return p.id == id && p.address == at }); i >= 0 {
		return w.processes[i]
	}
	return nil
}

func (o *operator) proved(p *pass, v fleet.VolumeID, state *message.MemberState) {
	seen := p.Volumes[v]
	if p.decided || seen.Member.Proved {
		return
	}
	seen.Member, p.proved = state, true
	p.Volumes[v] = seen
	for _, n := range o.notes {
		if p.Cluster.Phase != fleet.Opening {
			n.testimony = nil // the logs have moved on
		}
	}
	// A slow leader's proof often comes together with its followers'.
	if p.waiting--; p.waiting == 0 || o.w.now-p.began < leaderFirst || o.w.chance(0.5) {
		o.decide(p)
	}
}

func (o *operator) silent(m *machine) bool { return o.w.now-o.heard[m.host] > suspectAfter }

func (o *operator) machines() map[fleet.MachineID]plan.Machine {
	all := make(map[fleet.MachineID]plan.Machine, len(o.w.machines))
	for _, m := range o.w.machines {
		all[m.ID] = plan.Machine{
			Machine: m.Machine, Silent: o.silent(m), Suspect: o.w.now-o.heard[m.host] > overdueAfter, Drained: o.w.upkeep.drained[m.host] > 0,
			CutOff: !o.silent(m) && !o.w.net.carries(o.host, m.host),
		}
	}
	return all
}

func (o *operator) decide(p *pass) {
	if p.decided {
		return
	}
	w := o.w
	if p.decided = true; w.now-p.began > maxLook {
		o.passing = false
		o.wakeSoon()
		return
	}
	o.unproved = !p.proved
	p.Now, p.Machines, p.Wardens = o.time(), o.machines(), o.wardens()
	p.Nonce = strconv.FormatUint(w.rand.Uint64(), 36)
	p.Mirrors, p.mirrors = map[fleet.MirrorID]fleet.MirrorTestimony{}, maps.Clone(o.mirrors)
	for id, said := range o.mirrors {
		if said.in == p.Cluster.Generation {
			p.Mirrors[id] = said.MirrorTestimony
		}
	}
	p.Chores, p.AwaitsBase = w.chores(p), w.mix.backups && p.Cluster.Baseless != 0
	p.Comparison, o.comparison = o.comparison, nil
	p.Floors.Merge(o.floors)
	w.noteShown(p)
	d := plan.Next(p.Observation, o.memory)
	if d.WantsArchive && p.Cluster.UID == uid {
		p.Archive = w.furthest()
		d = plan.Next(p.Observation, o.memory)
	}
	o.memory = d.Memory
	w.keptUnheld(p, d)
	if w.trace != nil && d.Conclusion != o.said {
		o.said = d.Conclusion
		w.log("%s: %s %v", o.id, d.Conclusion, d.Problems)
	}
	if d.Record != nil {
		w.reached("decided", nil, o)
	}
	w.after(o.actor, w.latency(), func() {
		o.passing = false
		if d.Forget && o.hasLedger() {
			w.forget(p.version)
		}
		if d.Record != nil {
			if !w.announce(p, *d.Record) || !o.hasLedger() || !w.holdsFloorFor(p.version, *d.Record) || !w.swap(p.version, *d.Record, string(o.id)) {
				o.wake(4 * soon)
				return
			}
			w.judged(o, p, d)
			p.Cluster, p.version = *d.Record, p.version+1
			w.reached("recorded", nil, o)
			o.wakeSoon()
		}
		o.trail.last, o.trail.version = p, p.version
		w.after(o.actor, 0, func() { o.act(p, d) })
	})
}

func (o *operator) act(p *pass, d plan.Decision) {
	for _, step := range d.Steps {
		o.take(p, step)
	}
	o.w.chooseCopy(p, o.memory)
	switch d.Verdict {
	case plan.None:
		o.wake(idleEvery)
		if !d.Due.IsZero() {
			o.wake(min(time.Second, max(0, d.Due.Sub(o.time()))))
		}
	case plan.Blocked:
		o.w.consider(o, p, *d.Block)
		o.wake(idleEvery)
	default:
		o.wake(o.rest(p, d))
	}
}
