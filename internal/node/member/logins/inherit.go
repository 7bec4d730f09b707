package logins

import (
	"context"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/pace"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// AskLogins asks a member for all that it knows of tokens. A roll would otherwise leave nobody who knew which are in use.
var AskLogins = rpc.New[peering.Ref, Bequest]("peer/all-logins", pki.Member)

// giveLogins tells a member of uses that it would not know of if the others were lost.
var giveLogins = rpc.New[givenLogins, rpc.None]("peer/give-logins", pki.Member)

type givenLogins struct {
	peering.Ref
	Known Bequest `json:"known"`
}

func (l *Logins) takeLogins(_ context.Context, req givenLogins) (none rpc.None, _ error) {
	if err := l.others.Expect(req.Ref); err != nil {
		return none, err
	}
	l.uses.inherit(req.Known, time.Now())
	return none, nil
}

// tellMissed goes on until each member has been told, or the news that it missed is stale.
func (l *Logins) tellMissed(ctx context.Context) {
	missed := &l.uses.untold.missed
	for pace.NextChore(ctx) {
		for id, at := range missed.Range {
			peer, found := l.others.Membership().Find(id.(fleet.MemberID))
			if !found || time.Since(at.(time.Time)) >= TokenIdle || l.giveLogins(ctx, peering.Address(peer), peer.ID, l.uses.bequest(time.Time{}, time.Now())) {
				missed.CompareAndDelete(id, at)
			}
		}
	}
}

// shareUses tells the others of the uses here since a time.
func (l *Logins) shareUses(ctx context.Context, since time.Time) {
	if uses := l.uses.bequest(since, time.Now()); len(uses.Used) > 0 {
		l.others.Each(func(address string, ref peering.Ref) {
			if !l.giveLogins(ctx, address, ref.Member, uses) {
				l.uses.untold.missed.Store(ref.Member, time.Now())
			}
		})
	}
}

// giveLogins reports whether another try would gain nothing.
func (l *Logins) giveLogins(ctx context.Context, address string, to fleet.MemberID, known Bequest) bool {
	ctx, cancel := context.WithTimeout(ctx, peering.AskWait)
	defer cancel()
	_, err := giveLogins.Call(ctx, l.others.Client, address, givenLogins{peering.RefOf(l.others.Self(), to), known})
	return err == nil
}

// Bequest has ages, since the members' clocks may differ.
type Bequest struct {
	// Covers is how far back it goes.
	Covers time.Duration `json:"covers"`
	// Used is how long ago each token was used. Release 0fae1978 gives an earlier use, and adds a minute to what it is given.
	Used map[string]time.Duration `json:"told"`
}

func (l *Logins) answerLogins(_ context.Context, ref peering.Ref) (Bequest, error) {
	if err := l.others.Expect(ref); err != nil {
		return Bequest{}, err
	}
	return l.uses.bequest(time.Time{}, time.Now()), nil
}

// bequest has the tokens that were used here since a time. With the zero time it has all.
func (l *uses) bequest(since, now time.Time) Bequest {
	l.mu.Lock()
	defer l.mu.Unlock()
	b := Bequest{now.Sub(l.began), map[string]time.Duration{}}
	for serial, u := range l.used {
		if !u.here.Before(since) {
			b.Used[serial] = now.Sub(u.last)
		}
	}
	return b
}

func (l *uses) inherit(b Bequest, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.used == nil {
		l.used = map[string]usage{}
	}
	for serial, age := range b.Used {
		if u := l.used[serial]; now.Add(-age).After(u.last) {
			u.last = now.Add(-age)
			l.used[serial] = u
		}
	}
	l.began = now.Add(-max(b.Covers, now.Sub(l.began)))
}
