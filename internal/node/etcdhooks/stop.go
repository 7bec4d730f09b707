package etcdhooks

import (
	"context"
	"net/http"

	"go.etcd.io/etcd/server/v3/etcdserver"
)

// EndCallsAtStop has a server give up its calls to its peers when it stops. A leader keeps asking each for its
// version, and a stop would wait out a time-out of over five seconds for every one that is silent.
// Call it before Start, and after RedirectPeers.
func EndCallsAtStop(s *etcdserver.EtcdServer) {
	*PeerCalls(s) = untilStop{*PeerCalls(s), s}
}

type untilStop struct {
	calls  http.RoundTripper
	server *etcdserver.EtcdServer
}

func (u untilStop) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancel(r.Context())
	go func() {
		defer cancel()
		select {
		case <-u.server.StoppingNotify():
		case <-ctx.Done(): // etcd gives every call a deadline
		}
	}()
	return u.calls.RoundTrip(r.WithContext(ctx))
}
