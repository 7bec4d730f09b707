package member

import (
	"context"
	"errors"
	"path"
	"reflect"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc"
)

// A member that rejoins while it runs answers its clients as a learner, and under a new ID. etcd refuses a learner's
// calls before they reach its services, and those name the ID that they were made with. This file mends both, behind the gate.

// streamingServices are all that have a stream which etcd refuses to a learner.
var streamingServices = []*grpc.ServiceDesc{&pb.KV_ServiceDesc, &pb.Watch_ServiceDesc, &pb.Lease_ServiceDesc, &v3electionpb.Election_ServiceDesc}

func (m *member) evenAsLearner(info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) grpc.UnaryHandler {
	return func(ctx context.Context, req any) (reply any, err error) {
		defer refuseAsStranger(m.node.isStranger, &err)
		reply, err = handler(ctx, req)
		if errors.Is(err, rpctypes.ErrGRPCNotSupportedForLearner) {
			reply, err = m.logins.PasswordCalls(ctx, req, info, func(ctx context.Context, req any) (any, error) {
				method := reflect.ValueOf(info.Server).MethodByName(path.Base(info.FullMethod))
				results := method.Call([]reflect.Value{reflect.ValueOf(ctx), reflect.ValueOf(req)})
				err, _ := results[1].Interface().(error)
				return results[0].Interface(), err
			})
		}
		m.node.sign(reply)
		return reply, err
	}
}

func (m *member) streamEvenAsLearner(info *grpc.StreamServerInfo, handler grpc.StreamHandler) grpc.StreamHandler {
	return func(srv any, s grpc.ServerStream) (err error) {
		defer refuseAsStranger(m.node.isStranger, &err)
		s = signedStream{s, m.node}
		err = handler(srv, s)
		if !errors.Is(err, rpctypes.ErrGRPCNotSupportedForLearner) {
			return err
		}
		for _, service := range streamingServices {
			for _, stream := range service.Streams {
				if info.FullMethod == path.Join("/", service.ServiceName, stream.StreamName) {
					return stream.Handler(srv, s)
				}
			}
		}
		return err
	}
}

type signedStream struct {
	grpc.ServerStream
	node *node
}

func (s signedStream) SendMsg(reply any) error {
	s.node.sign(reply)
	return s.ServerStream.SendMsg(reply)
}

// sign puts the member's present ID in a reply that names an earlier one.
func (n *node) sign(reply any) {
	if headed, ok := reply.(interface{ GetHeader() *pb.ResponseHeader }); ok {
		if id, header := uint64(n.id()), headed.GetHeader(); header.GetMemberId() != 0 && header.GetMemberId() != id {
			header.MemberId = id
		}
	}
}
