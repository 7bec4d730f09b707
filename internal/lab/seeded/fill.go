package seeded

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

// joins reports whether the member is no part of its own membership yet.
func (p *process) joins() bool {
	_, added := p.state.members.Find(p.id.Member)
	return p.node != nil && !added && !p.frozen()
}

// fill copies the database of the first source that can commit an entry after it has made its snapshot.
func (p *process) fill(req message.FillRequest, reply func(*fleet.Refusal)) {
	w, done := p.w, false
	finish := func() {
		if !done {
			done = true
			reply(nil)
		}
	}
	w.after(p.actor, changeTimeout, finish)
	source := p.peer(req.Sources[0].ID)
	for _, other := range w.processes {
		if other.id.Member == req.Sources[0].ID && other.url == req.Sources[0].URLs[0] {
			source = other
		}
	}
	if !p.joins() || source == nil || source.node == nil || source.id.Generation() != p.id.Generation() || !w.answers(p.host, source.actor) {
		return
	}
	if source.meetsDamagedRow() {
		return
	}
	snapshot, _ := storage{source}.Snapshot() // never fails
	last := source.state
	if _, added := last.members.Find(p.id.Member); !added {
		snapshot.Metadata.ConfState.Learners = append(snapshot.Metadata.ConfState.Learners, uint64(p.id.Member))
	}
	source.barrier(func() {
		w.after(p.actor, w.between(10*ms, time.Second), func() {
			if m := (&pb.Message{Type: pb.MsgSnap.Enum(), Snapshot: snapshot}); !done && !last.alarm && !p.refuses(m) {
				w.count("filled")
				p.uncompared, p.mark, p.cameDiverged = true, nil, source.files.diverged
				p.takeCommitted(last, m)
			}
			finish()
		})
	})
}

// feed gives a joiner the archive's entries, if they follow its last commit.
func (m *machine) feed(d *disk, id fleet.Identity) {
	p, last := m.slot(d).process, m.w.archived
	if p == nil || p.id != id {
		return
	}
	if !p.joins() || last == nil || m.w.storeDown > 0 || last.Term.Generation() > id.Generation() || last.Index <= p.hard.commit {
		return
	}
	after := last.at(p.hard.commit)
	appended := &pb.Message{Type: pb.MsgApp.Enum(), LogTerm: new(uint64(after.Term)), Index: new(uint64(after.Index)), Commit: new(uint64(last.Index))}
	for _, e := range last.since(after.Index) {
		if e.raw == nil { // an override began here
			return
		}
		appended.Entries = append(appended.Entries, e.raw)
	}
	m.w.count("fed from the archive")
	p.takeCommitted(last, appended)
}

func (p *process) takeCommitted(last *entry, m *pb.Message) {
	m.From, m.To = new(uint64(fleet.NewMemberID(p.id.Generation(), 0))), new(uint64(p.id.Member))
	m.Term = new(uint64(max(p.term(), last.Term)))
	p.step(m)
	p.step(&pb.Message{Type: pb.MsgForgetLeader.Enum()})
}

// halt ends a member whose volume is to move.
func (m *machine) halt(d *disk, permit message.Permit) {
	if s := m.slot(d); s.process != nil && s.identity == permit.Identity && s.process.starts == permit.Starts {
		m.w.count("stopped to move")
		s.watch = nil
		s.process.exit("its volume moves")
	}
}
