package member

import (
	"context"
	"maps"
	"sync"
	"time"

	"requorum/internal/node/pace"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// askWait is how long a call waits for the other members to say what they know of its token.
const askWait = time.Second

// untoldFor is how long after the others were told of a token's use they hear of no further one.
func untoldFor() time.Duration { return tokenIdle / 5 }

// askLogin asks a member what it knows of one token.
var askLogin = rpc.New[loginsRequest, loginState]("peer/login", pki.Member)

// loginState has nothing set if the member has not run for long enough to know.
type loginState struct {
	Live  bool `json:"live"`
	Ended bool `json:"ended"`
	// Barely is set if a use that it was never told of could have kept the token live.
	Barely bool `json:"barely,omitzero"`
}

// noteLogins tells a member of tokens that are in use at another.
var noteLogins = rpc.New[loginsRequest, rpc.None]("peer/logins", pki.Member)

type loginsRequest struct {
	peerRef
	Serials []string `json:"serials"`
}

// logins are the tokens that are in use, by their serials.
type logins struct {
	// began is when the process started, or the oldest that it inherits from. For tokenIdle it can't know which were in use then.
	began     time.Time
	passwords passwords
	untold    untold

	// noting is held to write ended to the volume.
	noting sync.Mutex

	mu    sync.Mutex
	used  map[string]usage
	ended endedLogins
}

// usage has the last use that this member knows of, and the last that all were told of.
type usage struct{ last, told time.Time }

// note reports whether the others must be told of a use here.
func (l *logins) note(serial string, here bool, now time.Time) (news bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.used == nil {
		l.used = map[string]usage{}
	}
	u := usage{now, l.used[serial].told}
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
	u := l.used[serial]
	live := now.Sub(u.last) < tokenIdle
	known := now.Sub(l.began) >= tokenIdle || l.ended.has(serial)
	return loginState{Live: live, Ended: !live && known, Barely: !live && !u.stale(now)}
}

func (u usage) stale(now time.Time) bool { return now.Sub(u.told) >= tokenIdle+untoldFor() }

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
	}
}

func (l *logins) prune(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.used, func(_ string, u usage) bool { return u.stale(now) })
}

// shareLogins learns of the other members' logins, and forgets those that have ended.
func (m *member) shareLogins(ctx context.Context) {
	go m.fetchLogins(ctx)
	go m.tellMissed(ctx)
	for pace.Sleep(ctx, untoldFor()) {
		m.logins.prune(time.Now())
		m.noteEnded("")
	}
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
	} else {
		m.noteEnded(serial)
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

// mayBeLive judges by every member's word. It takes a token of which nobody can know, and one whose last use may
// have been at a member that has since restarted or fallen silent.
func mayBeLive(states []loginState) bool {
	var ended, barely, unsure bool
	for _, s := range states {
		if s.Live {
			return true
		}
		ended, barely, unsure = ended || s.Ended, barely || s.Barely, unsure || !s.Ended
	}
	return !ended || barely && unsure
}

func (m *member) answerLogin(_ context.Context, req loginsRequest) (loginState, error) {
	if err := m.expectPeer(req.peerRef); err != nil || len(req.Serials) != 1 {
		return loginState{}, err
	}
	return m.logins.state(req.Serials[0], time.Now()), nil
}
