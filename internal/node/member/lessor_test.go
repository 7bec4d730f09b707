package member

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/member/leases"
)

// renewals checks that no lease ends before the TTL that its renewal was answered with. A slow machine
// only makes it see the ends later.
type renewals struct {
	c      *cluster
	client *clientv3.Client
	leases []clientv3.LeaseID
	// promised and ended have a time for each lease.
	promised, ended sync.Map
	first           chan struct{}
}

func (c *cluster) grantMany(client *clientv3.Client, count int, seconds int64) *renewals {
	r := &renewals{c: c, client: client, leases: make([]clientv3.LeaseID, count), first: make(chan struct{})}
	ends := client.Watch(c.context(), "lease/", clientv3.WithPrefix(), clientv3.WithFilterPut(), clientv3.WithRev(1))
	var grants errgroup.Group
	for i := range r.leases {
		grants.Go(func() error {
			if granted, err := client.Grant(c.context(), seconds); err == nil { // one that fails is left out
				_, _ = client.Put(c.context(), "lease/"+strconv.Itoa(i), "", clientv3.WithLease(granted.ID))
				r.leases[i] = granted.ID
			}
			return nil
		})
	}
	go func() {
		first := sync.OnceFunc(func() { close(r.first) })
		defer first()
		for reply := range ends {
			for _, e := range reply.Events {
				r.ended.Store(string(e.Kv.Key), time.Now())
				first()
			}
		}
	}()
	require.NoError(c.t, grants.Wait())
	return r
}

func (r *renewals) renew(i int) {
	sent := time.Now()
	ctx, cancel := context.WithTimeout(r.c.context(), soon/4)
	defer cancel()
	if reply, err := r.client.KeepAliveOnce(ctx, r.leases[i]); err == nil {
		r.promised.Store("lease/"+strconv.Itoa(i), sent.Add(time.Duration(reply.TTL)*time.Second))
	}
}

func (r *renewals) check() {
	for name, promised := range r.promised.Range {
		time.Sleep(time.Until(promised.(time.Time)))
		if ended, found := r.ended.Load(name); found {
			early := promised.(time.Time).Sub(ended.(time.Time))
			require.Negative(r.c.t, early, "%s ended %s before its renewal ran out", name, early)
		}
	}
}

// The renewals fall on both sides of each checkpoint, and of the leases' end, while commits are slow.
func TestARenewalHoldsForItsWholeTTL(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	r := c.grantMany(members[0].client(), 200, 5)
	var renewing sync.WaitGroup
	for i := range r.leases {
		renewing.Go(func() {
			time.Sleep(time.Second + time.Duration(i)*25*time.Millisecond)
			r.renew(i)
		})
	}
	for range 30 {
		members[1].signal(syscall.SIGSTOP)
		members[2].signal(syscall.SIGSTOP)
		time.Sleep(180 * time.Millisecond)
		members[1].signal(syscall.SIGCONT)
		members[2].signal(syscall.SIGCONT)
		time.Sleep(20 * time.Millisecond)
	}
	renewing.Wait()
	r.check()
}

// Raft has a leader throughout, so checkpoints go on. The next leader starts from the last.
func TestAnElectionAfterAnOutageChargesNoLeaseForIt(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const ttl, outage = 600 * time.Second, 12 * time.Second
	c := newCluster(t)
	members := c.form(3)
	serve(shortLease, members...)
	began := time.Now()
	granted, err := members[0].client().Grant(c.context(), int64(ttl/time.Second))
	require.NoError(t, err)
	members[2].kill()
	members[0].await(unleased)
	members[1].await(unleased)
	time.Sleep(outage)
	members[0].kill()
	members[0].start().await(unleased)
	serve(time.Hour, members[:2]...)
	client := members[1].client()
	require.GreaterOrEqual(t, c.timeLeft(client, granted.ID), ttl-(time.Since(began)-outage))
}

// timeLeft is rounded up.
func (c *cluster) timeLeft(client *clientv3.Client, id clientv3.LeaseID) time.Duration {
	return time.Duration(c.timeToLive(client, id).TTL+1) * time.Second
}

func (c *cluster) timeToLive(client *clientv3.Client, id clientv3.LeaseID) (left *clientv3.LeaseTimeToLiveResponse) {
	eventually(c.t, func() (err error) {
		left, err = client.TimeToLive(c.context(), id)
		return err
	})
	return left
}

// The leader that ends the outage has not seen it begin, and has made checkpoints of its own in it.
func TestAnElectionInAnOutageChargesNoLeaseForIt(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const ttl = 600 * time.Second
	c := newCluster(t)
	members := c.form(3)
	serve(shortLease, members...)
	began := time.Now()
	granted, err := members[0].client().Grant(c.context(), int64(ttl/time.Second))
	require.NoError(t, err)
	members[2].kill()
	members[0].await(unleased)
	members[1].await(unleased)
	shut := time.Now()
	time.Sleep(9 * time.Second)
	members[0].kill()
	members[0].start().await(func(s message.MemberState) bool { return s.Leader != 0 })
	time.Sleep(4 * time.Second)
	outage := time.Since(shut)
	serve(time.Hour, members[:2]...)
	require.GreaterOrEqual(t, c.timeLeft(members[1].client(), granted.ID), ttl-(time.Since(began)-outage))
}

// A checkpoint falls due in the pause. Whether it is reckoned before the pause is repaid depends on which
// of two timers wakes first, so several clusters try.
func TestAnElectionAfterAPauseChargesNoLeaseForIt(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	var clusters sync.WaitGroup
	for i := range 8 {
		clusters.Go(func() { t.Run(strconv.Itoa(i), electAfterPause) })
	}
	clusters.Wait()
}

