package member

import (
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
)

const shortLease = 3 * time.Second

func leased(s message.MemberState) bool   { return s.Leased }
func unleased(s message.MemberState) bool { return s.Booted && !s.Leased }

func TestAWholeClusterRenewsItsOwnLease(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	members := c.form(3)
	time.Sleep(2 * unopenedEvery)
	for _, p := range members {
		require.False(t, p.state().Leased, "no voter knows that the generation has opened")
	}
	members[1].grant(shortLease)
	members[2].await(leased)
	time.Sleep(2 * shortLease)
	for _, p := range members {
		p.kill()
	}
	for _, p := range members {
		p.start()
	}
	for _, p := range members {
		p.await(leased)
		c.put(p.client(), "k", "v")
	}
}

func TestOneVoterCanEndTheLease(t *testing.T) {
	slow.Test(t)
	for name, fence := range map[string]func(*process){
		"stopped": (*process).kill,
		"sealed":  func(p *process) { p.writeManifest(volume.Manifest{Identity: p.Identity, SealedThrough: 1}) },
		"cut off from its disk": func(p *process) {
			require.NoError(p.c.t, unix.Prlimit(p.cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			members := c.form(3)
			serve(shortLease, members...)
			fence(members[2])
			time.Sleep(shortLease)
			for _, p := range members[:2] {
				conn := p.dial(c.tenant)
				c.refuses(p.reads(conn, 1), p.writes(conn, 1))
			}
			serve(time.Hour, members[0])
			c.put(members[0].client(), "k", "the operator can still renew it")
		})
	}
}

func TestALeaseNamesItsMemberAndEndsInTime(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	other := p.Identity
	other.Member = fleet.NewMemberID(2, 1)
	for want, lease := range map[fleet.Reason]api.Lease{
		fleet.Mismatch: {Identity: other, Until: api.Now().Add(time.Minute), Duration: time.Minute},
		fleet.Invalid:  {Identity: p.Identity, Until: api.Now().Add(time.Hour), Duration: time.Minute},
	} {
		require.Equal(t, want, fleet.ReasonOf(errOf(api.PushLease.Call(c.context(), c.agent, p.Address.Control, lease))))
	}
	require.False(t, p.state().Leased)
}

func TestNoTenantLeaseRunsOutBehindAShutGate(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	const seconds = 6
	client := members[0].client()
	c.put(client, "k", "held", clientv3.WithLease(c.tenantLease(client, seconds)))
	for _, p := range members {
		p.kill()
	}
	next := c.recover(members[0])
	next[0].run().await(unleased)
	time.Sleep(2 * seconds * time.Second)
	serve(time.Hour, next...)
	client = next[0].client()
	require.Equal(t, "held", c.get(client, "k"))
	require.Eventually(t, func() bool { return c.get(client, "k") == "" }, soon, 100*time.Millisecond, "and it runs out once the gate is open")
}

// A leader lasts for 1 to 2 s without a quorum, and a recovery commits all that it logs meanwhile.
// The leases are due all through that time, and every one that was due after the quorum went must be kept.
func TestALeaderWithoutQuorumLogsNoRevocation(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	const seconds = 10
	client, due := members[0].client(), map[string]time.Time{}
	stop := time.Now().Add(seconds*time.Second - 100*time.Millisecond)
	for i := 0; i < 200 && time.Until(stop) > 0; i++ {
		due[strconv.Itoa(i)] = time.Now().Add(seconds * time.Second)
		c.put(client, strconv.Itoa(i), "held", clientv3.WithLease(c.tenantLease(client, seconds)))
		time.Sleep(5 * time.Millisecond)
	}
	time.Sleep(time.Until(stop))
	members[1].kill()
	members[2].kill()
	lost := time.Now()
	members[0].await(func(s message.MemberState) bool { return s.Leader == 0 })
	members[0].kill()
	next := c.recover(members[0])
	serve(time.Hour, next[0].run())
	reply, err := next[0].client().Get(c.context(), "", clientv3.WithPrefix())
	require.NoError(t, err)
	for _, kv := range reply.Kvs {
		delete(due, string(kv.Key))
	}
	for key, at := range due {
		require.False(t, at.After(lost), "%s is gone, and was due %s after the quorum went", key, at.Sub(lost))
	}
}

// The leader still leads when it wakes, and finds that every lease has run out.
func TestNoTenantLeaseRunsOutWhileTheClusterIsPaused(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	const seconds = 10
	client := members[0].client()
	c.put(client, "k", "held", clientv3.WithLease(c.tenantLease(client, seconds)))
	for _, p := range members {
		p.signal(syscall.SIGSTOP)
	}
	time.Sleep((seconds + 1) * time.Second)
	for _, p := range members {
		p.signal(syscall.SIGCONT)
	}
	woke := time.Now()
	require.Eventually(t, func() bool { return c.get(client, "k") == "" }, soon, 100*time.Millisecond)
	require.Greater(t, time.Since(woke), seconds*time.Second)
}
