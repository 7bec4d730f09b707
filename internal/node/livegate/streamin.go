package livegate

import (
	"context"

	"google.golang.org/grpc"
)

// StreamIn returns the same stream with another context.
func StreamIn(ctx context.Context, s grpc.ServerStream) grpc.ServerStream { return streamIn{s, ctx} }

type streamIn struct {
	grpc.ServerStream
	ctx context.Context
}

func (s streamIn) Context() context.Context { return s.ctx }
