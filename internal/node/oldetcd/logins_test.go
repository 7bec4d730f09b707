package oldetcd

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"requorum/internal/core/adoption"
)

// selfSigned returns keys that are their own authority.
func selfSigned(t *testing.T, name string) adoption.Keys {
	public, private, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	require.NoError(t, err)
	text := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}))
	return adoption.Keys{CA: text, Cert: text, Key: string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))}
}

// noting is an old member that passes on the name in each caller's certificate.
type noting struct {
	pb.UnimplementedKVServer
	callers chan string
}

func (n noting) Put(ctx context.Context, _ *pb.PutRequest) (*pb.PutResponse, error) {
	from, _ := peer.FromContext(ctx)
	n.callers <- from.AuthInfo.(credentials.TLSInfo).State.PeerCertificates[0].Subject.CommonName
	return new(pb.PutResponse), nil
}

func TestARelayTakesAUsersRenewedCertificate(t *testing.T) {
	t.Parallel()
	own, member, r := selfSigned(t, "the fleet's own"), noting{callers: make(chan string, 1)}, NewRelay()
	t.Cleanup(r.Open)
	config, err := TLS(own)
	require.NoError(t, err)
	config.ClientAuth = tls.RequireAnyClientCert
	old := grpc.NewServer(grpc.Creds(credentials.NewTLS(config)))
	pb.RegisterKVServer(old, member)
	r.Point(adoption.Source{Endpoints: []string{"https://" + serve(t, old)}, Client: own}, 0, true)
	app := tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{{Subject: pkix.Name{CommonName: "app"}}}}}
	asApp := peer.NewContext(t.Context(), &peer.Peer{AuthInfo: credentials.TLSInfo{State: app}})
	shown := func() string {
		require.Eventually(t, func() bool { // its first connection may time out
			_, err := r.Unary(asApp, pb.KV_Put_FullMethodName, new(pb.PutRequest), true)
			return err == nil
		}, adoption.Patience, againAfter)
		return <-member.callers
	}
	give := func(logins adoption.LoginsSum, keys adoption.Keys) {
		require.Equal(t, []string{"app"}, r.Certify(nil, logins, true, []string{"app", root}))
		require.Empty(t, r.Certify(map[string]adoption.Keys{"app": keys}, logins, true, nil))
	}
	give("a", selfSigned(t, "first"))
	require.Equal(t, "first", shown())
	give("b", selfSigned(t, "renewed"))
	require.Equal(t, "renewed", shown())
	give("c", adoption.Keys{})
	require.Equal(t, "renewed", shown(), "logins that leave the user out take nothing away")
}