func electAfterPause(t *testing.T) {
	const ttl, pause = 600 * time.Second, 8 * time.Second
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	began := time.Now()
	granted, err := p.client().Grant(c.context(), int64(ttl/time.Second))
	require.NoError(t, err)
	time.Sleep(time.Second) // for a beat that finds nothing owed
	p.signal(syscall.SIGSTOP)
	time.Sleep(pause)
	p.signal(syscall.SIGCONT)
	time.Sleep(time.Second) // half the time between two checkpoints
	c.put(p.client(), "k", "after the checkpoint")
	p.kill()
	serve(time.Hour, p.run())
	require.GreaterOrEqual(t, c.timeLeft(p.client(), granted.ID), ttl-(time.Since(began)-pause))
}

// etcd revokes 1,000 leases a second, so the last of many are overdue for a while.
func TestALeaseThatIsOverdueShowsNoNegativeTime(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, client := servingAlone(t)
	const leases = 4000
	ctx, grants := c.context(), new(errgroup.Group)
	for id := range int64(leases) {
		grants.Go(func() error {
			_, _ = pb.NewLeaseClient(client.ActiveConnection()).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: id + 1, TTL: 2}) // one that fails is left out
			return nil
		})
	}
	require.NoError(t, grants.Wait())
	var last *clientv3.LeaseGrantResponse
	eventually(t, func() (err error) {
		last, err = client.Grant(c.context(), 2)
		return err
	})
	// With 16 revocations to a commit, the whole takes as long as the machine makes it. Only a standstill is a failure.
	for fewest, fell := leases+2, time.Now(); ; time.Sleep(20 * time.Millisecond) {
		left := c.timeToLive(client, last.ID)
		if left.GrantedTTL == 0 {
			require.EqualValues(t, -1, left.TTL, "it has gone")
			return
		}
		require.GreaterOrEqual(t, left.TTL, int64(0))
		if all, err := client.Leases(c.context()); err == nil && len(all.Leases) < fewest {
			fewest, fell = len(all.Leases), time.Now()
		}
		require.Less(t, time.Since(fell), 2*soon, "it never ends")
	}
}

// The gates open at once, and the leader repays the outage at its next beat.
func TestTheTimeLeftOnALeaseNeverCountsAnOutage(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const ttl, outage = 600 * time.Second, 4 * time.Second
	c := newCluster(t)
	members := c.form(3)
	serve(shortLease, members...)
	clients := []*clientv3.Client{members[0].client(), members[1].client()}
	began := time.Now()
	granted, err := clients[0].Grant(c.context(), int64(ttl/time.Second))
	require.NoError(t, err)
	members[2].kill()
	members[0].await(unleased)
	members[1].await(unleased)
	time.Sleep(outage)
	serve(time.Hour, members[:2]...)
	var asking errgroup.Group
	left := make([]*clientv3.LeaseTimeToLiveResponse, len(clients))
	for i, client := range clients {
		asking.Go(func() (err error) {
			left[i], err = client.TimeToLive(c.context(), granted.ID)
			return err
		})
	}
	require.NoError(t, asking.Wait())
	for _, one := range left {
		require.GreaterOrEqual(t, time.Duration(one.TTL+1)*time.Second, ttl-(time.Since(began)-outage))
	}
}

// etcd revokes 16 leases at a time, so the leader is deposed with most of them still to do.
func TestADeposedLeaderRevokesNoLeaseThatItsHeirRenewed(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	r := c.grantMany(members[1].client(), 400, 4)
	<-r.first
	members[0].signal(syscall.SIGSTOP)
	members[1].await(func(s message.MemberState) bool { return s.Leader != 0 && s.Leader != members[0].Identity.Member })
	var renewing sync.WaitGroup
	for i := range r.leases {
		renewing.Go(func() { r.renew(i) })
	}
	renewing.Wait()
	members[0].signal(syscall.SIGCONT)
	r.check()
}

func TestALeaderThatAloneIsShutStillEndsLeases(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	members := c.form(3)
	serve(shortLease, members[0])
	serve(time.Hour, members[1])
	members[2].kill()
	members[0].await(unleased)
	client := members[1].client()
	c.grantMany(client, 1, 2)
	require.Eventually(t, func() bool {
		left, err := client.Leases(c.context())
		return err == nil && len(left.Leases) == 0
	}, 2*soon, 100*time.Millisecond)
}

// Followers go on answering heartbeats while they wait for their mirrors.
func TestNoTenantLeaseRunsOutWhileOnlyHeartbeatsPass(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	k, client := c.newKeeper(), members[0].client()
	k.attach(members[1])
	k.attach(members[2])
	const seconds = 2 // a longer one has a checkpoint, and etcd ends no lease while that waits
	due := time.Now().Add(seconds * time.Second)
	c.tenantLease(client, seconds)
	wake := k.hang()
	inTime := time.Now().Before(due)
	time.Sleep(4 * seconds * time.Second)
	woke := time.Now()
	wake()
	alive, err := client.Leases(c.context())
	require.NoError(t, err)
	require.True(t, len(alive.Leases) == 1 || !inTime || time.Since(woke) > leases.LastCall, "it was revoked in the outage")
}

// Raft logs an empty entry in place of a membership change that it drops, and etcd takes that for an election.
func TestAnEmptyEntryInMidTermRestartsNoLease(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	client := p.client()
	c.tenantLease(client, 2)
	eventually(t, func() error {
		p.forwardEntry(nil)
		left, err := client.Leases(c.context())
		if err == nil && len(left.Leases) > 0 {
			err = errors.New("the lease has not run out")
		}
		return err
	})
}
