package member

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"requorum/internal/core/fleet"
	"requorum/internal/node/livegate"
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

func TestARenewalWaitsForASecondRoundOnlyIfThatMayComeInTime(t *testing.T) {
	const quick, slow = time.Millisecond, 850 * time.Millisecond
	withGate(t, func(t *testing.T, g *livegate.Gate, e *standIn) {
		m := &member{gate: g, node: &node{EtcdServer: new(etcdserver.EtcdServer)}} // with no election time-out, every round is too old
		waitAfter := func(took time.Duration, rounds, sideBySide int) time.Duration {
			time.Sleep(livegate.BarrierLife) // for those that nobody waits for
			synctest.Wait()
			e.commitTime = took
			for range rounds {
				var calls sync.WaitGroup
				for range sideBySide {
					calls.Go(func() { require.NoError(t, g.Enter(t.Context())) })
					time.Sleep(quick)
				}
				calls.Wait()
			}
			began := time.Now()
			m.proveIfLate(t.Context())
			return time.Since(began)
		}
		require.Equal(t, livegate.SlowRound, waitAfter(slow, 1, 4), "one pause can hold up several rounds")
		require.Zero(t, waitAfter(slow, 2, 1), "over a slow link it only holds the reply up")
		require.Positive(t, waitAfter(quick, 1, 1), "the link is quick again")
	})
}
