package ledger

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// status is answered with or without a quorum.
var status = rpc.New[rpc.None, Status]("ledger/status", pki.Admin, pki.Viewer, pki.Operator)

// Status is one replica's word on itself.
type Status struct {
	// Address is its operator's rpc host:port.
	Address  string           `json:"address"`
	Operator fleet.OperatorID `json:"operator,omitempty"`
	// Role is leader, follower, learner, leaderless, stopped or silent. Why explains the last two, and any other trouble.
	Role   string         `json:"role"`
	Why    string         `json:"why,omitempty"`
	Member fleet.MemberID `json:"member,omitempty"`
	// Denied is set if it is silent only because it and the caller don't accept each other's certificates.
	Denied bool `json:"denied,omitempty"`
	// Waits is set if it has a quorum and lacks places. Why then says the same.
	Waits *Wait `json:"waits,omitempty"`
	// Places hold the ledger's floor. A new one is listed once it counts.
	Places []place.Name `json:"places,omitempty"`
	// Heir is set once its operator may take the ledger over.
	Heir bool `json:"heir,omitempty"`
	// Last is the last entry on its disk.
	Last fleet.Position `json:"last,omitzero"`
}

const silent = "silent"

func (r *replica) status(context.Context, rpc.None) (Status, error) {
	now := r.state.Load()
	s := Status{Operator: r.self, Why: now.why, Member: r.notes.get().Member}
	switch server := now.server; {
	case server == nil:
		s.Role = "stopped"
	case server.Leader() == 0:
		s.Role = "leaderless"
	case leads(server):
		s.Role = "leader"
	case r.seatOf(server, r.self).ID == s.Member && !r.seatOf(server, r.self).Learner:
		s.Role = "follower"
	default:
		s.Role = "learner"
	}
	if now.server != nil {
		s.Why, s.Waits = r.trouble(now.server), r.waiting()
	}
	if v := r.places.Load(); v != nil {
		s.Places, s.Heir = slices.Sorted(maps.Keys(v.Places.Now)), v.Heirs.IDs[r.self] == r.heir
	}
	if why := r.obstacle.Load(); why != nil {
		s.Why = cmp.Or(s.Why, "has no quorum") + ", and can't take the ledger over: " + *why
	}
	// A rebuild goes to the freshest disk, which must not be one that it can't use. A replica that is
	// barred may never have examined its own. Why has any fault.
	if disk, _ := r.remains(now.server == nil && r.barred(r.notes.get()) != ""); disk != nil {
		s.Last = disk.Log.Last
	}
	return s, nil
}

// Remote reaches the replicas from outside, by their operators' rpc host:port.
type Remote struct {
	Client    *http.Client
	Operators []string
}

// Status asks every replica how it is.
func (r Remote) Status(ctx context.Context) []Status {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	all := make([]Status, len(r.Operators))
	var wg sync.WaitGroup
	for i, operator := range r.Operators {
		wg.Go(func() {
			address, err := ledgerAddress(operator)
			if err == nil {
				all[i], err = status.Call(ctx, r.Client, address, rpc.None{})
			}
			if err != nil {
				all[i] = Status{Role: silent, Why: err.Error(), Denied: rpc.BadCertificate(err)}
			}
			all[i].Address = operator
		})
	}
	wg.Wait()
	return all
}

// Rebuild has the replica with the freshest disk rebuild the ledger. That takes a little more than a lease.
func (r Remote) Rebuild(ctx context.Context, req RebuildRequest) (Rebuilt, error) {
	all := r.Status(ctx)
	live := slices.DeleteFunc(slices.Clone(all), func(s Status) bool { return s.Role == silent })
	if len(live) == 0 {
		return Rebuilt{}, fmt.Errorf("no operator answers: start at least one, even on an empty disk (%s)", all[0].Why)
	}
	freshest := slices.MaxFunc(live, func(a, b Status) int { return cmp.Or(a.Last.Compare(b.Last), cmp.Compare(b.Operator, a.Operator)) })
	address, err := ledgerAddress(freshest.Address)
	if err != nil {
		return Rebuilt{}, err
	}
	return rebuild.Call(ctx, r.Client, address, req)
}
