package member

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

	"requorum/internal/node/etcddb"
	"requorum/internal/node/livegate"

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
)

// etcd's own tokens live in memory, so a restart that the tenant never asked for would void them. These are
// signed with the hash of the user's password, which every member has and no client can read. Like etcd's, one
// ends with that password, when auth is disabled, at an override, or when it has not been used for tokenIdle, which a test shortens.
var tokenIdle = 5 * time.Minute

// voidToken is one that etcd refuses at once.
const voidToken = "lost.0"

// passwordHash returns a user's, if it has one, and whether that was read with every change that etcd has begun to apply.
func (m *member) passwordHash(user string) (_ []byte, current bool) {
	begun := m.node.AuthStore().Revision()
	tx := schema.NewAuthBackend(m.node.Logger(), m.node.Backend()).ReadTx()
	tx.RLock()
	defer tx.RUnlock()
	return tx.UnsafeGetUser(user).GetPassword(), tx.UnsafeReadAuthRevision() >= begun
}

// sign returns the token of a user for a serial.
func (m *member) sign(user, serial string, hash []byte) string {
	claim, mac := base64.RawURLEncoding.EncodeToString([]byte(user))+"."+serial, hmac.New(sha256.New, hash)
	mac.Write([]byte(string(m.Identity.UID) + "." + claim))
	if history := etcddb.History(m.node.Backend()); history != 0 {
		mac.Write(fmt.Appendf(nil, ".%d", history))
	}
	return claim + "." + base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

// newSerial begins with the users' revision and the time, which date the token.
func newSerial(revision uint64, now time.Time) string {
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
func (m *member) outdated(serial string) bool {
	number, _, _ := strings.Cut(serial, "-")
	revision, _ := strconv.ParseUint(number, 10, 64) // a wrong one fails the signature
	return revision < etcddb.AuthSince(m.node.Backend())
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
func (m *member) signed(t token) (signed, current bool) {
	hash, current := m.passwordHash(t.user)
	return len(hash) > 0 && !m.outdated(t.serial) && hmac.Equal([]byte(t.text), []byte(m.sign(t.user, t.serial, hash))), current
}

// logIn makes a call that of its token's user, or gives it one that etcd refuses. Its verdict stands only
// after a round: until then this member may have yet to apply a password.
func (m *member) logIn(ctx context.Context) (_ context.Context, in bool) {
	t, found := tokenOf(ctx)
	if !found {
		return ctx, false
	}
	if signed, _ := m.signed(t); signed && m.isLive(ctx, t.serial) {
		return context.WithValue(as(ctx, t.user), loggedIn{}, t), true
	}
	fields, _ := metadata.FromIncomingContext(ctx)
	fields.Set(t.field, voidToken)
	return metadata.NewIncomingContext(ctx, fields), false
}

// loggedIn is the key of the token that a call was logged in with.
type loggedIn struct{}

// stillIn fails if the login of a call has ended while it waited. It is asked after a round.
func (m *member) stillIn(ctx context.Context) error {
	if t, in := ctx.Value(loggedIn{}).(token); in && errors.Is(m.stillSigned(t), auth.ErrInvalidAuthToken) {
		return rpctypes.ErrGRPCInvalidAuthToken
	}
	return nil
}

// inAfterWait has a change stop, just before it goes to the log, if its login has ended since it was checked.
// A leader of the first release would let it in.
func (m *member) inAfterWait(ctx context.Context) context.Context {
	t, in := ctx.Value(loggedIn{}).(token)
	if !in {
		return ctx
	}
	return context.WithValue(ctx, lastCheck{}, func() error {
		if m.gate.Enter(ctx) != nil {
			return etcderrors.ErrTimeout
		} else if err := m.stillSigned(t); errors.Is(err, auth.ErrInvalidAuthToken) {
			return err
		}
		return nil
	})
}

// withLogin runs behind the gate, so a read has had its round, and a write has not.
func (m *member) withLogin(handler grpc.UnaryHandler) grpc.UnaryHandler {
	handler = m.outsideLeaseWait(m.withinLeaseBound(m.withinQuota(m.replacingPermission(m.outsideInstalls(withNoBackwardRange(handler))))))
	return func(ctx context.Context, req any) (any, error) {
		t, _ := tokenOf(ctx)
		if user, ready := m.judgedByRevision(ctx, req); ready {
			// A refusal changed nothing. This member may only have been behind a change that another had answered.
			if reply, err := handler(user, req); !errors.Is(rpctypes.Error(err), rpctypes.ErrAuthOldRevision) {
				return reply, err
			} else if m.gate.Enter(ctx) != nil {
				return nil, livegate.ErrNotSent
			} else if user, ready = m.judgedByRevision(ctx, req); ready {
				return handler(user, req)
			}
		}
		if user, ready := m.judgedByLeader(ctx, req); ready {
			// A refusal changed nothing, and is judged again after a round.
			if reply, err := handler(user, req); !errors.Is(rpctypes.Error(err), rpctypes.ErrUserEmpty) {
				return reply, err
			}
		}
		if livegate.Changes(req) && m.gate.Enter(ctx) != nil {
			return nil, livegate.ErrNotSent
		}
		user, in := m.logIn(ctx)
		if !in || !livegate.Changes(req) {
			return handler(user, req)
		}
		reply, err := handler(context.WithValue(user, leaderJudges{}, t.text), req)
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
func (m *member) judgedByRevision(ctx context.Context, req any) (_ context.Context, ready bool) {
	t, found := tokenOf(ctx)
	if judged := judgedAsApplied(req); !judged || !found {
		return ctx, judged
	} else if !m.node.AuthStore().IsAuthEnabled() {
		return ctx, false
	}
	user, in := m.logIn(ctx)
	return context.WithValue(user, lastCheck{}, func() error { return m.signedWithAuthOn(t) }), in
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
func (m *member) judgedByLeader(ctx context.Context, req any) (_ context.Context, ready bool) {
	on := m.node.AuthStore().IsAuthEnabled()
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
		user, in := m.logIn(ctx)
		return context.WithValue(user, leaderJudges{}, t.text), in
	case found:
		return ctx, false
	case on:
		return ctx, m.node.AuthStore().AuthInfoFromTLS(ctx) != nil
	}
	// The leader refuses this token only if auth is on. A user's certificate would be good even then.
	return context.WithValue(ctx, leaderJudges{}, voidToken), m.node.AuthStore().AuthInfoFromTLS(ctx) == nil
}

// signedWithAuthOn is for a change that has had no round. Auth may be on again by now, and enabling it raises no revision.
func (m *member) signedWithAuthOn(t token) error {
	if err := m.stillSigned(t); err != nil || m.node.AuthStore().IsAuthEnabled() && !m.outdated(t.serial) {
		return err
	}
	return auth.ErrAuthOldRevision
}

// stillSigned is asked after etcd has read the users' revision, so the token is good at that revision.
func (m *member) stillSigned(t token) error {
	switch signed, current := m.signed(t); {
	case !m.node.AuthStore().IsAuthEnabled():
	case !signed:
		return auth.ErrInvalidAuthToken
	case !current:
		return auth.ErrAuthOldRevision
	}
	return nil
}

// errLoginEnded makes etcd's clients log in again, and resume.
var errLoginEnded = status.Error(codes.Unavailable, "requorum: this stream's password has changed, and it has an invalid auth token")

// streamWithLogin runs behind the gate. A stream ends with its token's password.
func (m *member) streamWithLogin(handler grpc.StreamHandler) grpc.StreamHandler {
	handler = m.whilePermitted(handler)
	return func(srv any, s grpc.ServerStream) error {
		t, found := tokenOf(s.Context())
		if !found {
			return handler(srv, s)
		}
		// A token that passes here is checked again after each request's round.
		user, in := m.logIn(s.Context())
		if !in {
			if err := m.gate.Enter(s.Context()); err != nil {
				return livegate.Refuse(s.Context(), err)
			}
			user, in = m.logIn(s.Context())
		}
		if !in {
			return handler(srv, streamIn{s, user})
		}
		ctx, end := context.WithCancelCause(user)
		defer end(nil)
		err := handler(srv, checkedStream{streamIn{s, ctx}, func() error {
			if signed, _ := m.signed(t); !signed && m.node.AuthStore().IsAuthEnabled() {
				end(errLoginEnded)
			}
			m.use(t.serial) // a stream that is in use keeps its token live, and revives none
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
