package member

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"requorum/internal/node/pace"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// etcd's Go client logs in for each stream that it opens, so all the clients of a dead member do so together at the
// next. That one must not hash their passwords again, nor wait for the dead: their leases would run out meanwhile.

// swapMatches tells a member of passwords that have matched, and may ask for all that it knows of.
var swapMatches = rpc.New[matchesRequest, []match]("peer/matches", pki.Member)

type matchesRequest struct {
	peerRef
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
func (m *member) announce(serial string, passwords []match) {
	u := &m.logins.untold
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
		go m.tellUntold()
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
func (m *member) tellUntold() {
	for serials, matches := m.logins.untold.take(); len(serials) > 0; serials, matches = m.logins.untold.take() {
		ctx, cancel := context.WithTimeout(context.Background(), askWait)
		m.toPeers(func(address string, ref peerRef) {
			if _, err := noteLogins.Call(ctx, m.peers, address, loginsRequest{ref, serials}); err != nil {
				m.logins.untold.missed.Store(ref.Member, time.Now())
			}
			_, _ = swapMatches.Call(ctx, m.peers, address, matchesRequest{peerRef: ref, Matches: matches}) // or it hashes the password
		})
		cancel()
	}
}

// fetchLogins asks each peer for what it knew before the two were in one membership, and this process ran. News goes to an ID,
// so a member that rejoins under a new one asks again. It tries until the peer has answered, or what that knew is stale.
func (m *member) fetchLogins(ctx context.Context) {
	var askUntil sync.Map
	for self := m.node.id(); m.gate.Await(ctx, math.MaxInt64) == nil; {
		if id := m.node.id(); id != self {
			self = id
			askUntil.Clear()
		}
		if m.node.AuthStore().IsAuthEnabled() && m.node.Cluster().Member(types.ID(self)) != nil {
			m.toPeers(func(address string, ref peerRef) {
				until, _ := askUntil.LoadOrStore(ref.Member, time.Now().Add(tokenIdle))
				if time.Now().Before(until.(time.Time)) && m.fetchLoginsFrom(ctx, address, ref) {
					askUntil.Store(ref.Member, time.Time{})
				}
			})
		}
		if !pace.NextChore(ctx) {
			return
		}
	}
}

// fetchLoginsFrom learns which tokens are in use, and which passwords have matched. It reports whether another try would gain nothing.
func (m *member) fetchLoginsFrom(ctx context.Context, address string, ref peerRef) bool {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	matches, _ := swapMatches.Call(ctx, m.peers, address, matchesRequest{peerRef: ref, WantAll: true}) // or it hashes the passwords
	m.takeMatches(matches)
	asked := time.Now() // so that a late answer makes no use more recent
	known, err := askLogins.Call(ctx, m.peers, address, ref)
	if err == nil {
		m.logins.inherit(known, asked)
	}
	return err == nil || errors.Is(err, rpc.ErrNoSuchCall)
}

func (m *member) swapMatches(_ context.Context, req matchesRequest) ([]match, error) {
	if err := m.expectPeer(req.peerRef); err != nil {
		return nil, err
	}
	for _, password := range req.Matches {
		m.logins.passwords.matched.Store(password.User, password)
	}
	if !req.WantAll {
		return nil, nil
	}
	return m.logins.passwords.all(), nil
}

// takeMatches keeps what this member has, which is no older.
func (m *member) takeMatches(matches []match) {
	for _, password := range matches {
		m.logins.passwords.matched.LoadOrStore(password.User, password)
	}
}
