package etcdhooks

import (
	"context"
	"net"
	"net/http"

	"go.etcd.io/etcd/server/v3/etcdserver"
)

// RedirectPeers is DialPeersWith, and has a server dial each peer wherever a function says that its address now leads.
func RedirectPeers(s *etcdserver.EtcdServer, messages, snapshots Dialler, follow func(address string) string) {
	redirect := func(dial Dialler) Dialler {
		return func(ctx context.Context, network, address string) (net.Conn, error) {
			return dial(ctx, network, follow(address))
		}
	}
	(*PeerCalls(s)).(*http.Transport).DialContext = redirect(messages)
	// A peer whose port is up before its etcd refuses each stream ten times a second, which would take a handshake each time.
	(*field[http.RoundTripper](stockTransport(s), "streamRt")).(*http.Transport).MaxIdleConnsPerHost = http.DefaultMaxIdleConnsPerHost
	DialPeersWith(s, redirect(messages), redirect(snapshots))
}
