package rpc

import (
	"container/list"
	"crypto/tls"
	"io"
	"net/http"
	"sync"
	"time"

	"requorum/internal/wire/pki"
)

// NewBoundedClient is NewClient for a caller of more servers than it may have open files. Beyond the
// limit it closes the connections that have been idle the longest, and a call never waits for that.
func NewBoundedClient(creds *pki.Credentials, server pki.Role, limit int, idle time.Duration) *http.Client {
	return &http.Client{Transport: &bounded{
		limit: limit, byHost: map[string]*peer{},
		fresh: func() *http.Transport {
			t := NewClient(creds, server).Transport.(*http.Transport)
			t.IdleConnTimeout = idle
			// These calls carry no tenant's data, and a post-quantum key share is a third of a handshake.
			t.TLSClientConfig.CurvePreferences = []tls.CurveID{tls.CurveP256}
			return t
		},
	}}
}

type bounded struct {
	limit int
	fresh func() *http.Transport

	mu     sync.Mutex
	byHost map[string]*peer
	// idle has the hosts with no call in flight, the longest idle first.
	idle list.List
}

type peer struct {
	*http.Transport
	calls int
	// place is its place in idle, if calls is zero.
	place *list.Element
}

func (b *bounded) RoundTrip(r *http.Request) (*http.Response, error) {
	p, evicted := b.take(r.URL.Host)
	for _, old := range evicted {
		go old.CloseIdleConnections() // it may have to write to a dead machine
	}
	release := sync.OnceFunc(func() { b.release(r.URL.Host, p) })
	response, err := p.RoundTrip(r)
	if err != nil {
		release()
		return nil, err
	}
	response.Body = releasing{response.Body, release}
	return response, nil
}

func (b *bounded) take(host string) (p *peer, evicted []*peer) {
	b.mu.Lock()
	defer b.mu.Unlock()
	p = b.byHost[host]
	if p == nil {
		p = &peer{Transport: b.fresh()}
		b.byHost[host] = p
	} else if p.calls == 0 {
		b.idle.Remove(p.place)
	}
	p.calls++
	for len(b.byHost) > b.limit && b.idle.Len() > 0 {
		oldest := b.idle.Remove(b.idle.Front()).(string)
		evicted = append(evicted, b.byHost[oldest])
		delete(b.byHost, oldest)
	}
	return p, evicted
}

func (b *bounded) release(host string, p *peer) {
	b.mu.Lock()
	defer b.mu.Unlock()
	p.calls--
	if p.calls == 0 {
		p.place = b.idle.PushBack(host)
	}
}

type releasing struct {
	io.ReadCloser
	release func()
}

func (r releasing) Close() error {
	defer r.release()
	return r.ReadCloser.Close()
}
