package member

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/slow"
)

// farWriter delivers each write after a delay that no other adds to, as a long link does.
type farWriter struct {
	io.Writer
	delay *atomic.Int64
	// last is closed once the last write has been delivered.
	last chan struct{}
}

func (w *farWriter) Write(p []byte) (int, error) {
	text, before, done := bytes.Clone(p), w.last, make(chan struct{})
	w.last = done
	time.AfterFunc(time.Duration(w.delay.Load()), func() {
		if before != nil {
			<-before
		}
		_, _ = w.Writer.Write(text) // the peer dials again
		close(done)
	})
	return len(p), nil
}

// Every round takes 1.8 s, so another leader could have been counting for that long. It would add only a second.
func TestALeaderWhoseRoundsAreLateNamesNoTimeThatASuccessorMightNotHonour(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const ttl, oneWay = 600, 900 * time.Millisecond
	for name, call := range map[string]func(*cluster, pb.LeaseClient, clientv3.LeaseID) (int64, error){
		"renewal": func(c *cluster, leases pb.LeaseClient, id clientv3.LeaseID) (int64, error) {
			reply, err := c.renewOnce(leases, id)
			return reply.GetTTL(), err
		},
		"grant": func(c *cluster, leases pb.LeaseClient, _ clientv3.LeaseID) (int64, error) {
			reply, err := leases.LeaseGrant(c.context(), &pb.LeaseGrantRequest{TTL: ttl})
			return reply.GetTTL(), err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, delay := newCluster(t), new(atomic.Int64)
			far := func(own, peer io.Writer) (io.Writer, io.Writer) {
				return &farWriter{Writer: own, delay: delay}, &farWriter{Writer: peer, delay: delay}
			}
			first := c.createBehind(fleet.AsSource, far).run()
			members := []*process{first, first.join(c.createBehind(fleet.AsEmpty, far).run())}
			serve(time.Hour, members...)
			id, leases := c.tenantLease(first.client(), ttl), pb.NewLeaseClient(first.dial(c.tenant))
			for deadline := time.Now().Add(3 * soon); ; { // on a busy machine the delay can cost the cluster its leader
				delay.Store(int64(oneWay))
				named, err := call(c, leases, id)
				delay.Store(0)
				if err == nil {
					require.Positive(t, named)
					require.Less(t, named, int64(ttl))
					return
				}
				require.True(t, time.Now().Before(deadline), "it is never answered: %v", err)
				serve(time.Hour, members...)
			}
		})
	}
}
