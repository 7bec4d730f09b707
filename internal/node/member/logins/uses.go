package logins

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"requorum/internal/node/member/peering"
	"requorum/internal/node/pace"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// A token is taken only if its own date, or some member, shows a use within TokenIdle. So news that is lost can end one
// early, and revives none.

// untoldFor is how long after the others were told of a token's use a further one can wait for the next sharing.
func untoldFor() time.Duration { return TokenIdle / 5 }

// shareEvery is how long a use may be only in one member's memory.
func shareEvery() time.Duration { return TokenIdle / 30 }

// askLogin asks a member what it knows of one token.
var askLogin = rpc.New[LoginsRequest, loginState]("peer/login", pki.Member)

// loginState has nothing set if the token has no date, and the member's knowledge does not go back far enough.
type loginState struct {
	Live  bool `json:"live"`
	Ended bool `json:"ended"`
}

// NoteLogins tells a member of tokens that are in use at another.
var NoteLogins = rpc.New[LoginsRequest, rpc.None]("peer/logins", pki.Member)

type LoginsRequest struct {
	peering.Ref
	Serials []string `json:"serials"`
}

// uses are the tokens that are in use, by their serials.
type uses struct {
	// began is when the first process started that it inherits from.
	began     time.Time
	passwords passwords
	untold    untold

	// writing guards written, which is the note on the volume.
	writing sync.Mutex
	written Note
	// news has a token when a use should not wait for the next routine note.
	news chan struct{}

	mu   sync.Mutex
	used map[string]usage
}

// usage has the last use that this member knows of, the last that all were told of at once, and the last that was here.
type usage struct{ last, told, here time.Time }

// note reports whether the others must be told of a use here.
func (l *uses) note(serial string, here bool, now time.Time) (news bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.used == nil {
		l.used = map[string]usage{}
	}
	u := l.used[serial]
	u.last = now
	if here {
		u.here = now
	}
	news = here && now.Sub(u.told) >= untoldFor()
	if news || !here {
		u.told = now
	}
	l.used[serial] = u
	return news
}

func (l *uses) state(serial string, now time.Time) loginState {
	l.mu.Lock()
	defer l.mu.Unlock()
	made := madeAt(serial)
	live := now.Sub(l.used[serial].last) < TokenIdle || now.Sub(made).Abs() < TokenIdle // its maker's clock may be ahead
	// A release that dates no token passes no uses on either, so an upgrade from it would end them all.
	upgraded := made.IsZero() && now.Sub(l.began) < TokenIdle
	return loginState{Live: live, Ended: !live && !upgraded}
}

// use reports whether a token may still be live, and if so keeps it that way.
func (l *Logins) use(serial string) bool {
	live := !l.uses.state(serial, time.Now()).Ended
	if live {
		l.keepLive(serial)
	}
	return live
}

// keepLive tells the others at once, since this member may stop at any time.
func (l *Logins) keepLive(serial string, passwords ...match) {
	if l.uses.note(serial, true, time.Now()) {
		l.announce(serial, passwords)
		pace.Signal(l.uses.news)
	}
}

func (l *uses) prune(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.used, func(_ string, u usage) bool { return now.Sub(u.last) >= TokenIdle })
}

// Share exchanges logins with the other members, notes them on the volume, and forgets those that have ended.
func (l *Logins) Share(ctx context.Context) {
	go l.fetchLogins(ctx)
	go l.tellMissed(ctx)
	go l.writeNews(ctx)
	for shared := time.Now(); pace.Sleep(ctx, shareEvery()); {
		now := time.Now()
		l.uses.prune(now)
		go l.shareUses(ctx, shared)
		shared = now
		l.writeLogins()
	}
}

// Leave is for a member that has answered its last call. It does not wait long for a peer that may be stopping too.
func (l *Logins) Leave(ctx context.Context) {
	l.writeLogins()
	ctx, cancel := context.WithTimeout(ctx, peering.TellWait)
	defer cancel()
	l.shareUses(ctx, time.Now().Add(-untoldFor()))
}

func (l *Logins) noteLogins(_ context.Context, req LoginsRequest) (none rpc.None, _ error) {
	if err := l.others.Expect(req.Ref); err != nil {
		return none, err
	}
	for _, serial := range req.Serials {
		l.uses.note(serial, false, time.Now())
	}
	return none, nil
}

// isLive reports whether a token has been used lately, and if so keeps it live. This member may have missed
// the news, or be too new to know, so it asks the others.
func (l *Logins) isLive(ctx context.Context, serial string) bool {
	states := []loginState{l.uses.state(serial, time.Now())}
	if !states[0].Live {
		states = append(l.askAbout(ctx, serial), l.uses.state(serial, time.Now()))
	}
	live := mayBeLive(states)
	if live {
		l.keepLive(serial)
	}
	return live
}

func (l *Logins) askAbout(ctx context.Context, serial string) (states []loginState) {
	ctx, cancel := context.WithTimeout(ctx, peering.AskWait)
	defer cancel()
	var mu sync.Mutex
	l.others.Each(func(address string, ref peering.Ref) {
		state, _ := askLogin.Call(ctx, l.others.Client, address, LoginsRequest{ref, []string{serial}}) // one that is silent knows nothing
		if state.Live {
			cancel()
		}
		mu.Lock()
		defer mu.Unlock()
		states = append(states, state)
	})
	return states
}

// mayBeLive judges by every member's word.
func mayBeLive(states []loginState) bool {
	return slices.ContainsFunc(states, func(s loginState) bool { return s.Live }) || !slices.ContainsFunc(states, func(s loginState) bool { return s.Ended })
}

func (l *Logins) answerLogin(_ context.Context, req LoginsRequest) (loginState, error) {
	if err := l.others.Expect(req.Ref); err != nil || len(req.Serials) != 1 {
		return loginState{}, err
	}
	return l.uses.state(req.Serials[0], time.Now()), nil
}
