package oldetcd

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
)

// rootsStream comes from a client with root's certificate.
type rootsStream struct{ grpc.ServerStream }

func (s rootsStream) Context() context.Context {
	state := tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{{Subject: pkix.Name{CommonName: root}}}}}
	return peer.NewContext(s.ServerStream.Context(), &peer.Peer{AuthInfo: credentials.TLSInfo{State: state}})
}

func TestAStreamEndsIfTheRelaysOwnTokenIsRefused(t *testing.T) {
	t.Parallel()
	r, direct := relayToStock(t)
	asRoot, _ := withUsers(t, direct)
	member := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, s grpc.ServerStream) error {
		return r.Stream(t.Context(), rootsStream{s}, pb.Watch_Watch_FullMethodName, nil)
	}))
	conn, err := grpc.NewClient(serve(t, member), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	watches := watchApp(t.Context(), t, conn)

	succeeds(t)(direct.UserChangePassword(asRoot, "root", "root")) // which ends root's tokens, as their age would
	require.NoError(t, watches.Send(watchFrom(1)))
	news, err := watches.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err), news)
	watchApp(t.Context(), t, conn)
}
