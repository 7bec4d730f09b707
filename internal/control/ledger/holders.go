package ledger

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// holderTimeout ends a call to a holder, so that it can be made again. Nothing goes on because of it.
const holderTimeout = time.Second

// contact is what one run knows of a holder.
type contact struct {
	// Holding is its last reply, if it has given one. The call began at that turn and that beat.
	api.Holding
	replied bool
	turn    turn
	beat    uint64
	// has is the last entry that it took.
	has fleet.Index
	// calling is when the call that is under way began, and called when the last one ended.
	calling, called time.Time
	// silent is since when its calls have failed. One that takes no floor is of no more use than that.
	silent time.Time
	// unfed is when the leader last failed to give it an offer that this replica was waiting for.
	unfed time.Time
	// risen is when its floor last changed.
	risen time.Time
	// admitted is the last of its restarts that an offer may end, if it is from revision admittedAt or later.
	admitted   string
	admittedAt int64
}

func (c contact) answers() bool { return c.replied && c.silent.IsZero() }

func (c contact) differs(was contact) bool {
	return c.answers() != was.answers() || c.silent != was.silent || c.ID != was.ID || c.Floor != was.Floor || c.Sealed != was.Sealed || c.Shown != was.Shown ||
		c.Restarted != was.Restarted
}

// contacts has one for each holder.
type contacts map[place.Holder]contact

// replies returns the last replies of some holders.
func (all contacts) replies(of func(contact) bool) place.Replies {
	replies := make(place.Replies, len(all))
	for holder, c := range all {
		if c.replied && of(c) {
			replies[holder] = c.Kept
		}
	}
	return replies
}

func anyContact(contact) bool { return true }

// holders is what one run has heard from those that hold the ledger.
type holders struct {
	mu       sync.Mutex
	contacts contacts
}

func (hs *holders) all() contacts {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	return maps.Clone(hs.contacts)
}

// floors are the last replies, of those that have fallen silent since too.
func (hs *holders) floors() place.Floors { return hs.all().replies(anyContact).Floors() }

func (hs *holders) change(holder place.Holder, change func(*contact)) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	c := hs.contacts[holder]
	change(&c)
	hs.contacts[holder] = c
}

// begin reports whether a call may be made. Each holder gets one at a time.
func (hs *holders) begin(holder place.Holder) (free bool) {
	hs.change(holder, func(c *contact) {
		free = c.calling.IsZero()
		if free {
			c.calling = time.Now()
		}
	})
	return free
}

// forgetAllBut keeps machines that were once wrong from adding up to two over the years.
func (hs *holders) forgetAllBut(kept map[place.Holder]bool) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	maps.DeleteFunc(hs.contacts, func(holder place.Holder, c contact) bool {
		return holder.Machine != "" && !kept[holder] && c.calling.IsZero()
	})
}

// call makes a holder an offer in the background, unless it is being called already. An offer whose history has no start
// only asks for the floor. Every operator has the entries up to shared.
func (c *confirmation) call(ctx context.Context, calls *sync.WaitGroup, holder place.Holder, agent string, o *offer, shared fleet.Index) {
	if !c.holders.begin(holder) {
		return
	}
	calls.Go(func() {
		t, beat := turn(c.store.held.turns.Load()), c.beats.Load()
		req := api.HoldRequest{Offer: place.Offer{History: o.history, Note: o.note}}
		c.holders.change(holder, func(was *contact) {
			req.Batches, req.Quorum = o.after(max(was.has, shared)), was.beat < beat
			if was.Restarted != "" && o.history.Revision >= was.admittedAt {
				req.Admits = was.admitted
			}
		})
		reply, has, err := c.holdSparingly(ctx, holder, agent, o, req)
		if id := toAdmit(reply, o); err == nil && id != "" {
			if o, reply, err = c.admit(ctx, holder, agent, id); err == nil {
				has = o.last.Index
			}
		}
		var news bool
		c.holders.change(holder, func(now *contact) {
			was := *now
			now.calling, now.called = time.Time{}, time.Now()
			if err == nil && reply.Floor != now.Floor {
				now.risen = now.called
			}
			if err == nil {
				now.Holding, now.replied, now.turn, now.beat = reply, true, t, beat
			}
			if err == nil && o.history.Shared(reply.Floor) >= o.history.Revision && (o.note == nil || reply.Sealed <= o.history.Epoch()) {
				now.silent, now.has = time.Time{}, has
			} else if now.silent.IsZero() {
				now.silent = now.called
			}
			news = now.differs(was) || c.beats.Load() > beat
		})
		// Most replies to a beat come when nobody waits, and say what the last did.
		if news || c.store.held.isAwaited() {
			c.store.held.ask()
		}
	})
}

// toAdmit returns the ID to admit a holder by at once, if there is one. While there are no heirs, that waits for no
// holder, and so delays no first set.
func toAdmit(reply api.Holding, o *offer) string {
	switch {
	case o.note == nil:
		return ""
	case reply.Blank() && reply.ID != "":
		return reply.ID
	case o.heirs.Since == 0:
		return reply.Restarted
	}
	return ""
}

// hold makes one call.
func (c *confirmation) hold(ctx context.Context, holder place.Holder, agent string, o *offer, req api.HoldRequest) (api.Holding, error) {
	s := c.store
	switch holder {
	case place.TheStore:
		return c.holdInStore(ctx, req, o.heirs.Store)
	case s.ownHolder():
		return s.holdOwn(ctx, req)
	}
	ctx, cancel := context.WithTimeout(ctx, s.holderTimeout)
	defer cancel()
	client, address := s.route(holder, agent)
	return api.HoldLedger.Call(ctx, client, address, req)
}

// route says how to call a holder, so that no other answers for it.
func (s *Store) route(holder place.Holder, agent string) (*http.Client, string) {
	if r := s.replica; holder.Operator != "" {
		return rpc.To(r.client, string(holder.Operator)), r.peers[holder.Operator]
	}
	return rpc.To(s.surveyor.Agents, string(holder.Machine)), agent
}

func (s *Store) ownHolder() place.Holder { return place.Holder{Operator: s.replica.self} }

// holdOwn answers api.HoldLedger for this operator.
func (s *Store) holdOwn(ctx context.Context, req api.HoldRequest) (api.Holding, error) {
	reply, err := s.own.Hold(ctx, req)
	reply.Shown = s.held.shown()
	return reply, err
}
