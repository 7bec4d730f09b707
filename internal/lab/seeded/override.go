package seeded

import (
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
)

// patience is how long a person leaves a cluster blocked once the faults have stopped. By then the
// operator has had every chance to see that it need not be.
const patience = 45 * time.Second

// person is whoever is on call. Their overrides go through the product's own checks.
type person struct {
	// read is the plan that they mean to accept.
	read *message.Assessment
	// stopped is the generation through which they have stopped every member.
	stopped fleet.Generation
	// entries is how many had been proposed anywhere when their override was recorded.
	entries uint64
}

// consider is the person looking at a blocked cluster. Reading a plan and giving its override are
// two looks, unless they come at once.
func (w *world) consider(p *pass, block fleet.Block) {
	c := w.ledger.record
	w.count("blocked passes")
	late := w.calm != 0 && p.began-max(w.calm, w.truth.progressed) > patience
	if late {
		w.stillBlocked(p.withMissing(block))
	}
	switch {
	case c.Blocked == nil || c.Generation != p.Cluster.Generation || c.Opened != p.Cluster.Opened || c.Override != nil:
	case block.Source == "" && block.Backup == nil && late:
		w.endExcused("with nothing left")
	case w.person.read != nil:
		w.giveOverride(plan.Assess(p.Observation, p.decision.Memory))
	case late || w.mix.hasty && w.chance(0.6):
		if look := plan.Assess(p.Observation, p.decision.Memory); look.Block != nil {
			if w.person.read = &look; w.chance(0.7) {
				w.giveOverride(look)
			}
		}
	}
}

// withMissing adds the volumes that can't be counted to the block of a choice among copies. It names none, since
// it was made before any was read.
func (p *pass) withMissing(block fleet.Block) fleet.Block {
	if given := p.Cluster.Override; given == nil || given.Keep == "" {
		return block
	}
	for _, line := range plan.Assess(p.Observation, p.decision.Memory).Volumes {
		if line.Problem != nil {
			block.Missing = append(block.Missing, line.Volume)
		}
	}
	return block
}

// giveOverride asks for the plan that was read. The operator may be held up between its look and its write.
func (w *world) giveOverride(look message.Assessment) {
	read := *w.person.read
	w.person.read = nil
	req := message.OverrideRequest{Plan: read.Block.Plan, ConfirmedStopped: w.person.stopped >= read.Record.NextGeneration()-1}
	write := func() {
		switch err := w.accept(look, req); fleet.ReasonOf(err) {
		case "":
			w.accepted(read)
			w.after(nil, w.between(2*w.mix.lease, 4*w.mix.lease), func() { w.confirmStopped(req.Plan) })
		case fleet.Unsealed:
			w.count("override refused without the word")
			w.stopMembers(read.Record.Generation)
			w.after(nil, patience, w.releaseMembers)
		default:
			w.count("override refused")
			w.log("the override is refused: %v", err)
		}
	}
	if w.calm == 0 && w.chance(0.1) {
		w.soonAfter("opened", write)
	} else {
		w.after(nil, w.latency(), write)
	}
}

func (w *world) accept(look message.Assessment, req message.OverrideRequest) error {
	next := w.ledger.record.Clone()
	if next.Override == nil {
		req.RevokeLeases = w.revokeOrder()
	}
	accept := plan.Accept
	if next.Pause != nil {
		accept = plan.AcceptInPause
	}
	changed, err := accept(&next, look, req, "a person", time.Unix(1e9, 0).Add(w.now))
	if changed {
		if !next.Override.Same(w.ledger.record.Override) {
			w.count("override given")
			w.person.entries = uint64(len(w.history.entries))
		}
		w.swap(w.ledger.version, next, "a person")
	}
	return err
}

// accepted checks an override against the plan that the person read.
func (w *world) accepted(read message.Assessment) {
	given, told := w.ledger.record.Override, read.Block
	b := given.Block
	if read.Record.Hold != nil && told.Source != "" && b.Source != "" {
		return // its survivors may be serving, and the plan is to keep whatever they have
	}
	if given.Generation != read.Record.Generation || b.Source != told.Source || b.Guaranteed != told.Guaranteed || b.LostEntries != told.LostEntries {
		w.breach("only the plan that was read is accepted", "generation %d has %+v, and the person read %+v of generation %d", given.Generation, b, *told, read.Record.Generation)
	}
}

// stillMeant checks that an override is not carried out once its operator knows that the cluster has served since.
func (w *world) stillMeant(p *pass) {
	if p.Cluster.Override.Keep != "" {
		return // a choice among copies never gives way, and may come before the alarm has shut the others
	}
	tip := w.truth.tips[p.Cluster.Opened]
	known := p.knownFloors()
	known.Merge(p.audible)
	for id, floor := range known {
		if id.Generation() != p.Cluster.Opened || floor.Commit.Index > tip.Index || p.Cluster.Override.Block.Reach.Term.Generation() > p.Cluster.Opened {
			continue
		}
		// Under the alarm a cluster commits, and serves nobody.
		if e := tip.at(floor.Commit.Index); e.Position == floor.Commit && !e.alarm && e.number >= w.person.entries && !w.inWindow("an override of a cluster that serves") {
			w.breach("an override lapses once the cluster serves again", "it has committed %v since", e.Position)
		}
	}
}

// confirmStopped adds the person's word to an override that still waits.
func (w *world) confirmStopped(id string) {
	if given := w.ledger.record.Override; given != nil && given.Plan == id && !given.ConfirmedStopped {
		w.stopMembers(given.Generation)
		if err := w.accept(message.Assessment{}, message.OverrideRequest{Plan: id, ConfirmedStopped: true}); err != nil {
			w.breach("an override takes the person's word", "%v", err)
		}
	}
}

// stopMembers makes the person's word true: each member is stopped, or cut off from its disk.
func (w *world) stopMembers(blocked fleet.Generation) {
	if w.ledger.record.Generation != blocked {
		return
	}
	through := w.ledger.record.NextGeneration() - 1
	for _, p := range w.processes {
		if w.chance(0.5) {
			p.exit("a person stopped it")
		} else {
			p.cutOff()
		}
	}
	for _, d := range w.volumes {
		d.stopped = max(d.stopped, through)
	}
	w.person.stopped, w.disturbed = through, w.now
	w.count("override confirmed stopped")
}

// releaseMembers lets the members run again, if the cluster ceased to be blocked before the override was given.
func (w *world) releaseMembers() {
	switch c := w.ledger.record; {
	case c.Generation > w.person.stopped:
	case c.Blocked != nil || c.Override != nil || w.ledger.ended:
		w.after(nil, patience, w.releaseMembers)
	default:
		w.person.stopped = c.Generation - 1
		for _, d := range w.volumes {
			d.stopped = min(d.stopped, w.person.stopped)
		}
	}
}

// canCommit reports whether a majority of the process's voters still run on disks that they can write to.
func (w *world) canCommit(p *process) bool {
	var able []fleet.MemberID
	for _, peer := range w.processes {
		sealed := slices.ContainsFunc(peer.links, func(l *link) bool {
			k := l.keeper.keeps(l.ID)
			// A keeper never makes anew a mirror that it has lost, so that stops its member as a seal does.
			return k != nil && k.ended || (k == nil || k.last == nil) && l.synced > 0
		})
		if peer.attached() && peer.writable() && peer.open == p.id.Generation() && !sealed {
			able = append(able, peer.id.Member)
		}
	}
	return withoutMajority([]*entry{p.state}, able) == nil
}
