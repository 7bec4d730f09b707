package oldetcd

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
)

// Any change of users voids every JWT, and so ends the relayed streams. etcd's Go client then logs in and creates its
// watches again. If another change overtakes that login, the old cluster refuses them, and the client would give them up.

// loginAgainFor is how long a void token's streams are ended instead. A client that still has it then has no password, and is told the truth.
const loginAgainFor = 10 * time.Second

// overtaken has when each such token was first refused.
type overtaken struct {
	mu    sync.Mutex
	since map[string]time.Time
}

// check returns the error that makes a client log in again, if one of its watches is refused for a token that was lately overtaken.
func (o *overtaken) check(client context.Context, replies []proto.Message, now time.Time) error {
	if !refusesAWatch(replies, rpctypes.ErrGRPCAuthOldRevision) || len(metadata.ValueFromIncomingContext(client, rpctypes.MetadataClientAPIVersionKey)) == 0 {
		return nil
	}
	if tokens := metadata.ValueFromIncomingContext(client, rpctypes.TokenFieldNameGRPC); len(tokens) > 0 && o.isRecent(tokens[0], now) {
		return loginChanged(rpctypes.ErrGRPCAuthOldRevision)
	}
	return nil
}

// checkOwnLogin ends a stream whose watch is refused for the login that the relay made for it. The client has none to repeat, and its next stream gets a new one.
func (t *target) checkOwnLogin(conn *grpc.ClientConn, replies []proto.Message) error {
	for _, void := range []error{rpctypes.ErrGRPCInvalidAuthToken, rpctypes.ErrGRPCAuthOldRevision, rpctypes.ErrGRPCUserEmpty} {
		if refusesAWatch(replies, void) && t.byPassword(conn) {
			return loginChanged(void)
		}
	}
	return nil
}

// refusesAWatch compares text, which is all that etcd's protocol gives of the reason.
func refusesAWatch(replies []proto.Message, reason error) bool {
	return slices.ContainsFunc(replies, func(reply proto.Message) bool {
		news, _ := reply.(*pb.WatchResponse)
		return news.GetCreated() && news.Canceled && news.CancelReason == reason.Error()
	})
}

func (o *overtaken) isRecent(token string, now time.Time) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if since, known := o.since[token]; known {
		return now.Sub(since) < loginAgainFor
	} else if o.since == nil {
		o.since = map[string]time.Time{}
	}
	maps.DeleteFunc(o.since, func(_ string, since time.Time) bool { return now.Sub(since) > 2*loginAgainFor })
	o.since[token] = now
	return true
}
