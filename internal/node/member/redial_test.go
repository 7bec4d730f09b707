package member

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"

	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// dialer notes the connections that a client has open.
type dialer struct {
	open  sync.Map
	dials atomic.Int32
}

type dialled struct {
	net.Conn
	by *dialer
}

func (d *dialer) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	d.dials.Add(1)
	d.open.Store(conn.LocalAddr().String(), true)
	return dialled{conn, d}, nil
}

func (c dialled) Close() error {
	c.by.open.Delete(c.LocalAddr().String())
	return c.Conn.Close()
}

// sendOff does what a gateway does as it stops, and returns when the client itself has closed those connections.
func (d *dialer) sendOff(p *process, gateway *http.Client) {
	var req api.RedialRequest
	eventually(p.c.t, func() error {
		for from := range d.open.Range {
			req.From = append(req.From, from.(string))
			return nil
		}
		return io.EOF
	})
	eventually(p.c.t, func() error {
		if _, open := d.open.Load(req.From[0]); !open {
			return nil
		}
		require.NoError(p.c.t, errOf(api.AskToRedial.Call(p.c.context(), gateway, p.Address.Control, req)))
		return io.EOF
	})
}

func TestClientsThatAreAskedToRedialLoseNoWriteAndNoEvent(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(soon*100, p)
	gateway := rpc.NewClient(c.issue(pki.Platform, "gateway"), pki.Member)
	through := func(d *dialer) *clientv3.Client {
		client, err := clientv3.New(clientv3.Config{
			Endpoints: []string{p.Address.ClientURL()}, TLS: c.tenant.Client(pki.Member), DialOptions: []grpc.DialOption{grpc.WithContextDialer(d.dial)},
		})
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		return client
	}
	var asked, bystander dialer
	client, other := through(&asked), through(&bystander)
	first := c.put(other, "k", "v")
	events := client.Watch(t.Context(), "k", clientv3.WithRev(first))

	var done atomic.Bool
	var writers sync.WaitGroup
	for range 4 {
		writers.Go(func() {
			for !done.Load() && assert.NoError(t, errOf(client.Put(t.Context(), "k", strings.Repeat("v", 20<<10)))) {
			}
		})
	}
	for range 5 {
		asked.sendOff(p, gateway)
	}
	done.Store(true)
	writers.Wait()
	for next, last := first, c.put(other, "k", "v"); next <= last; {
		reply, open := <-events
		require.True(t, open)
		for _, e := range reply.Events {
			require.Equal(t, next, e.Kv.ModRevision)
			next++
		}
	}
	require.EqualValues(t, 1, bystander.dials.Load())

	var web dialer
	plain := &http.Client{Transport: &http.Transport{
		TLSClientConfig: c.tenant.Client(pki.Member), DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return web.dial(ctx, address) },
	}}
	reply, err := plain.Get(p.Address.ClientURL() + "/version")
	require.NoError(t, err)
	require.NoError(t, errOf(io.Copy(io.Discard, reply.Body)))
	require.NoError(t, reply.Body.Close())
	web.sendOff(p, gateway)
}

type written struct {
	net.Conn
	to *bytes.Buffer
}

func (w written) Write(p []byte) (int, error) { return w.to.Write(p) }

func TestAGoAwayFallsBetweenFramesWhereverAWriteEnds(t *testing.T) {
	var sent bytes.Buffer
	f := http2.NewFramer(&sent, nil)
	require.NoError(t, f.WriteSettings())
	require.NoError(t, f.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte("head")}))
	require.NoError(t, f.WriteContinuation(1, true, []byte("rest")))
	require.NoError(t, f.WriteData(1, true, make([]byte, 300)))
	for due := range sent.Len() {
		var got bytes.Buffer
		conn, told := &framedConn{Conn: written{to: &got}}, 0
		require.NoError(t, errOf(conn.Write(sent.Bytes()[:due])))
		conn.goAway(func() { told++ })
		for _, b := range sent.Bytes()[due:] {
			require.NoError(t, errOf(conn.Write([]byte{b})))
		}
		var kinds []http2.FrameType
		for frames := http2.NewFramer(nil, &got); got.Len() > 0; {
			frame, err := frames.ReadFrame()
			require.NoError(t, err, due)
			kinds = append(kinds, frame.Header().Type)
		}
		require.Equal(t, 1, told)
		require.Len(t, kinds, 5)
		require.Contains(t, kinds[1:], http2.FrameGoAway)
	}
}

func TestAJSONStreamEndsWhenItsGatewayStops(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(soon*100, p)
	gateway := rpc.NewClient(c.issue(pki.Platform, "gateway"), pki.Member)
	c.put(p.client(), "chief/1", "v")
	const watch = `{"create_request":{"key":"aw=="}}`
	whole := func(path, body string) string {
		return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: etcd\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
	}
	for name, request := range map[string]string{
		"watch":      whole("/v3/watch", watch),
		"open watch": fmt.Sprintf("POST /v3/watch HTTP/1.1\r\nHost: etcd\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n", len(watch), watch),
		"observe":    whole("/v3/election/observe", `{"name":"Y2hpZWY="}`),
	} {
		t.Run(name, func(t *testing.T) {
			conn := p.dialHTTP1()
			require.NoError(t, errOf(io.WriteString(conn, request)))
			reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
			require.NoError(t, err)
			defer reply.Body.Close()
			redial := api.RedialRequest{From: []string{conn.LocalAddr().String()}}
			require.NoError(t, errOf(api.AskToRedial.Call(c.context(), gateway, p.Address.Control, redial)))
			rest, err := io.ReadAll(reply.Body)
			require.NoError(t, err)
			require.Contains(t, string(rest), "is stopping")
		})
	}
}
