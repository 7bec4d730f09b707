package member

import (
	"context"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// voidToken is one that etcd refuses at once.
const voidToken = "lost.0"

// voidLostToken replaces a login token that was issued in entries which an override gave up. A token
// ends in the index before its entry's, and etcd waits until it has applied that far. The client would
// time out on every call, and so never learn that it must log in again.
func (m *member) voidLostToken(ctx context.Context) context.Context {
	for _, key := range []string{rpctypes.TokenFieldNameGRPC, rpctypes.TokenFieldNameSwagger} {
		tokens := metadata.ValueFromIncomingContext(ctx, key)
		if len(tokens) == 0 {
			continue
		}
		_, suffix, _ := strings.Cut(tokens[0], ".")
		index, err := strconv.ParseUint(suffix, 10, 64)
		// It may be another member's, and new. Past the gate, this one has applied every such entry.
		if err != nil || index < m.node.AppliedIndex() || m.gate.Enter(ctx) != nil || index <= m.node.AppliedIndex() {
			return ctx
		}
		fields, _ := metadata.FromIncomingContext(ctx)
		fields.Set(key, voidToken)
		return metadata.NewIncomingContext(ctx, fields)
	}
	return ctx
}

func (m *member) stream(srv any, s grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	return m.gate.Stream(srv, streamIn{s, m.voidLostToken(s.Context())}, info, handler)
}

// streamIn is a stream with another context.
type streamIn struct {
	grpc.ServerStream
	ctx context.Context
}

func (s streamIn) Context() context.Context { return s.ctx }
