package member

import (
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

	"requorum/internal/wire/pki"
)

// Patroni renews so. It tries again if its connection is lost, but stops its primary if the answer is an error.
func TestAStopAnswersNoSingleRenewalWithAnError(t *testing.T) {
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
				reply, err := client.Post(p.Address.ClientURL()+"/v3/lease/keepalive", "application/json", strings.NewReader(request))
				if err != nil {
					return
				}
				body, err := io.ReadAll(reply.Body)
				_ = reply.Body.Close() // it has been read
				if err != nil || !assert.Regexp(t, `^\{"result":.*"TTL": *"3600"\}\}\n$`, string(body)) {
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
