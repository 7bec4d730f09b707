package etcdhooks

import (
	"context"
	"net"
	"net/http"

	"go.etcd.io/etcd/server/v3/etcdserver"
)

// RedirectPeers has a server dial each peer wherever a function says that its address now leads. Call it before Start.
func RedirectPeers(s *etcdserver.EtcdServer, follow func(address string) string) {
	t := stockTransport(s)
	for _, rt := range []http.RoundTripper{*field[http.RoundTripper](t, "streamRt"), *field[http.RoundTripper](t, "pipelineRt"), *PeerCalls(s)} {
		transport := rt.(*http.Transport)
		dial := transport.DialContext
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			return dial(ctx, network, follow(address))
		}
	}
}
