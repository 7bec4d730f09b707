package member

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/pace"
	"requorum/internal/node/volume"
)

var churnKills = flag.Int("churn-kills", 12, "how many members TestTheSumsRaiseNoFalseAlarm kills")

// A false alarm would stop every member of a cluster, or shut it. This kills members in the middle of
// compactions, and replaces some so that they are sent snapshots taken in the middle of them.
func TestTheSumsRaiseNoFalseAlarm(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	members := []*process{c.restore(c.form(1)[0])}
	for range 2 {
		members = append(members, members[0].join(c.createIn(2, fleet.AsEmpty).run()))
	}
	serve(time.Hour, members...)
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	for _, p := range members {
		client := p.client()
		for worker := range 6 {
			load.Go(func() { churn(ctx, client, worker) })
		}
	}
	for i := range *churnKills {
		time.Sleep(time.Duration(rand.IntN(1500)) * time.Millisecond)
		p := members[i%len(members)]
		p.kill()
		require.NoError(t, etcddir.Scrub(p.dataDir()))
		serve(time.Hour, p.run())
		if i%4 == 3 {
			learner := c.createIn(2, fleet.AsEmpty).run()
			leaderOf(members).change(fleet.AddLearner, learner)
			learner.await(func(s message.MemberState) bool { return s.Revision > 1 })
			learner.kill()
			require.NoError(t, etcddir.Scrub(learner.dataDir()))
			leaderOf(members).change(fleet.Remove, learner)
		}
	}
	time.Sleep(compareEvery + time.Second)
	stop()
	load.Wait()
	for _, p := range members {
		state := p.state()
		t.Logf("revision %d", state.Revision)
		require.False(t, state.Corrupt)
		require.False(t, volume.Doubted(p.Volume))
	}
}

func leaderOf(members []*process) *process {
	for ; ; time.Sleep(pace.FirstPoll) {
		for _, p := range members {
			if p.state().Leader == p.Identity.Member {
				return p
			}
		}
	}
}

// churn touches every bucket, with every kind of reader. Calls fail whenever a member is killed.
func churn(ctx context.Context, client *clientv3.Client, worker int) {
	for i := 0; ctx.Err() == nil; i++ {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		key := fmt.Sprint("k", rand.IntN(200))
		var puts []clientv3.Op
		for j := range 20 {
			puts = append(puts, clientv3.OpPut(fmt.Sprint(key, "/", j), strings.Repeat("v", rand.IntN(200))))
		}
		reply, err := client.Txn(ctx).If(clientv3.Compare(clientv3.Value(key+"/0"), "!=", "")).Then(puts...).Else(puts[:5]...).Commit()
		switch {
		case err != nil:
			time.Sleep(10 * time.Millisecond)
		case worker == 0 && i%100 == 0:
			_, _ = client.Compact(ctx, reply.Header.Revision-50)
		case worker == 1:
			if lease, err := client.Grant(ctx, 5); err == nil {
				_, _ = client.Put(ctx, key, "", clientv3.WithLease(lease.ID), clientv3.WithPrevKV())
				if i%2 == 0 {
					_, _ = client.Revoke(ctx, lease.ID)
				}
			}
		case worker == 2:
			_, _ = client.RoleAdd(ctx, key)
			_, _ = client.RoleGrantPermission(ctx, key, key, "", clientv3.PermissionType(clientv3.PermRead))
			_, _ = client.RoleList(ctx)
			_, _ = client.RoleDelete(ctx, fmt.Sprint("k", rand.IntN(200)))
		case worker == 3:
			<-client.Watch(ctx, "k", clientv3.WithPrefix(), clientv3.WithRev(reply.Header.Revision-40), clientv3.WithPrevKV())
		case worker == 4:
			_, _ = client.Get(ctx, key, clientv3.WithPrefix())
			_, _ = client.Delete(ctx, key, clientv3.WithPrefix())
		case worker == 5 && i%200 == 0:
			_, _ = client.Defragment(ctx, client.Endpoints()[0])
			_, _ = client.HashKV(ctx, client.Endpoints()[0], 0)
		}
		cancel()
	}
}
