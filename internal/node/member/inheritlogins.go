package member

import (
	"context"
	"errors"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/pace"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// askLogins asks a member for all that it knows of tokens. A roll would otherwise leave nobody who knew which are in use.
var askLogins = rpc.New[peerRef, bequest]("peer/all-logins", pki.Member)

// giveLogins tells a member of uses that it would not know of if the others were lost.
var giveLogins = rpc.New[givenLogins, rpc.None]("peer/give-logins", pki.Member)

type givenLogins struct {
	peerRef
	Known bequest `json:"known"`
}

func (m *member) takeLogins(_ context.Context, req givenLogins) (none rpc.None, _ error) {
	if err := m.expectPeer(req.peerRef); err != nil {
		return none, err
	}
	m.logins.inherit(req.Known, time.Now())
	return none, nil
}

// tellMissed goes on until each member has been told, or the news that it missed is stale.
func (m *member) tellMissed(ctx context.Context) {
	missed := &m.logins.untold.missed
	for pace.NextChore(ctx) {
		for id, at := range missed.Range {
			peer, found := m.node.membership().Find(id.(fleet.MemberID))
			if !found || time.Since(at.(time.Time)) >= tokenIdle || m.giveLogins(ctx, peerAddress(peer), peer.ID, m.logins.bequest(time.Time{}, time.Now())) {
				missed.CompareAndDelete(id, at)
			}
		}
	}
}

// shareUses tells the others of the uses here since a time.
func (m *member) shareUses(ctx context.Context, since time.Time) {
	if uses := m.logins.bequest(since, time.Now()); len(uses.Used) > 0 {
		m.toPeers(func(address string, ref peerRef) {
			if !m.giveLogins(ctx, address, ref.Member, uses) {
				m.logins.untold.missed.Store(ref.Member, time.Now())
			}
		})
	}
}

// giveLogins reports whether another try would gain nothing.
func (m *member) giveLogins(ctx context.Context, address string, to fleet.MemberID, known bequest) bool {
	ctx, cancel := context.WithTimeout(ctx, askWait)
	defer cancel()
	_, err := giveLogins.Call(ctx, m.peers, address, givenLogins{peerOf(m.node.identity(), to), known})
	return err == nil || errors.Is(err, rpc.ErrNoSuchCall)
}

// bequest has ages, since the members' clocks may differ.
type bequest struct {
	// Covers is how far back it goes.
	Covers time.Duration `json:"covers"`
	// Used is how long ago each token was used. Release 0fae1978 gives an earlier use, and adds a minute to what it is given.
	Used map[string]time.Duration `json:"told"`
}

func (m *member) answerLogins(_ context.Context, ref peerRef) (bequest, error) {
	if err := m.expectPeer(ref); err != nil {
		return bequest{}, err
	}
	return m.logins.bequest(time.Time{}, time.Now()), nil
}

// bequest has the tokens that were used here since a time. With the zero time it has all.
func (l *logins) bequest(since, now time.Time) bequest {
	l.mu.Lock()
	defer l.mu.Unlock()
	b := bequest{now.Sub(l.began), map[string]time.Duration{}}
	for serial, u := range l.used {
		if !u.here.Before(since) {
			b.Used[serial] = now.Sub(u.last)
		}
	}
	return b
}

func (l *logins) inherit(b bequest, now time.Time) {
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
