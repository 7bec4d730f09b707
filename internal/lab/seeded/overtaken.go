package seeded

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
)

// checkVoters holds Raft's voters against those of the change that was just applied (rule 9).
func (p *process) checkVoters(raft *pb.ConfState) {
	want := p.state.members.Voters()
	if len(raft.Voters) != len(want) || slices.ContainsFunc(want, func(id fleet.MemberID) bool { return !slices.Contains(raft.Voters, uint64(id)) }) {
		p.w.breach("Raft has the log's voters", "%v counts %x, and entry %v makes them %v", p, raft.Voters, p.state.Position, want)
	}
}

// overtakeChange stalls a leader's applier before a change of membership, and cuts it off until it needs a snapshot.
// The applier goes on as soon as Raft has taken that.
func overtakeChange(w *world, leader *process) {
	w.edit(func(c *fleet.Cluster) { c.Spec.Members = 3 + 5 - c.Spec.Members })
	w.at("proposed", func() {
		leader.stalled++
		leader.slow++
		resume := w.lasting("the stall", func() {
			leader.stalled--
			leader.slow--
			w.after(leader.actor, 0, leader.catchUp)
		})
		var awaitSnapshot func()
		awaitSnapshot = func() {
			if leader.node != nil && fleet.Index(leader.node.BasicStatus().GetCommit()) > leader.entries[len(leader.entries)-1].Index {
				resume()
			} else if leader.stalled > 0 {
				w.after(leader.actor, 10*ms, awaitSnapshot)
			}
		}
		w.after(nil, 200*ms, func() {
			self, peers := []host{leader.host}, filter(hostsOf(w.machines), func(h host) bool { return h != leader.host })
			mend := w.lasting("the leader's partition", all(w.net.cut(self, peers), w.net.cut(peers, self)))
			w.disturbed = w.now
			w.after(nil, w.between(5*time.Second, 15*time.Second), all(mend, awaitSnapshot))
		})
	})
}
