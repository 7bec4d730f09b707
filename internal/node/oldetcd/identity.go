package oldetcd

import (
	"context"
	"net"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/core/adoption"
)

// An old member's address may pass to another etcd, as a pod's does. That one must get no call, and no password.

// Peers are some of a cluster's peer URLs. They tell apart two that were set up alike, and so have the same ID.
type Peers []string

// Excludes reports whether both have some, and none in common. One is enough, since members lag, move and are replaced.
func (p Peers) Excludes(others Peers) bool {
	return len(p) > 0 && len(others) > 0 && !slices.ContainsFunc(p, func(url string) bool { return slices.Contains(others, url) })
}

// Identify returns the ID of the cluster at a client URL, and its peers if it lists them without a login.
// The ID may come with an error.
func Identify(ctx context.Context, url string, keys adoption.Keys, options ...grpc.DialOption) (id uint64, peers Peers, _ error) {
	client, err := dial(adoption.Source{Endpoints: []string{url}, Client: keys}, usualTries, options...)
	if err != nil {
		return 0, nil, err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	// Only a watch is answered with neither a quorum nor a login in every version. Even its refusal has a header.
	watches, err := pb.NewWatchClient(client.ActiveConnection()).Watch(ctx)
	if err != nil {
		return 0, nil, err
	}
	_ = watches.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte{0}}}}) // Recv says why
	reply, err := watches.Recv()
	if id = reply.GetHeader().GetClusterId(); err != nil {
		return id, nil, err
	}
	listed, err := pb.NewClusterClient(client.ActiveConnection()).MemberList(ctx, &pb.MemberListRequest{}) // which needs no quorum
	if code := status.Code(err); code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.Canceled {
		return id, nil, err
	}
	for _, m := range listed.GetMembers() {
		peers = append(peers, m.PeerURLs...)
	}
	return id, peers, nil
}

// only keeps a client from every cluster but one. known returns that one's peers, and may be nil.
func only(id uint64, known func() Peers, s adoption.Source) []grpc.DialOption {
	scheme, _, _ := strings.Cut(s.Endpoints[0], "://")
	// It asks after it has connected, so whatever takes the address over later does not get that connection.
	connect := func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		found, peers, err := Identify(ctx, scheme+"://"+address, s.Client, grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", conn.RemoteAddr().String()) // the name may have others
		}))
		if err == nil && found != id {
			err = stranger(found, id)
		} else if err == nil && known != nil && known().Excludes(peers) {
			err = status.Errorf(codes.Unavailable, "requorum: a cluster with the peer %s answers at an address of the old cluster, and has only its ID in common with that", peers[0])
		}
		if err != nil {
			_ = conn.Close() // nothing was sent
			return nil, err
		}
		return conn, nil
	}
	call := func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if err := invoke(ctx, method, req, reply, conn, options...); err != nil {
			return err
		}
		return checkSender(reply, id)
	}
	return []grpc.DialOption{grpc.WithContextDialer(connect), grpc.WithChainUnaryInterceptor(call)}
}

// checkSender is for a balancer's address, at which two connections may reach two servers.
func checkSender(reply any, id uint64) error {
	if part, ok := reply.(*pb.RangeStreamResponse); ok {
		reply = part.GetRangeResponse()
	}
	if reply, ok := reply.(headed); ok {
		if found := reply.GetHeader().GetClusterId(); id != 0 && found != 0 && found != id {
			return stranger(found, id)
		}
	}
	return nil
}

func stranger(found, id uint64) error {
	return status.Errorf(codes.Unavailable, "requorum: the cluster %x answers at an address of the old cluster %x", found, id)
}
