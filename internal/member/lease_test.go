package member

import (
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"requorum/internal/api"
	"requorum/internal/fleet"
	"requorum/internal/volume"
)

const shortLease = 3 * time.Second

func leased(s api.MemberState) bool   { return s.Leased }
func unleased(s api.MemberState) bool { return s.Booted && !s.Leased }

func TestAWholeClusterRenewsItsOwnLease(t *testing.T) {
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
// How long depends on its clock's phase, so several clusters try, each with leases due all through that time.
func TestALeaderWithoutQuorumLogsNoRevocation(t *testing.T) {
	for phase := range 5 {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			c, members := whole(t)
			time.Sleep(time.Duration(phase) * time.Second / 5)
			const seconds = 10
			client, due := members[0].client(), map[string]time.Time{}
			// These run out just as the quorum goes, and must not hold up the renewal of the rest.
			var abandoned errgroup.Group
			for range 2 * maxRenewals {
				abandoned.Go(func() error { return errOf(client.Grant(c.context(), seconds)) })
			}
			stop := time.Now().Add(seconds*time.Second - 100*time.Millisecond)
			require.NoError(t, abandoned.Wait())
			for i := 0; i < 30 && time.Until(stop) > 0; i++ {
				due[strconv.Itoa(i)] = time.Now().Add(seconds * time.Second)
				c.put(client, strconv.Itoa(i), "held", clientv3.WithLease(c.tenantLease(client, seconds)))
				time.Sleep(100 * time.Millisecond)
			}
			time.Sleep(time.Until(stop))
			members[1].signal(syscall.SIGSTOP)
			members[2].signal(syscall.SIGSTOP)
			noticed := members[0].awaitStepDown(1200 * time.Millisecond)
			members[0].kill()
			next := c.recover(members[0])
			serve(time.Hour, next[0].run())
			reply, err := next[0].client().Get(c.context(), "", clientv3.WithPrefix())
			require.NoError(t, err)
			for _, kv := range reply.Kvs {
				delete(due, string(kv.Key))
			}
			for key, at := range due {
				require.False(t, at.After(noticed), "%s is gone, and was due %s after the leader should have noticed", key, at.Sub(noticed))
			}
		})
	}
}

// awaitStepDown returns once a member has no leader. Its result is when the member had run for d
// since its last commit, or the present if it has not. A slow answer counts as a prompt one, so a
// host that starves the member moves that moment, and an idle host does not.
func (p *process) awaitStepDown(d time.Duration) time.Time {
	const prompt = 25 * time.Millisecond
	var ran time.Duration
	var commit fleet.Index
	last, reached := time.Now(), time.Time{}
	p.await(func(s api.MemberState) bool {
		now := time.Now()
		if s.Commit != commit {
			commit, ran = s.Commit, 0
		}
		if ran < d {
			ran, reached = ran+min(now.Sub(last), prompt), now
		}
		last = now
		return s.Leader == 0
	})
	return reached
}
