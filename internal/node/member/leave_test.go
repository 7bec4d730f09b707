package member

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/lab/slow"
	"requorum/internal/wire/pki"
)

// Patroni renews so. It tries again if its connection is lost, but stops its primary if the answer is an error.
func TestAStopAnswersNoSingleRenewalWithAnError(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	request := fmt.Sprintf(`{"ID":"%d"}`, c.tenantLease(p.client(), 3600))
	const clients = 16
	var answered atomic.Int32
	var renewers sync.WaitGroup
	for range clients {
		client := &http.Client{Timeout: soon, Transport: &http.Transport{TLSClientConfig: c.tenant.Client(pki.Member)}}
		renewers.Go(func() {
			for {
				asked := time.Now()
				reply, err := client.Post(p.Address.ClientURL()+"/v3/lease/keepalive", "application/json", strings.NewReader(request))
				if err != nil {
					return
				}
				body, err := io.ReadAll(reply.Body)
				_ = reply.Body.Close() // it has been read
				ttls := "3600"
				for late := range int(time.Since(asked).Round(time.Second).Seconds()) { // a delay comes off the TTL
					ttls += fmt.Sprint("|", 3599-late)
				}
				if err != nil || !assert.Regexp(t, `^\{"result":.*"TTL": *"(`+ttls+`)"\}\}\n$`, string(body)) {
					return
				}
				answered.Add(1)
			}
		})
	}
	assert.Eventually(t, func() bool { return answered.Load() > clients }, soon, 10*time.Millisecond)
	p.signal(syscall.SIGTERM)
	renewers.Wait()
}

func TestAStopTellsABusyHTTPClientBeforeItClosesItsConnection(t *testing.T) {
	t.Parallel()
	p := newCluster(t).form(1)[0]
	serve(time.Hour, p)
	conn := p.dialHTTP1()
	replies := bufio.NewReader(conn)
	var lastAsked time.Time
	for {
		asked := time.Now()
		_, _ = io.WriteString(conn, "GET /livez HTTP/1.1\r\nHost: etcd\r\n\r\n") // the read fails too
		reply, err := http.ReadResponse(replies, nil)
		if err != nil {
			require.Greater(t, time.Since(lastAsked), noticeWait, "only a client that is silent through the notice may be cut off: %v", err)
			return
		}
		require.NoError(t, reply.Body.Close())
		if reply.Close {
			require.False(t, lastAsked.IsZero(), "it was sent away before the stop")
			return
		}
		if lastAsked.IsZero() {
			p.signal(syscall.SIGTERM)
		}
		lastAsked = asked
		time.Sleep(10 * time.Millisecond)
	}
}
