package ledger

import (
	"context"
	"math"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
)

// Which holders are called, and when. Safety rests on none of it. The operators come first, since they are few. The machines
// are called for a decision or when an operator is late, and the store when they are late too. Each beat calls the rest.

const (
	// lateAfter is when a call is no longer counted on. A site with a place to spare is in less hurry for the store.
	lateAfter, lateWithSpare = 20 * time.Millisecond, exchangeEvery
	// probeStoreEvery is how soon a ledger that can't spare the store learns that it is down.
	probeStoreEvery = 10 * time.Second
)

// keepRaising calls the holders for whoever waits, and lets those go on that their replies allow.
func (c *confirmation) keepRaising(ctx context.Context) {
	var swept time.Time
	for ctx.Err() == nil {
		sweep := time.Since(swept) >= exchangeEvery
		if sweep {
			swept = time.Now()
		}
		wait := time.Until(swept.Add(exchangeEvery))
		if o, err := c.offer(ctx); err != nil || c.raise(ctx, o, sweep) {
			wait = lateAfter
		}
		select {
		case <-c.store.held.hurry:
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
}

// raise calls each holder that is needed, or on a sweep each that is behind. A dead one holds up no other.
// It reports whether anyone is still waiting.
func (c *confirmation) raise(ctx context.Context, o *offer, sweep bool) (waiting bool) {
	all, beat := c.holders.all(), c.beats.Load()
	have, wanted := c.advance(o.view, all)
	waiting = have.lacks(wanted)
	prompt := func(late time.Duration) place.Replies { return c.store.withoutDown(all.presumed(o.view, late)) }
	needMachines := wanted.held > have.held || waiting && o.View().WithHeirs(prompt(lateAfter), have.held) == 0
	late := lateAfter
	if o.places.HasSpare() {
		late = lateWithSpare
	}
	needStore := needMachines && len(o.View().Away(without(prompt(late), place.TheStore))) > 0

	shared := all.shared(c.operators)
	for _, holder := range slices.Concat(c.operators, o.places.Holders(), []place.Holder{place.TheStore}) {
		was := all[holder]
		has := o.history.Shared(was.Floor)
		behind := has < o.history.Revision || !was.answers()
		useful := behind || wanted.stands > have.stands && was.turn < wanted.stands || holder.Operator != "" && was.turn < wanted.polled
		due, rest := sweep && (behind || was.Restarted != ""), lateAfter
		switch {
		case holder != place.TheStore:
			due = due || was.beat < beat || useful && (needMachines || waiting && holder.Operator != "")
		case c.store.surveyor.Backups == nil:
			continue
		default:
			due = due && (has < max(wanted.held, o.heirs.Since) || !was.answers()) || useful && needStore || !o.places.HasSpare() && time.Since(was.called) > probeStoreEvery
			rest = exchangeEvery
		}
		if !waiting {
			rest = exchangeEvery / 2
		}
		if due && (was.silent.IsZero() || time.Since(was.called) >= rest) {
			c.call(ctx, &c.calls, holder, o.places.Agents[holder.Machine], o, shared)
		}
	}
	return waiting
}

// shared returns the last entry that every operator has taken. No survivor needs a holder for those up to it.
func (all contacts) shared(operators []place.Holder) fleet.Index {
	shared := fleet.Index(math.MaxUint64)
	for _, holder := range operators {
		shared = min(shared, all[holder].has)
	}
	return shared
}

func without(replies place.Replies, holder place.Holder) place.Replies {
	delete(replies, holder)
	return replies
}

// presumed supposes that each holder will take the floor, unless its last call failed or is late. It permits nothing.
func (all contacts) presumed(v view, late time.Duration) place.Replies {
	replies, floor := place.Replies{}, v.history.Floor()
	for _, holder := range append(v.places.Holders(), v.heirs.Holders()...) {
		if c := all[holder]; c.silent.IsZero() && (c.calling.IsZero() || time.Since(c.calling) < late) {
			id := v.heirs.IDs[holder.Operator]
			if c.replied {
				id = c.ID
			}
			replies[holder] = place.Kept{ID: id, Floor: floor, Restarted: c.Restarted}
		}
	}
	return replies
}

// advance lets go on whatever the replies allow, and notes whether the next decision would have to wait.
func (c *confirmation) advance(v view, all contacts) (have, wanted progress) {
	h, r, judged, replies := c.store.held, c.store.replica, v.View(), all.replies(anyContact)
	now := turn(h.turns.Load())
	have, wanted = h.progress()
	if have.held < v.history.Revision {
		have.held = max(have.held, judged.Held(replies))
	}
	for _, a := range r.answers.all() { // this operator may be the only one that is cut off from the places
		if a.Member.Generation() == c.generation {
			have.held = max(have.held, a.Held)
		}
	}
	if have.viewed != v.history.Revision {
		have.stands = 0 // the places may have changed
	}
	have.settled, have.viewed = max(have.settled, judged.Settled(replies, have.held)), v.history.Revision
	have.stands = all.lastTurn(have.stands, max(now, wanted.stands), func(since place.Replies) bool { return judged.Stands(since, have.held) })
	have.polled, have.shown = math.MaxUint64, 0
	for _, holder := range c.operators {
		have.polled, have.shown = min(have.polled, all[holder].turn), max(have.shown, all[holder].Shown)
	}

	var wait *Wait
	presumed := all.presumed(v, math.MaxInt64)
	if away := judged.Away(presumed); len(away) > 0 {
		wait = &Wait{Places: away, Stopped: !judged.Stands(presumed, have.held)}
	}
	h.thin.Store(wait != nil || v.places.Thin(v.history, presumed.Floors()))
	r.waits.Store(wait)
	if v.places.Was == nil {
		r.places.Store(&judged)
	}
	have.away = wait != nil
	h.advance(have)
	return have, wanted
}

// lastTurn returns the latest, up to now, since which the replies are enough. They are known to have been for one.
func (all contacts) lastTurn(known, now turn, enough func(place.Replies) bool) turn {
	turns := []turn{now}
	for _, c := range all {
		turns = append(turns, c.turn)
	}
	slices.Sort(turns)
	for _, t := range turns {
		if t > known && !enough(all.replies(func(c contact) bool { return c.turn >= t })) {
			break
		}
		known = max(known, t)
	}
	return known
}
