package member

import (
	"context"
	"time"

	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// askLogins asks a member for all that it knows of tokens. A roll would otherwise leave nobody who knew which had ended.
var askLogins = rpc.New[peerRef, bequest]("peer/all-logins", pki.Member)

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
