package ledger

import (
	"context"
	"maps"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/beat"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	// exchangeEvery is about how much a disk can lose without the other replicas knowing.
	exchangeEvery   = 250 * time.Millisecond
	exchangeTimeout = 5 * time.Second
)

// exchange is how each replica gives the others its floor, and learns what they know of it.
var exchange = rpc.New[news, answer]("ledger/exchange", pki.Operator)

type news struct {
	// Floor is zero until the receiver's old one has been checked, which it would overwrite.
	Floor floor `json:"floor,omitzero"`
	Seal  seal  `json:"seal,omitzero"`
}

type answer struct {
	Member fleet.MemberID `json:"member"`
	Seal   seal           `json:"seal,omitzero"`
	// Floor is the caller's. It can always refute; its silence vouches only if Witness is set.
	Floor   floor `json:"floor,omitzero"`
	Witness bool  `json:"witness,omitempty"`
	// Unchecked says that the answering replica runs, and has yet to check the caller's floor of it.
	Unchecked bool `json:"unchecked,omitempty"`
	// Confirmed says that the places have shown the answering replica to be no old copy. Held is how far two of them
	// have the ledger, and Waits is set if too few answer it for a decision.
	Confirmed bool  `json:"confirmed,omitempty"`
	Held      int64 `json:"held,omitempty"`
	Waits     bool  `json:"waits,omitempty"`
	// Leads is set by the leader, with the caller's entry in the membership, if it has one.
	Leads bool       `json:"leads,omitempty"`
	Seat  fleet.Peer `json:"seat,omitzero"`

	at time.Time
}

func (r *replica) answer(ctx context.Context, n news) (answer, error) {
	caller := fleet.OperatorID(rpc.Caller(ctx).Name)
	if _, ok := r.peers[caller]; !ok {
		return answer{}, fleet.Refuse(fleet.Denied, "%s is not a replica of this ledger", caller)
	}
	heeded := r.heed(n.Seal)
	err := r.notes.update(func(m *manifest) {
		m.Seal = m.Seal.merge(heeded)
		if n.Floor.Member != 0 {
			m.Heard[caller] = m.Heard[caller].merge(n.Floor)
		}
	})
	m, state := r.notes.get(), r.state.Load()
	a := answer{Member: m.Member, Seal: m.Seal, Floor: m.Heard[caller], Witness: state.witness && !m.sealed() && m.Out == nil}
	if state.server != nil {
		_, a.Unchecked = m.Unchecked[caller]
		have, _, _ := r.cache.held.want(state.server, progress{}) // a run that has ended has none
		a.Member = fleet.MemberID(state.server.MemberID())
		a.Confirmed, a.Held, a.Waits = r.open.Load() == state.server, have.held, r.waits.Load() != nil
		a.Leads = leads(state.server) && m.Begins == 0 // nobody joins before the epoch is on record
		if a.Leads {
			a.Seat = r.seatOf(state.server, caller)
		}
	}
	return a, err
}

// heed drops the seal of a rescue from disks that a takeover had left behind, while this ledger works. A true successor shows
// itself at this operator's holder. keepWatch then takes a generation above the rescued one, whose replicas rejoin.
// That takeover itself stops the ledger for a moment, so the seals that it outbids stay dropped.
func (r *replica) heed(s seal) seal {
	// The bid is read last, since it is made before the ledger stops.
	if s.Distrust == "" && (r.worksAfterTakeover() || uint64(s.Through) < r.bid.Load()) {
		return seal{}
	}
	return s
}

func (r *replica) worksAfterTakeover() bool {
	server, v := r.open.Load(), r.places.Load()
	return server != nil && server.Leader() != 0 && v != nil && v.History.Epoch() > 0 && !r.outbid.Load() && r.waits.Load() == nil
}

// converse exchanges news with one other replica until ctx ends.
func (r *replica) converse(ctx context.Context, peer fleet.OperatorID) {
	for ok := true; ok; ok = beat.Next(ctx, exchangeEvery) {
		m := r.notes.get()
		n := news{Seal: m.Seal}
		// The floor is read first, since a start notes whom it has not checked before it has a new floor.
		if own := r.state.Load().floor; own.Member == m.Member && r.notes.checked(peer) {
			n.Floor = own
		}
		call, cancel := context.WithTimeout(ctx, exchangeTimeout)
		a, err := exchange.Call(call, r.client, r.peers[peer], n)
		cancel()
		if err != nil {
			r.answers.forget(peer)
			continue
		}
		heeded := r.heed(a.Seal)
		r.logFailure("could not write the ledger's manifest", r.notes.update(func(m *manifest) {
			m.Seal = m.Seal.merge(heeded)
			earlier, unchecked := m.Unchecked[peer]
			if !unchecked || n.Floor.Member != 0 {
				return
			}
			switch why, server := a.Floor.refute(peer, earlier), r.state.Load().server; {
			case why == nil:
				delete(m.Unchecked, peer)
			case server == nil: // judge decides
			case a.Floor.Member > earlier.Member || r.runsApart(server): // the first means that a quorum has replaced it
				m.Out = why
			default:
				m.Seal = m.Seal.merge(r.forked(*m, why))
			}
		}))
		r.answers.set(peer, a)
	}
}

// answers has the newest answer of each replica that still answers.
type answers struct {
	mu   sync.Mutex
	last map[fleet.OperatorID]answer
}

func (a *answers) set(peer fleet.OperatorID, latest answer) {
	a.mu.Lock()
	defer a.mu.Unlock()
	latest.at = time.Now()
	a.last[peer] = latest
}

func (a *answers) forgetAll() {
	a.mu.Lock()
	defer a.mu.Unlock()
	clear(a.last)
}

func (a *answers) forget(peer fleet.OperatorID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.last, peer)
}

func (a *answers) all() map[fleet.OperatorID]answer {
	a.mu.Lock()
	defer a.mu.Unlock()
	return maps.Clone(a.last)
}
