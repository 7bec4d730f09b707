package seeded

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/scheduling"
)

// strandTail cuts off a leader that has a watch open, gives it more writes than the others will commit, and takes its
// volume. The first that the old process then hears is a heartbeat for its successor, which has caught up. That makes
// it take its own tail for committed (rule 8).
func strandTail(w *world, old *process) {
	w.mix.swift, w.mix.guarded = true, false
	w.askOnce(old, false, func() {
		w.disturbed = w.now
		mend := w.lasting("the leader's partition", w.sever([]*machine{old.machine}, nil))
		for range 200 {
			w.askOnce(old, true, func() {})
		}
		w.after(nil, 400*ms, func() {
			w.disturbed = w.now
			old.write(old.commitBackend) // so that no write tells it of the loss
			w.schedule(old.disk.where().Call(scheduling.Detach, old.machine.ID), func(scheduling.Volume) {})
		})
		w.every(old.actor, 100*ms, func() {
			for _, p := range w.processes {
				if old.detached && p.id == old.id && p.leader != 0 && !p.leads() && p.state.Term > old.term() {
					mend()
					old.hear(p.heartbeat())
				}
			}
		})
	})
}

// heartbeat is what a follower's leader sends it.
func (p *process) heartbeat() *pb.Message {
	return &pb.Message{
		Type: pb.MsgHeartbeat.Enum(), From: new(uint64(p.leader)), To: new(uint64(p.id.Member)),
		Term: new(uint64(p.hard.term)), Commit: new(uint64(p.hard.commit)),
	}
}
