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

// askLogins asks a member for all that it knows of tokens. A roll would otherwise leave nobody who knew which had ended.
var askLogins = rpc.New[peerRef, bequest]("peer/all-logins", pki.Member)

// giveLogins is for a member that has missed some news. If the others then restarted, its word would end those tokens.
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
			if !found || (usage{told: at.(time.Time)}).stale(time.Now()) || m.giveLogins(ctx, peer) {
				missed.CompareAndDelete(id, at)
			}
		}
	}
}

// giveLogins reports whether another try would gain nothing.
func (m *member) giveLogins(ctx context.Context, to fleet.Peer) bool {
	ctx, cancel := context.WithTimeout(ctx, askWait)
	defer cancel()
	_, err := giveLogins.Call(ctx, m.peers, peerAddress(to), givenLogins{peerOf(m.node.identity(), to.ID), m.logins.bequest(time.Now())})
	return err == nil || errors.Is(err, rpc.ErrNoSuchCall)
}

// bequest has ages, since the members' clocks may differ.
type bequest struct {
	// Covers is how far back it goes.
	Covers time.Duration `json:"covers"`
	// Told is how long ago all were told of each token's use.
	Told map[string]time.Duration `json:"told"`
}

func (m *member) answerLogins(_ context.Context, ref peerRef) (bequest, error) {
	if err := m.expectPeer(ref); err != nil {
		return bequest{}, err
	}
	return m.logins.bequest(time.Now()), nil
}

func (l *logins) bequest(now time.Time) bequest {
	l.mu.Lock()
	defer l.mu.Unlock()
	b := bequest{now.Sub(l.began), map[string]time.Duration{}}
	for serial, u := range l.used {
		b.Told[serial] = now.Sub(u.told)
	}
	return b
}

// inherit takes each token to have been used for as long as that needed no telling.
func (l *logins) inherit(b bequest, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.used == nil {
		l.used = map[string]usage{}
	}
	for serial, age := range b.Told {
		if told := now.Add(-age); told.After(l.used[serial].told) {
			l.used[serial] = usage{last: told.Add(min(age, untoldFor())), told: told}
		}
	}
	l.began = now.Add(-max(b.Covers, now.Sub(l.began)))
}
