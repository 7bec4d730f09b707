package seeded

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// The real judges hear the machines' beats, agree that a place is down, and tell the members. Their verdict
// is only a hint, so these faults bring it about where it is false too. Few layouts have a majority in one
// zone, so the judges are first told that a majority's machines are a zone of their own.

var downs = []fault{
	{"a majority's place dies", asOnePlace(func(w *world, machines []*machine) { w.death(machines) })},
	{"a majority's place stalls briefly", asOnePlace(func(w *world, machines []*machine) {
		w.after(nil, w.between(100*ms, detect.Timeout), w.lasting("the stall", w.suspend(machines)))
	})},
	{"a majority's place is cut off briefly", asOnePlace(func(w *world, machines []*machine) {
		w.after(nil, w.between(100*ms, detect.Timeout), w.lasting("the break", w.sever(machines, nil)))
	})},
	{"the agents of a majority's place stall", asOnePlace(func(w *world, machines []*machine) {
		var agents []*actor
		for _, m := range machines {
			agents = append(agents, m.agent)
		}
		w.after(nil, w.between(100*ms, detect.Timeout), w.lasting("the agents' stall", w.pause(agents...)))
	})},
}

func asOnePlace(strike func(*world, []*machine)) func(*world, aim) bool {
	return onMajority(func(w *world, machines []*machine) bool {
		w.upkeep.together = machines
		for _, o := range filter(w.operators, func(o *operator) bool { return o.awake() }) {
			o.learnPlaces()
		}
		strike(w, machines)
		return true
	})
}

func (w *world) siteOf(id fleet.MachineID) fleet.Site {
	m := w.machine(id)
	if m == nil {
		return fleet.Site{}
	}
	site := m.Site()
	if slices.Contains(w.upkeep.together, m) {
		site.Zone = "together"
	}
	return site
}

func (o *operator) learnPlaces() {
	var sites []fleet.Site
	for _, id := range o.listed {
		sites = append(sites, o.w.siteOf(id))
	}
	o.judge.Weigh(o.time(), o.id, "", sites)
}

// listen gives the judge the beats since the last sweep. While no machine is newly missed, the last of them will do.
func (o *operator) listen() {
	w, now := o.w, o.time()
	heard := filter(w.machines, func(m *machine) bool { return m.agent.awake() && w.net.carries(m.host, o.host) })
	from := now
	if slices.ContainsFunc(w.machines, func(m *machine) bool { return !o.machines[m.ID].Suspect && !slices.Contains(heard, m) }) {
		from = now.Add(-sweepEvery * 3 / 4)
	}
	var silent []string
	for at := from; !at.After(now); at = at.Add(detect.ListenEvery) {
		for _, m := range heard {
			o.judge.Beat(m.ID, at)
		}
		silent = o.judge.Listen(at, fleet.DefaultSuspectAfter)
	}
	for _, other := range w.operators {
		if other != o && len(silent) > 0 && other.awake() && w.net.joins(o.host, other.host) {
			other.judge.TakeFinding(o.id, silent, now)
		}
	}
	o.loseMachines(now)
	if fallen := o.judge.Agree(now, len(w.operators)); len(fallen) > 0 {
		w.log("%s takes %v for down", o.id, fallen.Paths())
		w.count("place taken for down")
		o.tellDown()
		o.giveVerdict(o.judge.Down().Paths())
	}
}

// takesForDead reports whether all that the operator has says that a leader has just died: its whole place has fallen silent, and a voter
// outside lost it at about the same time, or never had it. Only a question to the leader could tell, and no recovery waits for that.
func (o *operator) takesForDead(leader *process) bool {
	w := o.w
	unreported := !o.Sighting(leader.machine.ID, leader.id.Volume).Leads
	down := func(p *process) bool {
		return o.judge.Down()[w.siteOf(p.machine.ID).RackPlace()] || o.takesForGone(p.machine.ID)
	}
	return down(leader) && !w.answers(o.host, leader.machine.agent) && slices.ContainsFunc(w.processes, func(p *process) bool {
		outside := p.id.Generation() == leader.id.Generation() && p.node != nil && p.votes() && !down(p)
		return outside && p.awake() && p.alarmed() && (unreported || p.quietInAlarm() < detect.Timeout)
	})
}

// told is a member's last word of what is down.
type told struct {
	message.Down
	until time.Duration
}

func (o *operator) tellDown() { o.tellWord(o.judge.Down().Of(&o.w.ledger.record, o.w.siteOf)) }

func (o *operator) tellWord(word message.Down) {
	w := o.w
	for _, p := range w.processes {
		if p.dead || slices.Contains(word.Members, p.id.Member) || !w.answers(o.host, p.machine.agent) {
			continue
		}
		w.after(p.actor, w.latency(), func() {
			p.told = told{word, w.now + detect.DownLife}
			p.replaceLeader()
			w.after(p.machine.agent, 0, p.machine.beat)
		})
	}
}

func (p *process) takesForDown(id fleet.MemberID) bool {
	return p.w.now < p.told.until && slices.Contains(p.told.Members, id) && !slices.ContainsFunc(p.w.processes, func(other *process) bool {
		return other.id.Member == id && other.awake() && p.w.net.joins(p.host, other.host)
	})
}

func (p *process) lostMajority() bool {
	if p.w.now >= p.told.until {
		return false
	}
	voters := p.state.members.Voters()
	return p.votes() && len(voters)-len(filter(voters, p.takesForDown)) < fleet.Majority(len(voters))
}

// quietInAlarm tells an old alarm from one that a verdict has just raised.
func (p *process) quietInAlarm() time.Duration {
	if !p.alarmed() {
		return 0
	}
	return p.w.now - p.inTouch
}

func (p *process) keeperDown(l *link) bool {
	return p.w.now < p.told.until && l.keeper != nil && slices.Contains(p.told.Keepers, l.keeper.ID)
}

// replaceLeader follows the real succession's advice for as long as the leader is taken for down.
func (p *process) replaceLeader() {
	if p.node == nil || !p.takesForDown(p.leader) || p.lostMajority() || !p.votes() {
		return
	}
	old, began := p.leader, p.w.now
	left := slices.DeleteFunc(p.state.members.Voters(), p.takesForDown)
	succession := detect.NewSuccession(slices.Index(left, p.id.Member), p.hard.term)
	var heed func()
	heed = func() {
		if p.frozen() || !p.takesForDown(old) || p.leader != 0 && p.leader != old {
			return
		}
		defer p.crashOnPanic()
		advice := succession.Next(detect.Race{Since: p.w.now - began, Term: p.hard.term, Follows: p.leader != 0})
		if advice.Forget {
			p.w.count("leader forgotten")
			p.step(&pb.Message{Type: pb.MsgForgetLeader.Enum(), From: new(uint64(p.id.Member)), Term: new(uint64(p.hard.term))})
		}
		if advice.Campaign {
			_ = p.node.Campaign() // a learner refuses
			p.pump()
		}
		p.w.after(p.actor, max(detect.SuccessionEvery, (p.w.now-began)/4), heed)
	}
	heed()
}
