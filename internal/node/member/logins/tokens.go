package logins

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/auth"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"requorum/internal/node/etcddb"
	"requorum/internal/node/livegate"
	"requorum/internal/node/member/proposing"
)

// etcd's own tokens live in memory, so a restart that the tenant never asked for would void them. These are
// signed with the hash of the user's password, which every member has and no client can read. Like etcd's, one
// ends with that password, when auth is disabled, at an override, or when it has not been used for TokenIdle, which a test shortens.
var TokenIdle = 5 * time.Minute

// voidToken is one that etcd refuses at once.
const voidToken = "lost.0"

// passwordHash returns a user's, if it has one, and whether that was read with every change that etcd has begun to apply.
func (l *Logins) passwordHash(user string) (_ []byte, current bool) {
	begun := l.etcd.AuthStore().Revision()
	tx := schema.NewAuthBackend(l.etcd.Logger(), l.etcd.Backend()).ReadTx()
	tx.RLock()
	defer tx.RUnlock()
	return tx.UnsafeGetUser(user).GetPassword(), tx.UnsafeReadAuthRevision() >= begun
}

// sign returns the token of a user for a serial.
func (l *Logins) sign(user, serial string, hash []byte) string {
	claim, mac := base64.RawURLEncoding.EncodeToString([]byte(user))+"."+serial, hmac.New(sha256.New, hash)
	mac.Write([]byte(string(l.others.Self().UID) + "." + claim))
	if history := etcddb.History(l.etcd.Backend()); history != 0 {
		mac.Write(fmt.Appendf(nil, ".%d", history))
	}
	return claim + "." + base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

// NewSerial begins with the users' revision and the time, which date the token.
func NewSerial(revision uint64, now time.Time) string {
	return fmt.Sprintf("%d-%d-%s", revision, now.Unix(), rand.Text())
}

// madeAt is the zero time for a serial of release fa634de9 or earlier.
func madeAt(serial string) time.Time {
	if parts := strings.Split(serial, "-"); len(parts) == 3 {
		if unix, err := strconv.ParseInt(parts[1], 10, 64); err == nil {
			return time.Unix(unix, 0)
		}
	}
	return time.Time{}
}

// outdated reports whether auth has been disabled since a serial was made, as far as this member has applied.
func (l *Logins) outdated(serial string) bool {
	number, _, _ := strings.Cut(serial, "-")
	revision, _ := strconv.ParseUint(number, 10, 64) // a wrong one fails the signature
	return revision < etcddb.AuthSince(l.etcd.Backend())
}

// token is what a call came with. It proves nothing until its signature is checked.
type token struct{ field, text, user, serial string }

func tokenOf(ctx context.Context) (t token, found bool) {
	for _, field := range []string{rpctypes.TokenFieldNameGRPC, rpctypes.TokenFieldNameSwagger} {
		if values := metadata.ValueFromIncomingContext(ctx, field); len(values) > 0 {
			t = parseToken(strings.TrimPrefix(values[0], "Bearer "))
			t.field = field
			return t, true
		}
	}
	return t, false
}

func parseToken(text string) token {
	t := token{text: text}
	if parts := strings.Split(text, "."); len(parts) == 3 {
		user, _ := base64.RawURLEncoding.DecodeString(parts[0]) // a wrong one fails the signature
		t.user, t.serial = string(user), parts[1]
	}
	return t
}

// signed judges a token by the password that this member has applied. current is as for passwordHash.
func (l *Logins) signed(t token) (signed, current bool) {
	hash, current := l.passwordHash(t.user)
	return len(hash) > 0 && !l.outdated(t.serial) && hmac.Equal([]byte(t.text), []byte(l.sign(t.user, t.serial, hash))), current
}

// LogIn makes a call that of its token's user, or gives it one that etcd refuses. Its verdict stands only
// after a round: until then this member may have yet to apply a password.
func (l *Logins) LogIn(ctx context.Context) (_ context.Context, in bool) {
	t, found := tokenOf(ctx)
	if !found {
		return ctx, false
	}
	if signed, _ := l.signed(t); signed && l.isLive(ctx, t.serial) {
		return context.WithValue(As(ctx, t.user), loggedIn{}, t), true
	}
	fields, _ := metadata.FromIncomingContext(ctx)
	fields.Set(t.field, voidToken)
	return metadata.NewIncomingContext(ctx, fields), false
}

// loggedIn is the key of the token that a call was logged in with.
type loggedIn struct{}

// StillIn fails if the login of a call has ended while it waited. It is asked after a round.
func (l *Logins) StillIn(ctx context.Context) error {
	if t, in := ctx.Value(loggedIn{}).(token); in && errors.Is(l.stillSigned(t), auth.ErrInvalidAuthToken) {
		return rpctypes.ErrGRPCInvalidAuthToken
	}
	return nil
}

// inAfterWait has a change stop, just before it goes to the log, if its login has ended since it was checked.
func (l *Logins) inAfterWait(ctx context.Context) context.Context {
	t, in := ctx.Value(loggedIn{}).(token)
	if !in {
		return ctx
	}
	return proposing.WithLastCheck(ctx, func() error {
		if l.gate.Enter(ctx) != nil {
			return etcderrors.ErrTimeout
		} else if err := l.stillSigned(t); errors.Is(err, auth.ErrInvalidAuthToken) {
			return err
		}
		return nil
	})
}

// Unary runs behind the gate, so a read has had its round, and a write has not.
func (l *Logins) Unary(handler grpc.UnaryHandler) grpc.UnaryHandler {
	return func(ctx context.Context, req any) (any, error) {
		t, _ := tokenOf(ctx)
		if user, ready := l.judgedByRevision(ctx, req); ready {
			// A refusal changed nothing. This member may only have been behind a change that another had answered.
			if reply, err := handler(user, req); !errors.Is(rpctypes.Error(err), rpctypes.ErrAuthOldRevision) {
				return reply, err
			} else if l.gate.Enter(ctx) != nil {
				return nil, livegate.ErrNotSent
			} else if user, ready = l.judgedByRevision(ctx, req); ready {
				return handler(user, req)
			}
		}
		if user, ready := l.judgedByLeader(ctx, req); ready {
			// A refusal changed nothing, and is judged again after a round.
			if reply, err := handler(user, req); !errors.Is(rpctypes.Error(err), rpctypes.ErrUserEmpty) {
				return reply, err
			}
		}
		if livegate.Changes(req) && l.gate.Enter(ctx) != nil {
			return nil, livegate.ErrNotSent
		}
		user, in := l.LogIn(ctx)
		if !in || !livegate.Changes(req) {
			return handler(user, req)
		}
		reply, err := handler(JudgedByLeader(user, t.text), req)
		if add, adds := req.(*pb.AuthUserAddRequest); adds && add.Name == "" {
			return reply, err // etcd refuses it in the same words as the leader does a token
		}
		if errors.Is(rpctypes.Error(err), rpctypes.ErrUserEmpty) {
			return nil, rpctypes.ErrGRPCInvalidAuthToken
		}
		return reply, err
	}
}

// judgedByRevision prepares a call that needs no round first. It names the users' revision, and fails if that is old when it is applied.
func (l *Logins) judgedByRevision(ctx context.Context, req any) (_ context.Context, ready bool) {
	t, found := tokenOf(ctx)
	if judged := judgedAsApplied(req); !judged || !found {
		return ctx, judged
	} else if !l.etcd.AuthStore().IsAuthEnabled() {
		return ctx, false
	}
	user, in := l.LogIn(ctx)
	return proposing.WithLastCheck(user, func() error { return l.signedWithAuthOn(t) }), in
}

// judgedAsApplied reports whether a call changes only keys. etcd judges some others, such as a compaction, an alarm
// or a lease's grant, only by the users that the member has applied when it takes the call.
func judgedAsApplied(req any) bool {
	switch req.(type) {
	case *pb.PutRequest, *pb.DeleteRangeRequest, *pb.TxnRequest,
		*v3lockpb.UnlockRequest, *v3electionpb.ProclaimRequest, *v3electionpb.ResignRequest:
		return livegate.Changes(req)
	}
	return false
}

// judgedByLeader prepares a call that needs no round first, because all that this member checks of it is that its
// client is somebody, or that auth is off. The leader checks that again, at the entry's place in the log.
func (l *Logins) judgedByLeader(ctx context.Context, req any) (_ context.Context, ready bool) {
	on := l.etcd.AuthStore().IsAuthEnabled()
	switch req.(type) {
	case *pb.LeaseGrantRequest:
	case *pb.LeaseRevokeRequest, *v3lockpb.LockRequest, *v3electionpb.CampaignRequest:
		if on { // they name the users' revision, and would fail if that were old
			return ctx, false
		}
	default:
		return ctx, false
	}
	t, found := tokenOf(ctx)
	switch {
	case found && on:
		user, in := l.LogIn(ctx)
		return JudgedByLeader(user, t.text), in
	case found:
		return ctx, false
	case on:
		return ctx, l.etcd.AuthStore().AuthInfoFromTLS(ctx) != nil
	}
	// The leader refuses this token only if auth is on. A user's certificate would be good even then.
	return JudgedByLeader(ctx, voidToken), l.etcd.AuthStore().AuthInfoFromTLS(ctx) == nil
}

// signedWithAuthOn is for a change that has had no round. Auth may be on again by now, and enabling it raises no revision.
func (l *Logins) signedWithAuthOn(t token) error {
	if err := l.stillSigned(t); err != nil || l.etcd.AuthStore().IsAuthEnabled() && !l.outdated(t.serial) {
		return err
	}
	return auth.ErrAuthOldRevision
}

// stillSigned is asked after etcd has read the users' revision, so the token is good at that revision.
func (l *Logins) stillSigned(t token) error {
	switch signed, current := l.signed(t); {
	case !l.etcd.AuthStore().IsAuthEnabled():
	case !signed:
		return auth.ErrInvalidAuthToken
	case !current:
		return auth.ErrAuthOldRevision
	}
	return nil
}

// errLoginEnded makes etcd's clients log in again, and resume.
var errLoginEnded = status.Error(codes.Unavailable, "requorum: this stream's password has changed, and it has an invalid auth token")

// Stream runs behind the gate. A stream ends with its token's password.
func (l *Logins) Stream(handler grpc.StreamHandler) grpc.StreamHandler {
	handler = l.whilePermitted(handler)
	return func(srv any, s grpc.ServerStream) error {
		t, found := tokenOf(s.Context())
		if !found {
			return handler(srv, s)
		}
		// A token that passes here is checked again after each request's round.
		user, in := l.LogIn(s.Context())
		if !in {
			if err := l.gate.Enter(s.Context()); err != nil {
				return livegate.Refuse(s.Context(), err)
			}
			user, in = l.LogIn(s.Context())
		}
		if !in {
			return handler(srv, livegate.StreamIn(user, s))
		}
		ctx, end := context.WithCancelCause(user)
		defer end(nil)
		err := handler(srv, checkedStream{livegate.StreamIn(ctx, s), func() error {
			if signed, _ := l.signed(t); !signed && l.etcd.AuthStore().IsAuthEnabled() {
				end(errLoginEnded)
			}
			l.use(t.serial) // a stream that is in use keeps its token live, and revives none
			return ctx.Err()
		}})
		if errors.Is(context.Cause(ctx), errLoginEnded) {
			return errLoginEnded
		}
		return err
	}
}

// checkedStream passes a message, in either direction, only if check does.
type checkedStream struct {
	grpc.ServerStream
	check func() error
}

func (s checkedStream) RecvMsg(m any) error {
	if err := s.ServerStream.RecvMsg(m); err != nil {
		return err
	}
	return s.check()
}

func (s checkedStream) SendMsg(m any) error {
	if err := s.check(); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(m)
}

// HasForeignToken reports whether a call came with a token that this cluster did not sign.
func (l *Logins) HasForeignToken(ctx context.Context) bool {
	t, found := tokenOf(ctx)
	if !found {
		return false
	}
	signed, _ := l.signed(t)
	return !signed
}
