// Package jsonapi turns etcd's JSON and WebSocket requests into gRPC calls inside the process, with a bound on each message.
package jsonapi

import (
	"context"
	"net/http"

	gateway "github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"go.etcd.io/etcd/api/v3/etcdserverpb/gw"
	electiongw "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb/gw"
	lockgw "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb/gw"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"
)

// MaxReplyBytes is etcd's own limit on a reply.
const MaxReplyBytes = 1<<31 - 1

// NewGateway returns the handler of the paths under /v3/. Until ctx ends, it calls the gRPC server that listens on inside.
func NewGateway(ctx context.Context, inside *Handoff) (http.Handler, error) {
	conn, err := grpc.NewClient("passthrough:///member", grpc.WithContextDialer(inside.Dial),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxReplyBytes)))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	v3 := gateway.NewServeMux(gateway.WithMarshalerOption(gateway.MIMEWildcard, BoundedJSON{&gateway.JSONPb{
		MarshalOptions: protojson.MarshalOptions{UseProtoNames: true}, UnmarshalOptions: protojson.UnmarshalOptions{DiscardUnknown: true},
	}}), gateway.WithMetadata(nameClient))
	for _, register := range []func(context.Context, *gateway.ServeMux, *grpc.ClientConn) error{
		gw.RegisterKVHandler, gw.RegisterWatchHandler, gw.RegisterLeaseHandler, gw.RegisterClusterHandler,
		gw.RegisterMaintenanceHandler, gw.RegisterAuthHandler, lockgw.RegisterLockHandler, electiongw.RegisterElectionHandler,
	} {
		if err := register(ctx, v3, conn); err != nil {
			return nil, err
		}
	}
	return v3, nil
}

// clientAddress is the key of where an HTTP request came from. Unlike RemoteAddr, it is still there behind a WebSocket.
type clientAddress struct{}

// WithClient notes where a request came from, for RelayedFrom.
func WithClient(r *http.Request) *http.Request {
	return r.WithContext(context.WithValue(r.Context(), clientAddress{}, r.RemoteAddr))
}

// FromField carries that to the gRPC call, so that a stream ends when its client's connection is sent away.
const FromField = "requorum-from"

func nameClient(_ context.Context, r *http.Request) metadata.MD {
	address, _ := r.Context().Value(clientAddress{}).(string)
	return metadata.Pairs(FromField, address)
}

// RelayedFrom returns "" for a call that did not come as JSON. A client that sets the field can only end its own stream at another time.
func RelayedFrom(ctx context.Context) string {
	if values := metadata.ValueFromIncomingContext(ctx, FromField); len(values) > 0 {
		return values[len(values)-1]
	}
	return ""
}
