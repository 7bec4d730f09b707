package etcdhooks

import (
	"net/http"
	"time"

	"github.com/xiang90/probing"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// Streams returns the slots for what dials the streams from peers, and for what takes their messages.
// Only UseBackend may have wrapped the transport.
func Streams(s *etcdserver.EtcdServer) (*http.RoundTripper, *rafthttp.Raft) {
	t := stockTransport(s)
	return field[http.RoundTripper](t, "streamRt"), &t.Raft
}

// StopProbing spares two connections to each peer, on which etcd would time round trips for a metric.
// Only UseBackend may have wrapped the transport.
func StopProbing(s *etcdserver.EtcdServer) {
	t := stockTransport(s)
	*field[probing.Prober](t, "streamProber"), *field[probing.Prober](t, "pipelineProber") = noProber{}, noProber{}
}

type noProber struct{}

func (noProber) AddHTTP(string, time.Duration, []string) error { return nil }
func (noProber) Remove(string) error                           { return nil }
func (noProber) RemoveAll()                                    {}
func (noProber) Reset(string) error                            { return nil }
func (noProber) Status(string) (probing.Status, error)         { return stoppedProbe{}, nil }

type stoppedProbe struct{ probing.Status }

func (stoppedProbe) StopNotify() <-chan struct{} {
	stopped := make(chan struct{})
	close(stopped)
	return stopped
}
