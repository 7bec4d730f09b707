package member

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/websocket"

	"requorum/internal/node/jsonapi"
	"requorum/internal/wire/pki"
)

func TestBothEndsOfTheJSONGatewaysConnectionCanWriteBeforeEitherReads(t *testing.T) {
	inside := jsonapi.NewHandoff(nil)
	accepted := make(chan net.Conn)
	go func() {
		server, _ := inside.Accept()
		accepted <- server
	}()
	client, err := inside.Dial(t.Context(), "")
	require.NoError(t, err)
	ends := []net.Conn{client, <-accepted}
	var want strings.Builder
	for _, end := range ends {
		defer end.Close()
		require.NoError(t, end.SetDeadline(time.Now().Add(soon)))
		want.Reset()
		for i := range 10_000 {
			require.NoError(t, errOf(fmt.Fprintln(io.MultiWriter(end, &want), i)))
		}
	}
	for _, end := range ends {
		got := make([]byte, want.Len())
		require.NoError(t, errOf(io.ReadFull(end, got)))
		require.Equal(t, want.String(), string(got))
	}
}

func TestAnHTTPRequestIsBoundedInTimeAndSize(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	send := func(text string) *bufio.Reader {
		conn := p.dialHTTP1()
		require.NoError(t, errOf(io.WriteString(conn, text)))
		return bufio.NewReader(conn)
	}
	silent, slow := send(""), send("POST /v3/kv/put HTTP/1.1\r\nHost: etcd\r\nContent-Length: 100\r\n\r\n{")
	reply, err := http.ReadResponse(slow, nil)
	require.NoError(t, err)
	require.NoError(t, reply.Body.Close())
	require.Equal(t, http.StatusRequestTimeout, reply.StatusCode)
	require.NotErrorIs(t, errOf(silent.ReadByte()), os.ErrDeadlineExceeded)

	large := httptest.NewRecorder()
	require.False(t, jsonapi.ReadWhole(large, httptest.NewRequest(http.MethodPost, "/v3/kv/put", strings.NewReader("{ }")), 2, bodyTimeout))
	require.Equal(t, http.StatusRequestEntityTooLarge, large.Code)
}

func TestAStreamOverHTTP1AnswersEachRequestAsItComes(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	c.put(p.client(), "k", "v")
	conn := p.dialHTTP1()
	require.NoError(t, errOf(io.WriteString(conn, "POST /v3/lease/keepalive HTTP/1.1\r\nHost: etcd\r\nTransfer-Encoding: chunked\r\n\r\n")))
	body := httputil.NewChunkedWriter(conn)
	renew := func(id int) { require.NoError(t, errOf(fmt.Fprintf(body, `{"ID":%d}`, id))) }
	renew(1)
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer reply.Body.Close()
	defer conn.Close() // first, or the body would be read to its end
	for id, lines := 1, bufio.NewReader(reply.Body); id <= 5; id++ {
		line, err := lines.ReadString('\n')
		require.NoError(t, err)
		require.Regexp(t, fmt.Sprintf(`"ID": *"%d"`, id), line)
		renew(id + 1)
	}
}

func TestASingleCallOverAWebSocketIsAnswered(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	c.put(p.client(), "k", "v")
	conn := p.dialSocket("/v3/kv/range")
	require.NoError(t, websocket.Message.Send(conn, `{"key":"aw=="}`))
	var reply string
	require.NoError(t, websocket.Message.Receive(conn, &reply))
	require.Regexp(t, `"value": *"dg=="`, reply)
}

func (p *process) dialHTTP1() net.Conn {
	config := p.c.tenant.Client(pki.Member)
	config.NextProtos = []string{"http/1.1"}
	conn, err := tls.Dial("tcp", p.Address.Client, config)
	require.NoError(p.c.t, err)
	p.c.t.Cleanup(func() { _ = conn.Close() })
	require.NoError(p.c.t, conn.SetDeadline(time.Now().Add(soon)))
	return conn
}

func TestALockLeavesItsQueueWhenItsWebSocketCloses(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	_, await := c.holdAndCount(p.client())
	conn := p.dialSocket("/v3/lock/lock")
	require.NoError(t, websocket.Message.Send(conn, fmt.Sprintf(`{"name":"aw==","lease":"%d"}`, c.tenantLease(p.client(), 3600))))
	await(2)
	require.NoError(t, conn.Close())
	await(1)
}

func TestOnlyAStreamThatMayBeLeftUnreadEndsItsConnection(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	for rest, closes := range map[string]bool{"Content-Length: 8\r\n\r\n{\"ID\":1}": false, "Transfer-Encoding: chunked\r\n\r\n8\r\n{\"ID\":1}\r\n": true} {
		conn := p.dialHTTP1()
		require.NoError(t, errOf(io.WriteString(conn, "POST /v3/lease/keepalive HTTP/1.1\r\nHost: etcd\r\n"+rest)))
		reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		require.Equal(t, closes, reply.Close, rest)
		require.NoError(t, conn.Close())
		_ = reply.Body.Close() // it was cut off
	}
}

func (p *process) dialSocket(path string) *websocket.Conn {
	config, err := websocket.NewConfig("wss://etcd"+path, "https://etcd")
	require.NoError(p.c.t, err)
	conn, err := websocket.NewClient(config, p.dialHTTP1())
	require.NoError(p.c.t, err)
	return conn
}

// The JSON decoder would take the call at the start of this frame, were the frame read whole.
func TestASingleCallThatIsTooLargeEndsItsWebSocketAndChangesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.tuning.RequestBytes = 64 << 10
	p := c.form(1)[0]
	serve(time.Hour, p)
	const put = `{"key":"aw==","value":"dg=="}`
	padding := strings.Repeat(" ", 12<<20) // the limit is 16 times that and etcd's 512 KiB of overhead
	for _, frame := range []string{put + padding, padding + put} {
		conn := p.dialSocket("/v3/kv/put")
		_ = websocket.Message.Send(conn, frame) // the server may have gone before its end
		var reply string
		require.NotErrorIs(t, websocket.Message.Receive(conn, &reply), os.ErrDeadlineExceeded)
		require.NotContains(t, reply, "revision")
		require.Empty(t, c.get(p.client(), "k"))
	}
}
