package leases

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"requorum/internal/node/livegate"
	"requorum/internal/wire/api"
)

// timeLeftBesideRound has a follower ask its leader about a lease while the call's round is made, and not after it.
// The answer stands if the round succeeds soon in the same term, since that leader then had every write and renewal
// from before the call. Anything else, and any refusal, is left to the handler.
func (ls *Leases) timeLeftBesideRound(ctx context.Context, req *pb.LeaseTimeToLiveRequest, handler grpc.UnaryHandler) grpc.UnaryHandler {
	n := ls.etcd
	if ls.gate.Shut() != nil || ls.leads() || n.AuthStore().IsAuthEnabled() {
		return handler
	}
	began, terms, early := api.Now(), ls.member.Terms(), make(chan *pb.LeaseTimeToLiveResponse, 1)
	go func() {
		reply, _ := n.LeaseTimeToLive(ctx, req) // the handler meets the same error
		early <- reply
	}()
	return func(ctx context.Context, req any) (any, error) {
		if ls.member.Terms() != terms || api.Now().Sub(began) > livegate.SlowRound || n.AuthStore().IsAuthEnabled() {
			return handler(ctx, req)
		}
		reply := <-early
		if reply == nil {
			return handler(ctx, req)
		}
		reply.Header = ls.header()
		reply.Header.Revision = n.KV().Rev()
		return reply, nil
	}
}
