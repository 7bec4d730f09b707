package liveintake

import (
	"context"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/intake"
)

// kind says how the calls of one method are admitted.
type kind struct {
	queue int
	// insists marks a call that gives something up, or that a client's watches depend on. It waits whatever its time-out.
	// If the queue can't hold it, it is told so in the words after which etcd's clients send it again by themselves.
	insists bool
	// lasts marks a call that may take long for reasons of its own. It gives up its place once it has been read.
	lasts bool
}

// kinds has the single calls that wait for a turn. Status does not, since it is how a member is asked whether it lives.
var kinds = sync.OnceValue(func() map[string]kind {
	all := map[string]kind{}
	for _, service := range services {
		for _, method := range service.Methods {
			all["/"+service.ServiceName+"/"+method.MethodName] = kind{queue: writes, lasts: true}
		}
	}
	delete(all, pb.Maintenance_Status_FullMethodName)
	for k, methods := range map[kind][]string{
		{queue: writes}: {
			pb.KV_Put_FullMethodName, pb.KV_Txn_FullMethodName, pb.KV_DeleteRange_FullMethodName, pb.Lease_LeaseGrant_FullMethodName,
			v3lockpb.Lock_Lock_FullMethodName, v3electionpb.Election_Campaign_FullMethodName, v3electionpb.Election_Proclaim_FullMethodName,
		},
		{queue: writes, insists: true}: {
			pb.Lease_LeaseRevoke_FullMethodName, v3lockpb.Lock_Unlock_FullMethodName, v3electionpb.Election_Resign_FullMethodName,
		},
		{queue: reads}: {
			pb.KV_Range_FullMethodName, pb.Lease_LeaseTimeToLive_FullMethodName, pb.Lease_LeaseLeases_FullMethodName,
			pb.Cluster_MemberList_FullMethodName, v3electionpb.Election_Leader_FullMethodName,
		},
		{queue: reads, insists: true, lasts: true}: {pb.Auth_Authenticate_FullMethodName},
	} {
		for _, method := range methods {
			all[method] = k
		}
	}
	return all
})

var services = []*grpc.ServiceDesc{
	&pb.KV_ServiceDesc, &pb.Lease_ServiceDesc, &pb.Cluster_ServiceDesc, &pb.Maintenance_ServiceDesc, &pb.Auth_ServiceDesc,
	&v3lockpb.Lock_ServiceDesc, &v3electionpb.Election_ServiceDesc,
}

// holdCalls has each call that has a ticket wait for its turn. An interceptor would come too late, since gRPC reads a
// request before it runs one. So the wait goes into the descriptions of etcd's services, before any server is made of them.
var holdCalls = sync.OnceFunc(func() {
	for _, service := range services {
		for i, method := range service.Methods {
			service.Methods[i].Handler = inTurn(method.Handler)
		}
	}
})

type ticketKey struct{}

func inTurn(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(server any, ctx context.Context, decode func(any) error, next grpc.UnaryServerInterceptor) (reply any, err error) {
		t, found := ctx.Value(ticketKey{}).(*ticket)
		if !found {
			return handler(server, ctx, decode, next)
		}
		arrived := now()
		if err := t.await(ctx); err != nil {
			return nil, err
		}
		begun := now()
		defer func() {
			t.end(outcomeOf(ctx, err))
			t.count(ctx, arrived, begun, err)
		}()
		return handler(server, ctx, func(request any) error {
			if err := decode(request); err != nil {
				return err
			}
			if t.kind.lasts {
				t.end(intake.Untimed)
				return nil
			}
			return t.readInTurn(ctx, int64(proto.Size(request.(proto.Message))))
		}, next)
	}
}

// Caller describes where a call comes from.
type Caller struct {
	Conn *Conn
	// JSON is set if it came by HTTP, which has no way to state a time-out.
	JSON bool
}

// Arrive takes a call of which only the headers have been read, and never blocks. It refuses the call, or returns the
// context with which it must be served.
func (p *Port) Arrive(ctx context.Context, method string, from Caller) (context.Context, error) {
	k, waits := kinds()[method]
	if !waits {
		return ctx, nil
	}
	deadline, stated := ctx.Deadline()
	// This is how etcd's Go client leaves the queue of a lock that it no longer wants. It does not try again after a refusal.
	k.insists = k.insists || method == pb.KV_DeleteRange_FullMethodName && !stated && !from.JSON
	t := p.newTicket(k, from.Conn, p.largest)
	if !k.insists {
		t.Unstated = from.JSON && !stated
		if stated {
			t.Timeout = max(time.Until(deadline), 1)
		}
	}
	if t.refusal = t.refuseEarly(); t.refusal != nil {
		t.waited = true
	}
	return context.WithValue(ctx, ticketKey{}, t), t.refusal
}

func (p *Port) newTicket(k kind, from *Conn, most int64) *ticket {
	return &ticket{Call: intake.Call{Client: from.client(k.queue), Bytes: most}, queue: &p.queues[k.queue], kind: k}
}

// StepAside gives up a call's place, because it is about to wait for something other than the member's own work.
func StepAside(ctx context.Context) {
	if t, found := ctx.Value(ticketKey{}).(*ticket); found {
		t.aside.Store(true)
		t.end(intake.Untimed)
	}
}
