package member

import (
	"bufio"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestJSONIsAnsweredUnderEtcdsOlderPathToo(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	c.put(p.client(), "k", "v")
	conn := p.dialHTTP1()
	require.NoError(t, errOf(io.WriteString(conn, "POST /v3beta/kv/range HTTP/1.1\r\nHost: etcd\r\nContent-Length: 14\r\n\r\n{\"key\":\"aw==\"}")))
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	require.NoError(t, err)
	require.Regexp(t, `"value": *"dg=="`, string(body))
}
