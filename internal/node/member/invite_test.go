package member

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func TestAClientThatIsInvitedToRedialKeepsItsStreamsUntilItIsAsked(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	gateway := rpc.NewClient(c.issue(pki.Platform, "gateway"), pki.Member)
	var d dialer
	conn, err := grpc.NewClient(p.Address.Client, grpc.WithTransportCredentials(credentials.NewTLS(c.tenant.Client(pki.Member))), grpc.WithContextDialer(d.dial))
	require.NoError(t, err)
	defer conn.Close()
	watch, err := pb.NewWatchClient(conn).Watch(c.context())
	require.NoError(t, err)
	require.NoError(t, ask(watch, watchKey))
	web := p.dialHTTP1()
	lastOnWeb := func() bool {
		require.NoError(t, errOf(io.WriteString(web, "GET /version HTTP/1.1\r\nHost: etcd\r\n\r\n")))
		reply, err := http.ReadResponse(bufio.NewReader(web), nil)
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
		return reply.Close
	}
	require.False(t, lastOnWeb())
	clients := api.RedialRequest{From: []string{web.LocalAddr().String()}}
	for from := range d.open.Range {
		clients.From = append(clients.From, from.(string))
	}

	require.NoError(t, errOf(api.InviteToRedial.Call(c.context(), gateway, p.Address.Control, clients)))
	put := func() { require.NoError(t, errOf(pb.NewKVClient(conn).Put(c.context(), &pb.PutRequest{Key: key}))) }
	eventually(t, func() error {
		put()
		require.NoError(t, errOf(watch.Recv()))
		if d.dials.Load() < 2 {
			return errors.New("it has yet to dial again")
		}
		return nil
	})
	put()
	require.NoError(t, errOf(watch.Recv()))
	require.Eventually(t, lastOnWeb, soon, time.Millisecond)

	require.NoError(t, errOf(api.AskToRedial.Call(c.context(), gateway, p.Address.Control, clients)))
	require.ErrorContains(t, errOf(watch.Recv()), "is stopping")
}
