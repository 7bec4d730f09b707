package seeded

import (
	"encoding/binary"

	pb "go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/rows"
)

// setAlarm raises or clears the CORRUPT alarm, as package member does.
func (p *process) setAlarm(raised bool, reply func(*fleet.Refusal)) {
	if !raised && p.leaseLength > 0 {
		reply(fleet.Refuse(fleet.Mismatch, "its generation has opened"))
		return
	}
	p.propose(payload{alarm: &raised, done: func(*entry) { reply(nil) }})
}

// refuses reports whether a message is a snapshot that would replace the member's own keys, though the
// cluster is disputed or they differ from the snapshot's. It then raises the alarm.
func (p *process) refuses(m *pb.Message) bool {
	if m.GetType() != pb.MsgSnap || p.state.Index == 0 {
		return false
	}
	data := m.GetSnapshot().GetData()
	sent := p.w.history.entries[binary.BigEndian.Uint64(data)]
	if !sent.alarm && sent.Index > p.hard.commit && differs(p.state, p.files.diverged, sent, data[8] == 1) != nil {
		p.w.count("snapshot differs")
		p.w.after(p.actor, 0, func() { p.setAlarm(true, func(*fleet.Refusal) {}) })
		return true
	}
	return sent.alarm
}

// differs runs the product's comparison on two databases. Each has one row, which is wrong if it has diverged.
func differs(old *entry, oldWrong bool, newer *entry, newerWrong bool) *fleet.Difference {
	database := func(e *entry, wrong bool) rows.Copy {
		h := rows.Heading{Applied: e.Position, Revision: e.revision, End: rows.Place{Revision: 2}}
		return rows.Of(h, []rows.Row{{Place: rows.Place{Revision: 1}, Sum: map[bool]uint32{true: 1}[wrong]}})
	}
	return rows.Compare(database(old, oldWrong), database(newer, newerWrong))
}

// compareOld is the agent's read of a retired volume, and the operator's comparison. It is nil if no answer comes.
func (m *machine) compareOld(d *disk, id fleet.Identity, with *process) *plan.Likeness {
	manifest, fault := m.glance(d)
	switch {
	case fault != nil:
		return &plan.Likeness{Fault: fault}
	case !m.mounts(d) || manifest.Identity != id || m.slot(d).process != nil:
		return &plan.Likeness{Fault: fleet.Refuse(fleet.Mismatch, "it is not at rest")}
	case d.db == nil || d.damage == damagedDatabase || d.damage.deep():
		return &plan.Likeness{Fault: fleet.Refuse(fleet.Damaged, "it has no sound database")}
	case with == nil || with.node == nil || !with.awake() || with.state.Compare(d.db.Position) < 0:
		return nil
	}
	m.w.count("retired volume compared")
	d.compared = true
	return &plan.Likeness{Differs: differs(d.db, d.diverged, with.state, with.files.diverged)}
}

// unexamined reports whether a retired volume, as it is, has a sound copy of the cluster's history that nobody has compared.
func (w *world) unexamined(d *disk) bool {
	tip := w.truth.tips[w.truth.opened()]
	return !d.compared && !d.spoilt && d.own() && d.damage == intact && d.db.revision > 1 && tip != nil && tip.holds(d.db)
}

// chooseCopy is a person who reads each copy that runs, and keeps the best: one that is right, and then one that is whole.
func (w *world) chooseCopy(p *pass, memory plan.Memory) {
	c := w.ledger.record
	if !w.upkeep.choosing || c.Dispute == "" || c.Phase != fleet.Open || c.Generation != p.Cluster.Generation {
		return
	}
	look := plan.Assess(p.Observation, memory)
	for _, want := range []struct{ right, whole bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		for _, d := range filter(w.volumes, (*disk).exists) {
			choice, refusal := plan.Keep(look, message.KeepRequest{Volume: d.id, AcceptDataLoss: !want.whole, RevokeLeases: w.revokeOrder()})
			if refusal != nil || want.right && d.diverged {
				continue
			}
			if w.count("dispute settled"); !want.whole {
				w.count("dispute settled with loss")
			}
			w.person.entries = uint64(len(w.history.entries))
			w.edit(func(c *fleet.Cluster) { c.CloseForOverride(choice) })
			w.after(nil, w.between(2*w.mix.lease, 4*w.mix.lease), func() { w.confirmStopped(choice.Plan) })
			return
		}
	}
}
