package member

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/pace"
)

// delayedConn holds up what is written to it.
type delayedConn struct {
	net.Conn
	delay time.Duration
}

func (l delayedConn) Write(p []byte) (int, error) {
	time.Sleep(l.delay)
	return l.Conn.Write(p)
}

// behindSlowLink has the follower reach its leader by a relay, which counts its connections.
func behindSlowLink(leader, follower *process, delay time.Duration) (connections *atomic.Int64) {
	t, relay, connections := leader.c.t, &process{Config: leader.Config}, new(atomic.Int64)
	relay.Address = newAddress()
	l, err := net.Listen("tcp", relay.Address.Peer)
	require.NoError(t, err)
	t.Cleanup(func() { _ = l.Close() })
	go func() {
		for from, err := l.Accept(); err == nil; from, err = l.Accept() {
			connections.Add(1)
			go func() {
				defer from.Close()
				if to, err := net.Dial("tcp", leader.Address.Peer); err == nil {
					defer to.Close()
					go io.Copy(from, to)                         //nolint:errcheck // either end may go
					_, _ = io.Copy(delayedConn{to, delay}, from) // as above
				}
			}()
		}
	}()
	leader.change(fleet.UpdateURL, relay)
	follower.await(func(s message.MemberState) bool {
		peer, _ := s.Membership.Find(leader.Identity.Member)
		return peering.Address(peer) == relay.Address.Peer
	})
	return connections
}

// One at a time these would take five minutes. Each is sent three times, as etcd's Go client does while it waits.
// Under the race detector it needs several cores, so it does not run beside the others.
func TestAFollowerKeepsUpWithThousandsOfRenewalsOnOneStream(t *testing.T) {
	slow.Test(t)
	const leases, repeats, missing = 2000, 3, 7
	c := newCluster(t)
	members := c.form(2)
	serve(time.Hour, members...)
	ctx, client := c.context(), pb.NewLeaseClient(members[1].dial(c.tenant))
	var calls errgroup.Group
	calls.SetLimit(100)
	for id := range int64(leases) {
		if id+1 != missing {
			calls.Go(func() error {
				return pace.Poll(ctx, func() (bool, error) {
					_, err := client.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: id + 1, TTL: 600})
					return err == nil || errors.Is(err, rpctypes.ErrGRPCLeaseExist), nil
				})
			})
		}
	}
	require.NoError(t, calls.Wait())
	connections := behindSlowLink(members[0], members[1], 50*time.Millisecond)

	// An election may end the stream. A member that only falls behind runs out of time.
	renewAll := func() error {
		ctx, cancel := context.WithCancel(c.context())
		defer cancel()
		connections.Store(0)
		stream, err := client.LeaseKeepAlive(ctx)
		if err != nil {
			return err
		}
		go func() {
			for i := range int64(leases * repeats) {
				_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: i%leases + 1}) // Recv has the error
			}
			_ = stream.CloseSend() // it never fails
		}()
		for i := range int64(leases * repeats) {
			reply, err := stream.Recv()
			if err != nil {
				return err
			}
			require.Equal(t, i%leases+1, reply.ID)
			require.Equal(t, reply.ID == missing, reply.TTL == 0)
		}
		require.ErrorIs(t, errOf(stream.Recv()), io.EOF)
		return nil
	}
	term, err := members[1].state().Term, renewAll()
	for try := 1; try < 5 && status.Code(err) == codes.Unavailable && members[1].state().Term != term; try++ {
		term, err = members[1].state().Term, renewAll()
	}
	require.NoError(t, err)
	require.Less(t, connections.Load(), int64(leases/4))
}
