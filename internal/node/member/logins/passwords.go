package logins

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"runtime"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/auth"
	"google.golang.org/grpc"

	"requorum/internal/node/threads"
)

// hashing admits as many password hashes at once as leave Raft half of the cores. Each takes some 60 ms,
// and etcd's Go client logs in for every stream that it opens, so after an outage all come together.
var hashing = make(chan struct{}, max(1, min(runtime.NumCPU(), threads.MemberCores)/2))

// passwords has each user's last match, which makes a repeated login cheap. They are only ever in members' memory.
type passwords struct{ matched sync.Map }

// match is a salted digest of a password, and of the hash that it matched.
type match struct {
	User   string `json:"user"`
	Salt   string `json:"salt"`
	Digest []byte `json:"digest"`
}

func digestOf(salt, password string, hash []byte) []byte {
	mac, ofHash := hmac.New(sha256.New, []byte(salt)), sha256.Sum256(hash)
	mac.Write(append(ofHash[:], password...))
	return mac.Sum(nil)
}

// of returns a user's last match, or one that no password has.
func (p *passwords) of(user string) match {
	found, _ := p.matched.Load(user)
	last, _ := found.(match)
	return last
}

func (p *passwords) all() (all []match) {
	for _, last := range p.matched.Range {
		all = append(all, last.(match))
	}
	return all
}

// check calls compare unless this password is known to match that hash.
func (p *passwords) check(ctx context.Context, user, password string, hash []byte, compare func() error) error {
	known := func() bool {
		last := p.of(user)
		return hmac.Equal(last.Digest, digestOf(last.Salt, password, hash))
	}
	if known() {
		return nil
	}
	return inTurn(ctx, func() error {
		if known() {
			return nil
		}
		err := compare()
		if err == nil {
			salt := rand.Text()
			p.matched.Store(user, match{user, salt, digestOf(salt, password, hash)})
		}
		return err
	})
}

func inTurn(ctx context.Context, hash func() error) error {
	select {
	case hashing <- struct{}{}:
		defer func() { <-hashing }()
		return hash()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// PasswordCalls runs after the gate and etcd's own checks of a call.
func (l *Logins) PasswordCalls(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (reply any, err error) {
	switch r := req.(type) {
	case *pb.AuthenticateRequest:
		return l.authenticate(ctx, r)
	case *pb.AuthUserAddRequest, *pb.AuthUserChangePasswordRequest:
		err = inTurn(ctx, func() (err error) {
			reply, err = handler(l.inAfterWait(ctx), req)
			return err
		})
		return reply, err
	}
	return handler(ctx, req)
}

var errPasswordChanged = errors.New("the password changed while it was checked")

// authenticate is a read, since a signed token needs no entry. etcd's own fails at a change of leader
// with errors that end a Go client's watch for good.
func (l *Logins) authenticate(ctx context.Context, req *pb.AuthenticateRequest) (*pb.AuthenticateResponse, error) {
	store := l.etcd.AuthStore()
	serial := NewSerial(store.Revision(), time.Now()) // first, so that it is outdated if auth is disabled meanwhile
	if !store.IsAuthEnabled() {
		return nil, rpctypes.ErrGRPCAuthNotEnabled
	}
	hash, _ := l.passwordHash(req.Name)
	err := l.uses.passwords.check(ctx, req.Name, req.Password, hash, func() error {
		_, err := store.CheckPassword(req.Name, req.Password)
		if now, _ := l.passwordHash(req.Name); !hmac.Equal(now, hash) {
			return errPasswordChanged
		}
		return err
	})
	switch {
	case errors.Is(err, errPasswordChanged):
		return l.authenticate(ctx, req)
	case errors.Is(err, auth.ErrAuthFailed):
		return nil, rpctypes.ErrGRPCAuthFailed
	case errors.Is(err, auth.ErrAuthNotEnabled):
		return nil, rpctypes.ErrGRPCAuthNotEnabled
	case err != nil:
		return nil, err
	}
	l.keepLive(serial, l.uses.passwords.of(req.Name))
	header := &pb.ResponseHeader{ClusterId: uint64(l.etcd.Cluster().ID()), MemberId: uint64(l.etcd.MemberID()), Revision: l.etcd.KV().Rev(), RaftTerm: l.etcd.Term()}
	return &pb.AuthenticateResponse{Header: header, Token: l.sign(req.Name, serial, hash)}, nil
}
