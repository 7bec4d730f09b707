package oldetcd

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"requorum/internal/core/adoption"
)

// A client with no token is the user that its certificate names. etcd lets no caller speak for another,
// so the relay needs a certificate of the old cluster's for each such user. For root it has the fleet's own way in.
const nobody, root = "", "root"

// ignoreCertificate is the header with which etcd's own JSON gateway keeps its certificate from logging a client in.
const ignoreCertificate = "grpcgateway-accept"

func certifiedUser(ctx context.Context) string {
	from, _ := peer.FromContext(ctx)
	if info, ok := from.AuthInfo.(credentials.TLSInfo); ok && len(info.State.VerifiedChains) > 0 {
		return info.State.VerifiedChains[0][0].Subject.CommonName
	}
	return nobody
}

// logins has the keys that the operator has sent, by user. They are zero if it has none for that user.
type logins struct {
	mu   sync.Mutex
	keys map[string]adoption.Keys
	// from has the logins that each user was last answered from.
	from map[string]adoption.LoginsSum
	// awaited are the users whose calls wait for its answer. None does unless it has keys to offer.
	awaited map[string]bool
	offered bool
}

// Certify takes users' keys, and returns the users that it still lacks them for: of those given, and of any that have called.
// Keys from other logins are wanted again, and serve until others replace them.
func (r *Relay) Certify(keys map[string]adoption.Keys, from adoption.LoginsSum, offered bool, users []string) (lacking []string) {
	l := &r.logins
	defer r.changed.Notify()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.offered = offered
	for user, given := range keys {
		l.keys[user], l.from[user] = cmp.Or(given, l.keys[user]), from
	}
	for _, user := range users {
		l.awaited[user] = true
	}
	for user := range l.awaited {
		if user != root && (l.keys[user].Cert == "" || l.from[user] != from) {
			lacking = append(lacking, user)
		}
	}
	return lacking
}

// settled reports whether a user's calls need wait no longer. If not, the operator is asked next.
func (l *logins) settled(user string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, answered := l.keys[user]; answered || !l.offered || user == nobody || user == root {
		return true
	}
	l.awaited[user] = true
	return false
}

func (l *logins) of(user string) (_ adoption.Keys, found bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.keys[user], l.keys[user].Cert != ""
}

// target has the connections to one source, by user and certificate. They last a little longer than life.
type target struct {
	adoption.Source
	id      uint64
	peers   func() Peers
	life    context.Context
	logins  *logins
	last    lastUsers
	mu      sync.Mutex
	clients map[caller]*clientv3.Client
}

// caller has no certificate if it uses the source's.
type caller struct{ user, cert string }

func (t *target) client(user string) (*clientv3.Client, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	keys, found := t.logins.of(user)
	as := caller{user, keys.Cert}
	if t.clients[as] != nil {
		return t.clients[as], nil
	} else if t.clients == nil {
		t.clients = map[caller]*clientv3.Client{}
	}
	s := t.Source
	if user != root {
		s.User, s.Password = "", ""
	}
	if found {
		s.Client.Cert, s.Client.Key = keys.Cert, keys.Key
	}
	tries := uint(usualTries)
	if user == nobody { // etcd's client would offer a caller's void token again and again, for seconds
		tries = 1
	}
	client, err := dialCluster(s, t.id, t.peers, tries)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(t.life, func() {
		time.Sleep(closeAfter)
		_ = client.Close()
	})
	t.clients[as] = client
	return client, nil
}

// byPassword reports whether a connection logs in with the fleet's own password.
func (t *target) byPassword(conn *grpc.ClientConn) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	own := t.clients[caller{user: root}]
	return t.User != "" && t.Password != "" && own != nil && own.ActiveConnection() == conn
}

// openStream opens none on such a connection. That logs in again as each opens, so no member is sure to know its token.
func (t *target) openStream(ctx context.Context, conn *grpc.ClientConn, method string) (grpc.ClientStream, error) {
	if !t.byPassword(conn) {
		return openStream(ctx, conn, method)
	}
	plain, err := t.client(nobody)
	if err != nil {
		return nil, err
	}
	if login, err := plain.Authenticate(ctx, t.User, t.Password); err == nil {
		ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, login.Token)
	} else if !errors.Is(err, rpctypes.ErrAuthNotEnabled) {
		return nil, err
	}
	return openStream(ctx, plain.ActiveConnection(), method)
}
