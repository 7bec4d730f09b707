package member

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// etcd's own tokens live in memory, so a restart that the tenant never asked for would void them. These are
// signed with the hash of the user's password, which every member has and no client can read. Like etcd's, one
// ends with that password, or when it has not been used for tokenIdle.
const (
	tokenIdle, shareLoginsEvery = 5 * time.Minute, time.Minute
	// voidToken is one that etcd refuses at once.
	voidToken = "lost.0"
)

// noteLogins tells a member of tokens that are in use at another.
var noteLogins = rpc.New[loginsRequest, rpc.None]("peer/logins", pki.Member)

type loginsRequest struct {
	peerRef
	Serials []string `json:"serials"`
}

// logins are the tokens that are in use, by their serials.
type logins struct {
	// began is when the process started. It can't know which were in use then, so it takes any for tokenIdle.
	began time.Time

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
	if l.used[serial] = now; here {
		l.news[serial] = true
	}
}

// use reports whether a token is still live, and if so keeps it that way.
func (l *logins) use(serial string, now time.Time) bool {
	l.mu.Lock()
	live := now.Sub(l.began) < tokenIdle || now.Sub(l.used[serial]) < tokenIdle
	l.mu.Unlock()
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

// sign returns the token of a user for a serial, or nothing if the user has no password.
func (m *member) sign(user, serial string) string {
	tx := schema.NewAuthBackend(m.node.Logger(), m.node.Backend()).ReadTx()
	tx.RLock()
	defer tx.RUnlock()
	secret := tx.UnsafeGetUser(user).GetPassword()
	if len(secret) == 0 {
		return ""
	}
	claim, mac := base64.RawURLEncoding.EncodeToString([]byte(user))+"."+serial, hmac.New(sha256.New, secret)
	mac.Write([]byte(string(m.Identity.UID) + "." + claim))
	return claim + "." + base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

// signLogin gives the client a signed token in place of etcd's.
func (m *member) signLogin(user string, authenticate grpc.UnaryHandler) grpc.UnaryHandler {
	return func(ctx context.Context, req any) (any, error) {
		// Before the check of the password, so that one which is changed meanwhile voids the token.
		serial := rand.Text()
		token := m.sign(user, serial)
		reply, err := authenticate(ctx, req)
		if err == nil {
			reply.(*pb.AuthenticateResponse).Token = token
			m.logins.note(serial, true, time.Now())
			m.tellOfLogins(ctx, []string{serial}, tellWait) // the client's next call may go to another
		}
		return reply, err
	}
}

// logIn makes a call that of its token's user.
func (m *member) logIn(ctx context.Context) context.Context {
	for _, key := range []string{rpctypes.TokenFieldNameGRPC, rpctypes.TokenFieldNameSwagger} {
		tokens := metadata.ValueFromIncomingContext(ctx, key)
		if len(tokens) == 0 {
			continue
		}
		token := strings.TrimPrefix(tokens[0], "Bearer ")
		if parts := strings.Split(token, "."); len(parts) == 3 {
			user, _ := base64.RawURLEncoding.DecodeString(parts[0]) // a wrong one fails the signature
			signed := func() bool { return hmac.Equal([]byte(token), []byte(m.sign(string(user), parts[1]))) }
			// This member may have yet to apply the password. Past the gate it has.
			if (signed() || m.gate.Enter(ctx) == nil && signed()) && m.logins.use(parts[1], time.Now()) {
				return as(ctx, string(user))
			}
		}
		fields, _ := metadata.FromIncomingContext(ctx)
		fields.Set(key, voidToken)
		return metadata.NewIncomingContext(ctx, fields)
	}
	return ctx
}

// shareLogins keeps a token that is in use here good at the other members.
func (m *member) shareLogins(ctx context.Context) {
	for sleep(ctx, shareLoginsEvery) {
		if news := m.logins.takeNews(time.Now()); len(news) > 0 {
			m.tellOfLogins(ctx, news, changeTimeout)
		}
	}
}

// tellWait is how long a login waits for the other members to hear of it.
const tellWait = 300 * time.Millisecond

// tellOfLogins waits up to limit. A member that misses the news makes the client log in again, at worst.
func (m *member) tellOfLogins(ctx context.Context, serials []string, limit time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var all sync.WaitGroup
	for _, peer := range m.node.membership() {
		if peer.ID != m.Identity.Member {
			all.Go(func() {
				_, _ = noteLogins.Call(ctx, m.peers, peerAddress(peer), loginsRequest{peerOf(m.node.identity(), peer.ID), serials})
			})
		}
	}
	all.Wait()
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
