package member

import (
	"context"
	"crypto/tls"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/ownca"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

func (p *process) trust(text string) {
	_, err := api.Admit.Call(p.c.context(), p.c.operator, p.Address.Control, message.AdmitRequest{Identity: p.Identity, ClientCA: fleet.ClientCA(text)})
	require.NoError(p.c.t, err)
	require.EqualValues(p.c.t, text, p.state().ClientCA)
}

func (p *process) dialAs(client ownca.Issued) *grpc.ClientConn {
	conn, err := grpc.NewClient(p.Address.Client, grpc.WithTransportCredentials(credentials.NewTLS(client.ShownBy(p.c.tenant.Client(pki.Member)))))
	require.NoError(p.c.t, err)
	p.c.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// admits makes a handshake, and reports whether the server then speaks. With TLS 1.3, a refusal comes only as its first word.
func admits(t *testing.T, address string, config *tls.Config) bool {
	config.NextProtos, config.InsecureSkipVerify = []string{"h2", "http/1.1"}, true // only the server's judgement is tested
	conn, err := tls.Dial("tcp", address, config)
	require.NoError(t, err)
	defer conn.Close()
	_, _ = conn.Write([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")) // a refusal may have closed it
	require.NoError(t, conn.SetDeadline(time.Now().Add(soon)))
	_, err = conn.Read(make([]byte, 1))
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	return err == nil
}

func TestATenantsAuthorityOpensItsClientPortAndNothingElse(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	p, root := members[0], ownca.New(t, "root")
	own, sibling := root.Intermediate("own"), root.Intermediate("sibling")
	shown := func(client ownca.Issued) *tls.Config { return client.ShownBy(c.tenant.Client(pki.Member)) }
	fleets, err := os.ReadFile(c.tenant.Dir.CA())
	require.NoError(t, err)
	app := own.Client("app")
	require.False(t, admits(t, p.Address.Client, shown(app)))

	p.trust(own.PEM() + string(fleets))
	require.True(t, admits(t, p.Address.Client, shown(app)))
	require.True(t, admits(t, p.Address.Client, shown(own.Intermediate("below").Client("app"))))
	require.True(t, admits(t, p.Address.Client, c.tenant.Client(pki.Member)), "the fleet's own certificates still work")
	require.False(t, admits(t, p.Address.Client, shown(sibling.Client("app"))), "only their root is the same")
	neighbour := c.issue(pki.Tenant, pki.TenantOf("other", "other").Name)
	require.False(t, admits(t, p.Address.Client, neighbour.Client(pki.Member)), "naming the fleet's authority lets no other tenant in")

	for port, creds := range map[string]*pki.Credentials{
		p.Address.Client: c.tenant, p.Address.Control: c.issue(pki.Operator, "op9"), p.Address.Peer: c.issue(pki.Member, c.tenant.Identity.Name),
	} {
		require.True(t, admits(t, port, creds.Client(pki.Member)))
		genuine, err := tls.LoadX509KeyPair(creds.Dir.Cert(), creds.Dir.Key())
		require.NoError(t, err)
		require.False(t, admits(t, port, shown(own.Client(genuine.Leaf.Subject.CommonName, genuine.Leaf.URIs...))), "it passed for %s", creds.Identity)
	}
	for _, port := range []string{p.Address.Peer, p.Address.Control} {
		require.False(t, admits(t, port, shown(app)))
	}

	require.NoError(t, p.Credentials.Revoke(pki.Revoked{pki.KeyOf(app.Leaf.RawSubjectPublicKeyInfo).String()}))
	require.False(t, admits(t, p.Address.Client, shown(app)), "its key was revoked")
	require.True(t, admits(t, p.Address.Client, shown(own.Client("app"))))
}

func TestRemovingAnAuthorityCutsOffOnlyItsClients(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	p, old, next := members[0], ownca.New(t, "same name"), ownca.New(t, "same name")
	p.trust(old.PEM() + next.PEM())
	watch := func(conn *grpc.ClientConn) pb.Watch_WatchClient {
		stream, err := pb.NewWatchClient(conn).Watch(c.context())
		require.NoError(t, err)
		require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k")}}}))
		_, err = stream.Recv()
		require.NoError(t, err)
		return stream
	}
	removed, kept, fleets := watch(p.dialAs(old.Client("app"))), watch(p.dialAs(next.Client("app"))), watch(p.dial(c.tenant))
	p.trust(next.PEM())
	c.put(p.client(), "k", "secret")
	_, err := removed.Recv()
	require.Error(t, err)
	for _, stream := range []pb.Watch_WatchClient{kept, fleets} {
		news, err := stream.Recv()
		require.NoError(t, err)
		require.Len(t, news.Events, 1)
	}
}

func TestATenantsOwnCertificateLogsInByItsCommonName(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	p, own := members[0], ownca.New(t, "own")
	p.trust(own.PEM())
	require.NoError(t, turnAuthOn(c.context(), p.client()))
	read := func(ctx context.Context, name string) error {
		_, err := pb.NewKVClient(p.dialAs(own.Client(name))).Range(ctx, &pb.RangeRequest{Key: []byte("k")})
		return rpctypes.Error(err)
	}
	require.NoError(t, read(c.context(), "root"))
	require.ErrorIs(t, read(c.context(), "stranger"), rpctypes.ErrPermissionDenied)
	require.ErrorIs(t, read(c.context(), ""), rpctypes.ErrUserEmpty)
}
