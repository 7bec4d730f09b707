package logins

import (
	"context"
	"math"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"requorum/internal/node/member/peering"
	"requorum/internal/node/pace"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// etcd's Go client logs in for each stream that it opens, so all the clients of a dead member do so together at the
// next. That one must not hash their passwords again, nor wait for the dead: their leases would run out meanwhile.

// SwapMatches tells a member of passwords that have matched, and may ask for all that it knows of.
var SwapMatches = rpc.New[MatchesRequest, []match]("peer/matches", pki.Member)

type MatchesRequest struct {
	peering.Ref
	Matches []match `json:"matches"`
	WantAll bool    `json:"wantAll"`
}

// untold are the logins here of which the other members have yet to hear.
type untold struct {
	mu      sync.Mutex
	serials []string
	matches map[string]match
	// telling is set while a goroutine sends them.
	telling bool
	// missed has when each member last failed to take them, until it has been told of all.
	missed sync.Map
}

// announce has the others told of a login or a use soon. Until then they would ask about its token.
func (l *Logins) announce(serial string, passwords []match) {
	u := &l.uses.untold
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.matches == nil {
		u.matches = map[string]match{}
	}
	u.serials = append(u.serials, serial)
	for _, password := range passwords {
		u.matches[password.User] = password
	}
	if !u.telling {
		u.telling = true
		go l.tellUntold()
	}
}

func (u *untold) take() (serials []string, matches []match) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, password := range u.matches {
		matches = append(matches, password)
	}
	serials, u.serials, u.matches, u.telling = u.serials, nil, nil, len(u.serials) > 0
	return serials, matches
}

// tellUntold sends one batch at a time, so that a crowd of logins opens no crowd of connections.
func (l *Logins) tellUntold() {
	for serials, matches := l.uses.untold.take(); len(serials) > 0; serials, matches = l.uses.untold.take() {
		ctx, cancel := context.WithTimeout(context.Background(), peering.AskWait)
		l.others.Each(func(address string, ref peering.Ref) {
			if _, err := NoteLogins.Call(ctx, l.others.Client, address, LoginsRequest{ref, serials}); err != nil {
				l.uses.untold.missed.Store(ref.Member, time.Now())
			}
			_, _ = SwapMatches.Call(ctx, l.others.Client, address, MatchesRequest{Ref: ref, Matches: matches}) // or it hashes the password
		})
		cancel()
	}
}

// fetchLogins asks each peer for what it knew before the two were in one membership, and this process ran. News goes to an ID,
// so a member that rejoins under a new one asks again. It tries until the peer has answered, or what that knew is stale.
func (l *Logins) fetchLogins(ctx context.Context) {
	var askUntil sync.Map
	for self := l.others.Self().Member; l.gate.Await(ctx, math.MaxInt64) == nil; {
		if id := l.others.Self().Member; id != self {
			self = id
			askUntil.Clear()
		}
		if l.etcd.AuthStore().IsAuthEnabled() && l.etcd.Cluster().Member(types.ID(self)) != nil {
			l.others.Each(func(address string, ref peering.Ref) {
				until, _ := askUntil.LoadOrStore(ref.Member, time.Now().Add(TokenIdle))
				if time.Now().Before(until.(time.Time)) && l.fetchLoginsFrom(ctx, address, ref) {
					askUntil.Store(ref.Member, time.Time{})
				}
			})
		}
		if !pace.NextChore(ctx) {
			return
		}
	}
}

// fetchWait bounds the fetching of all that one member knows.
const fetchWait = 5 * time.Second

// fetchLoginsFrom learns which tokens are in use, and which passwords have matched. It reports whether another try would gain nothing.
func (l *Logins) fetchLoginsFrom(ctx context.Context, address string, ref peering.Ref) bool {
	ctx, cancel := context.WithTimeout(ctx, fetchWait)
	defer cancel()
	matches, _ := SwapMatches.Call(ctx, l.others.Client, address, MatchesRequest{Ref: ref, WantAll: true}) // or it hashes the passwords
	l.takeMatches(matches)
	asked := time.Now() // so that a late answer makes no use more recent
	known, err := AskLogins.Call(ctx, l.others.Client, address, ref)
	if err == nil {
		l.uses.inherit(known, asked)
	}
	return err == nil
}

func (l *Logins) swapMatches(_ context.Context, req MatchesRequest) ([]match, error) {
	if err := l.others.Expect(req.Ref); err != nil {
		return nil, err
	}
	for _, password := range req.Matches {
		l.uses.passwords.matched.Store(password.User, password)
	}
	if !req.WantAll {
		return nil, nil
	}
	return l.uses.passwords.all(), nil
}

// takeMatches keeps what this member has, which is no older.
func (l *Logins) takeMatches(matches []match) {
	for _, password := range matches {
		l.uses.passwords.matched.LoadOrStore(password.User, password)
	}
}
