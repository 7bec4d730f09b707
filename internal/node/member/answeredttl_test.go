package member

import (
	"context"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/lease/leasehttp"
	"golang.org/x/sys/unix"

	"requorum/internal/lab/slow"
	"requorum/internal/node/member/leases"
)

func (c *cluster) renewOnce(leases pb.LeaseClient, id clientv3.LeaseID) (*pb.LeaseKeepAliveResponse, error) {
	ctx, cancel := context.WithCancel(c.context())
	defer cancel()
	stream, err := leases.LeaseKeepAlive(ctx)
	if err != nil {
		return nil, err
	}
	_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(id)}) // Recv has the error
	return stream.Recv()
}

// The follower passes the call on and is stopped, so that the leader takes it seconds before the reply can leave.
func TestALateReplyNamesNoMoreTimeThanTheLeaderHonours(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	type answer interface {
		GetID() int64
		GetTTL() int64
	}
	for name, call := range map[string]func(*cluster, pb.LeaseClient, clientv3.LeaseID) (answer, error){
		"renewal": func(c *cluster, leases pb.LeaseClient, id clientv3.LeaseID) (answer, error) {
			return c.renewOnce(leases, id)
		},
		"grant": func(c *cluster, leases pb.LeaseClient, _ clientv3.LeaseID) (answer, error) {
			return leases.LeaseGrant(c.context(), &pb.LeaseGrantRequest{TTL: 600})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, members := whole(t)
			client, follower := members[0].client(), members[1]
			id, leases := c.tenantLease(client, 600), pb.NewLeaseClient(follower.dial(c.tenant))
			eventually(t, func() error { return errOf(call(c, leases, id)) })
			follower.awaitPolls()
			members[0].halt()
			members[2].halt()
			answered := make(chan answer, 1)
			go func() {
				for t.Context().Err() == nil {
					if reply, err := call(c, leases, id); err == nil {
						answered <- reply
						return
					}
				}
			}()
			time.Sleep(20 * time.Millisecond)
			follower.halt()
			members[0].signal(syscall.SIGCONT)
			members[2].signal(syscall.SIGCONT)
			time.Sleep(4 * time.Second)
			early, woke := len(answered) > 0, time.Now()
			follower.signal(syscall.SIGCONT)
			require.Eventually(t, func() bool { return len(answered) > 0 }, 2*soon, time.Millisecond)
			require.False(t, early)
			reply := <-answered
			left := c.timeLeft(client, clientv3.LeaseID(reply.GetID()))
			require.GreaterOrEqual(t, time.Since(woke)+left, time.Duration(reply.GetTTL())*time.Second-time.Second/2)
		})
	}
}

// halt returns once every thread of the process has stopped.
func (p *process) halt() {
	p.signal(syscall.SIGSTOP)
	var stopped unix.Siginfo
	eventually(p.c.t, func() error { return unix.Waitid(unix.P_PID, p.cmd.Process.Pid, &stopped, unix.WSTOPPED, nil) })
}

type markingEarly struct{ http.RoundTripper }

func (m markingEarly) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set(leases.EarlyHeader, "true")
	return m.RoundTripper.RoundTrip(r)
}

func TestAnEarlyRenewalGetsAReplyThatEtcdCanRead(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	id := lease.LeaseID(c.tenantLease(p.client(), 600))
	transport := markingEarly{p.peerClient().Transport}
	eventually(t, func() error {
		return errOf(leasehttp.RenewHTTP(c.context(), id, p.Address.PeerURL()+leasehttp.LeasePrefix, transport))
	})
}
