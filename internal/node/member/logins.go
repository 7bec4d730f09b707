package member

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"requorum/internal/node/pace"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// askWait is how long a call waits for the other members to say what they know of its token.
const shareLoginsEvery, askWait = time.Minute, time.Second

// askLogin asks a member what it knows of one token.
var askLogin = rpc.New[loginsRequest, loginState]("peer/login", pki.Member)

// loginState has neither set if the member has not run for long enough to know.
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
	// began is when the process started. For tokenIdle it can't know which were in use then.
	began     time.Time
	passwords passwords
	untold    untold

	mu   sync.Mutex
	used map[string]time.Time
	// news were used here since the others were last told.
	news map[string]bool
}

func (l *logins) note(serial string, here bool, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.used == nil {
		l.used, l.news = map[string]time.Time{}, map[string]bool{}
	}
	l.used[serial] = now
	if here {
		l.news[serial] = true
	}
}

func (l *logins) state(serial string, now time.Time) loginState {
	l.mu.Lock()
	defer l.mu.Unlock()
	live := now.Sub(l.used[serial]) < tokenIdle
	return loginState{Live: live, Ended: !live && now.Sub(l.began) >= tokenIdle}
}

// use reports whether a token may still be live, and if so keeps it that way.
func (l *logins) use(serial string, now time.Time) bool {
	live := !l.state(serial, now).Ended
	if live {
		l.note(serial, true, now)
	}
	return live
}

func (l *logins) takeNews(now time.Time) []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.used, func(_ string, at time.Time) bool { return now.Sub(at) >= tokenIdle })
	defer clear(l.news)
	return slices.Collect(maps.Keys(l.news))
}

// shareLogins keeps a token that is in use here good at the other members, and learns of their logins.
func (m *member) shareLogins(ctx context.Context) {
	go m.fetchMatches(ctx)
	for pace.Sleep(ctx, shareLoginsEvery) {
		if news := m.logins.takeNews(time.Now()); len(news) > 0 {
			m.tellOfLogins(ctx, news)
		}
	}
}

// tellWait bounds a call that only passes news on, and is made again if it fails.
const tellWait = 300 * time.Millisecond

// tellOfLogins may fail. A member that misses the news makes the client log in again, at worst.
func (m *member) tellOfLogins(ctx context.Context, serials []string) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	m.toPeers(func(address string, ref peerRef) {
		_, _ = noteLogins.Call(ctx, m.peers, address, loginsRequest{ref, serials})
	})
}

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
// the news, or be too new to know, so it asks the others. It takes a token of which nobody can know.
func (m *member) isLive(ctx context.Context, serial string) bool {
	if !m.logins.state(serial, time.Now()).Live {
		ctx, cancel := context.WithTimeout(ctx, askWait)
		defer cancel()
		var live, ended atomic.Bool
		m.toPeers(func(address string, ref peerRef) {
			state, _ := askLogin.Call(ctx, m.peers, address, loginsRequest{ref, []string{serial}}) // one that is silent knows nothing
			ended.CompareAndSwap(false, state.Ended)
			if state.Live {
				live.Store(true)
				cancel()
			}
		})
		if live.Load() {
			m.logins.note(serial, true, time.Now())
		} else if ended.Load() {
			return false
		}
	}
	return m.logins.use(serial, time.Now())
}

func (m *member) answerLogin(_ context.Context, req loginsRequest) (loginState, error) {
	if err := m.expectPeer(req.peerRef); err != nil || len(req.Serials) != 1 {
		return loginState{}, err
	}
	return m.logins.state(req.Serials[0], time.Now()), nil
}
