package member

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/raft/v3"

	"requorum/internal/lab/slow"
	"requorum/internal/wire/pki"
)

// withoutCommits repeats the calls until they add nothing to the log. On a busy machine a poll can be too slow.
func (p *process) withoutCommits(call func()) {
	p.c.t.Helper()
	for began := time.Now(); ; {
		before := p.state().Commit
		call()
		if p.state().Commit == before {
			return
		}
		require.Less(p.c.t, time.Since(began), soon, "every try took a commit")
	}
}

// awaitPolls returns when the member's next round will be a poll.
func (p *process) awaitPolls() {
	client := p.client()
	p.withoutCommits(func() { p.c.get(client, "k") })
}

func TestAnEarlierReleaseDropsAPollsMessages(t *testing.T) {
	require.True(t, raft.IsLocalMsg(pollQuestion) && raft.IsLocalMsg(pollAnswer))
}

func TestReadsTakeNoCommitAndOutlastASilentVoter(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	c.newKeeper().attach(members[1])
	for _, p := range members {
		p.awaitPolls()
	}
	writer, reader := members[0].client(), members[1].client()
	for i := range 200 {
		if i == 100 {
			members[2].signal(syscall.SIGSTOP)
		}
		c.put(writer, "k", fmt.Sprint(i))
		require.Equal(t, fmt.Sprint(i), c.get(reader, "k"))
	}
	members[2].signal(syscall.SIGCONT)
	members[1].awaitPolls()
}

// A rebuild from the archive reaches no member, and takes no volume.
func TestAWholeClusterWhoseMirrorsAreSealedRefusesEveryRead(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	k, lease := c.newKeeper(), int64(c.tenantLease(members[0].client(), 600))
	var reads []calls
	for _, p := range members {
		p.awaitPolls()
		reads = append(reads, p.reads(p.dial(c.tenant), lease))
	}
	one, other := k.attach(members[1]), k.attach(members[2])
	k.read(one, true)
	k.read(other, true)
	c.refuses(reads...)
}

func TestAPolledRenewalHoldsForItsWholeTTL(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	const ttl = 2
	p, client := members[1], members[0].client()
	leases := pb.NewLeaseClient(p.dial(c.tenant))
	renew := func(id clientv3.LeaseID) (reply *pb.LeaseKeepAliveResponse) {
		eventually(t, func() (err error) { // one that is held up for its whole TTL is refused
			reply, err = c.renewOnce(leases, id)
			return err
		})
		return reply
	}
	p.awaitPolls()
	id := c.tenantLease(client, ttl)
	var asked time.Time
	time.Sleep(ttl * time.Second / 2)
	p.withoutCommits(func() {
		asked = time.Now()
		if reply := renew(id); reply.TTL == 0 {
			id = c.tenantLease(p.client(), ttl)
		} else {
			require.LessOrEqual(t, reply.TTL, int64(ttl))
			require.InDelta(t, ttl, reply.TTL, time.Since(asked).Round(time.Second).Seconds(), "only a delay is taken off")
			require.Equal(t, p.status().Header.String(), reply.Header.String())
		}
	})
	eventually(t, func() error {
		left, err := client.TimeToLive(c.context(), id)
		if err == nil && left.TTL >= 0 {
			err = fmt.Errorf("it has %d s left", left.TTL)
		}
		return err
	})
	require.GreaterOrEqual(t, time.Since(asked), ttl*time.Second)
	require.Zero(t, renew(id).TTL)
}

func TestAMemberThatHasYetToHearOfAuthGrantsNoLease(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	leases := pb.NewLeaseClient(members[2].dial(c.tenant))
	require.NoError(t, errOf(leases.LeaseGrant(c.context(), &pb.LeaseGrantRequest{ID: 1, TTL: 600})))
	members[2].signal(syscall.SIGSTOP)
	admin, ctx := members[0].client(), c.context()
	require.NoError(t, turnAuthOn(ctx, admin))
	login := c.logInAsRoot(admin)
	refused := make(chan error)
	go func() { refused <- errOf(leases.LeaseGrant(c.context(), &pb.LeaseGrantRequest{ID: 2, TTL: 600})) }()
	time.Sleep(100 * time.Millisecond)
	members[2].signal(syscall.SIGCONT)
	require.ErrorContains(t, <-refused, "user name is empty")
	all, err := leases.LeaseLeases(login, &pb.LeaseLeasesRequest{})
	require.NoError(t, err)
	require.Len(t, all.Leases, 1)
}

func TestAPollRenewsNoLeaseForAUserWhoMayNotWriteItsKeys(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	admin, ctx, p := members[0].client(), c.context(), members[1]
	id := c.tenantLease(admin, 600)
	c.put(admin, "k", "v", clientv3.WithLease(id))
	p.awaitPolls()
	require.NoError(t, errors.Join(errOf(admin.UserAdd(ctx, "guest", "secret")), turnAuthOn(ctx, admin)))
	require.ErrorContains(t, p.reads(p.dial(c.user("guest")), int64(id))["keep alive"](ctx), "permission denied")
	noneRenewed := func() bool {
		reply, err := webClient(c.tenant.Client(pki.Member)).Get(members[0].Address.ClientURL() + "/metrics")
		require.NoError(t, err)
		defer reply.Body.Close()
		metrics, err := io.ReadAll(reply.Body)
		require.NoError(t, err)
		return strings.Contains(string(metrics), "etcd_debugging_lease_renewed_total 0\n")
	}
	require.True(t, noneRenewed())
	require.NoError(t, p.reads(p.dial(c.user("root")), int64(id))["keep alive"](ctx))
	require.False(t, noneRenewed())
}

func turnAuthOn(ctx context.Context, admin *clientv3.Client) error {
	return errors.Join(errOf(admin.UserAdd(ctx, "root", "secret")), errOf(admin.UserGrantRole(ctx, "root", "root")), errOf(admin.AuthEnable(ctx)))
}
