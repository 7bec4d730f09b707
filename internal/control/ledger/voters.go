package ledger

import (
	"cmp"

	"go.etcd.io/etcd/server/v3/etcdserver"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
)

// Layout is where the ledger is, as far as one replica knows.
type Layout struct {
	place.View
	// Voters are fewer than the operators after a takeover or a rescue. There are none while the replica does not run.
	Voters []fleet.OperatorID
}

// Layout needs no quorum.
func (s *Store) Layout() Layout {
	r := s.replica
	l := Layout{View: *cmp.Or(r.places.Load(), new(place.View))}
	if server, err := r.serving(); err == nil {
		l.Voters = r.votersOf(server)
	}
	return l
}

func (r *replica) votersOf(server *etcdserver.EtcdServer) (voters []fleet.OperatorID) {
	for _, m := range server.Cluster().Members() {
		if m.IsLearner {
			continue
		}
		name, _ := r.peers.at(m.PeerURLs[0]) // one that is at no operator's address still counts
		voters = append(voters, name)
	}
	return voters
}

// Voters is how many replicas vote.
func (s *Store) Voters() int { return len(s.Layout().Voters) }
