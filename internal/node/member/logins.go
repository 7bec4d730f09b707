package member

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"requorum/internal/node/pace"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// askWait is how long a call waits for the other members to say what they know of its token.
const askWait = time.Second

// A token is taken only if its own date, or some member, shows a use within tokenIdle. So news that is lost can end one
// early, and revives none.

// untoldFor is how long after the others were told of a token's use a further one can wait for the next sharing.
func untoldFor() time.Duration { return tokenIdle / 5 }

// shareEvery is how long a use may be only in one member's memory.
func shareEvery() time.Duration { return tokenIdle / 30 }

// askLogin asks a member what it knows of one token.
var askLogin = rpc.New[loginsRequest, loginState]("peer/login", pki.Member)

// loginState has nothing set if the token has no date, and the member's knowledge does not go back far enough.
type loginState struct {
	Live  bool `json:"live"`
	Ended bool `json:"ended"`
}

// noteLogins tells a member of tokens that are in use at another.
var noteLogins = rpc.New[loginsRequest, rpc.None]("peer/logins", pki.Member)

type loginsRequest struct {
	peerRef
	Serials []string `json:"serials"`
}

// logins are the tokens that are in use, by their serials.
type logins struct {
	// began is when the first process started that it inherits from.
	began     time.Time
	passwords passwords
	untold    untold

	// writing guards written, which is the note on the volume.
	writing sync.Mutex
	written notedLogins
	// news has a token when a use should not wait for the next routine note.
	news chan struct{}

	mu   sync.Mutex
	used map[string]usage
}

// usage has the last use that this member knows of, the last that all were told of at once, and the last that was here.
type usage struct{ last, told, here time.Time }

// note reports whether the others must be told of a use here.
func (l *logins) note(serial string, here bool, now time.Time) (news bool) {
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

func (l *logins) state(serial string, now time.Time) loginState {
	l.mu.Lock()
	defer l.mu.Unlock()
	made := madeAt(serial)
	live := now.Sub(l.used[serial].last) < tokenIdle || now.Sub(made).Abs() < tokenIdle // its maker's clock may be ahead
	// A release that dates no token passes no uses on either, so an upgrade from it would end them all.
	upgraded := made.IsZero() && now.Sub(l.began) < tokenIdle
	return loginState{Live: live, Ended: !live && !upgraded}
}

// use reports whether a token may still be live, and if so keeps it that way.
func (m *member) use(serial string) bool {
	live := !m.logins.state(serial, time.Now()).Ended
	if live {
		m.keepLive(serial)
	}
	return live
}

// keepLive tells the others at once, since this member may stop at any time.
func (m *member) keepLive(serial string, passwords ...match) {
	if m.logins.note(serial, true, time.Now()) {
		m.announce(serial, passwords)
		leaveToken(m.logins.news)
	}
}

func (l *logins) prune(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.used, func(_ string, u usage) bool { return now.Sub(u.last) >= tokenIdle })
}

// shareLogins exchanges logins with the other members, notes them on the volume, and forgets those that have ended.
func (m *member) shareLogins(ctx context.Context) {
	go m.fetchLogins(ctx)
	go m.tellMissed(ctx)
	go m.writeNews(ctx)
	for shared := time.Now(); pace.Sleep(ctx, shareEvery()); {
		now := time.Now()
		m.logins.prune(now)
		go m.shareUses(ctx, shared)
		shared = now
		m.writeLogins()
	}
}

// leaveLogins is for a member that has answered its last call. It does not wait long for a peer that may be stopping too.
func (m *member) leaveLogins(ctx context.Context) {
	if !m.isBooted() {
		return
	}
	m.writeLogins()
	ctx, cancel := context.WithTimeout(ctx, tellWait)
	defer cancel()
	m.shareUses(ctx, time.Now().Add(-untoldFor()))
}

// tellWait bounds a call that only passes news on, and is made again if it fails.
const tellWait = 300 * time.Millisecond

func (m *member) noteLogins(_ context.Context, req loginsRequest) (none rpc.None, _ error) {
	if err := m.expectPeer(req.peerRef); err != nil {
		return none, err
	}
	for _, serial := range req.Serials {
		m.logins.note(serial, false, time.Now())
	}
	return none, nil
}

// isLive reports whether a token has been used lately, and if so keeps it live. This member may have missed
// the news, or be too new to know, so it asks the others.
func (m *member) isLive(ctx context.Context, serial string) bool {
	states := []loginState{m.logins.state(serial, time.Now())}
	if !states[0].Live {
		states = append(m.askAbout(ctx, serial), m.logins.state(serial, time.Now()))
	}
	live := mayBeLive(states)
	if live {
		m.keepLive(serial)
	}
	return live
}

func (m *member) askAbout(ctx context.Context, serial string) (states []loginState) {
	ctx, cancel := context.WithTimeout(ctx, askWait)
	defer cancel()
	var mu sync.Mutex
	m.toPeers(func(address string, ref peerRef) {
		state, _ := askLogin.Call(ctx, m.peers, address, loginsRequest{ref, []string{serial}}) // one that is silent knows nothing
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

func (m *member) answerLogin(_ context.Context, req loginsRequest) (loginState, error) {
	if err := m.expectPeer(req.peerRef); err != nil || len(req.Serials) != 1 {
		return loginState{}, err
	}
	return m.logins.state(req.Serials[0], time.Now()), nil
}
