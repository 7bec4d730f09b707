package member

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/lease"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/known"
	"requorum/internal/lab/slow"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/pace"
	"requorum/internal/node/sums"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
)

// answersWith reports whether one read gives the value. A refusal is no wrong answer.
func (p *process) answersWith(key, value string) bool {
	reply, err := pb.NewKVClient(p.dial(p.c.tenant)).Range(p.c.context(), &pb.RangeRequest{Key: []byte(key)})
	return err == nil && len(reply.Kvs) == 1 && string(reply.Kvs[0].Value) == value
}

// Its sums match its wrong value, as they would after a bug in applying an entry.
func TestASoundCopyThatIsWrongAnswersNobody(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for _, othersRestart := range []bool{false, true} {
		c, members := whole(t)
		client, wrong := members[0].client(), members[2]
		c.put(client, "balance", rightValue)
		wrong.bury(client)
		wrong.kill()
		wrong.alter(rightValue, wrongValue)
		require.NoError(t, sums.Resum(etcddir.DatabasePath(wrong.dataDir())))
		if othersRestart { // so any may lead
			members[0].kill()
			members[1].kill()
		}
		wrong.run()
		if othersRestart {
			members[0].run()
		}
		wrong.grant(time.Hour)
		for deadline := time.Now().Add(soon); !wrong.state().Corrupt; {
			require.False(t, wrong.answersWith("balance", wrongValue), "it answers with a value that nobody wrote")
			require.True(t, time.Now().Before(deadline), "the alarm is not raised")
		}
	}
}

func TestAWrongCopyThatStartsIntoACompactionAnswersNobody(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	client, wrong := members[0].client(), members[2]
	c.put(client, "balance", rightValue)
	var puts []clientv3.Op
	for i := range 100 {
		puts = append(puts, clientv3.OpPut(fmt.Sprint("k", i), ""))
	}
	for range 300 { // so that the sweep takes a while
		eventually(t, func() error { return errOf(client.Txn(c.context()).Then(puts...).Commit()) })
	}
	wrong.bury(client)
	wrong.kill()
	wrong.alter(rightValue, wrongValue)
	require.NoError(t, sums.Resum(etcddir.DatabasePath(wrong.dataDir())))
	revision := c.put(client, "last", "")
	eventually(t, func() error {
		if err := errOf(client.Compact(c.context(), revision, clientv3.WithCompactPhysical())); !errors.Is(err, rpctypes.ErrCompacted) {
			return err
		}
		return nil
	})
	wrong.run().grant(time.Hour)
	for deadline := time.Now().Add(soon); !wrong.state().Corrupt; {
		require.False(t, wrong.answersWith("balance", wrongValue), "it answers with a value that nobody wrote")
		require.True(t, time.Now().Before(deadline), "the alarm is not raised")
	}
}

// faulty is set in the environment of a member that runFaulty runs.
const faulty = "TEST_FAULTY"

// runFaulty stores a value that nobody wrote when it gets SIGUSR2, as a bug in etcd might.
func runFaulty(ctx context.Context, c Config) error {
	m, err := open(c)
	if err != nil {
		return err
	}
	struck, stop := signal.NotifyContext(context.Background(), syscall.SIGUSR2)
	defer stop()
	defer context.AfterFunc(struck, func() {
		<-m.booted
		m.node.KV().Put([]byte("balance"), []byte(wrongValue), lease.NoLease)
	})()
	return m.run(ctx)
}

func TestACopyThatGoesWrongAsItRunsAnswersNobody(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for role, place := range map[string]int{"leader": 0, "follower": 2} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			members := []*process{c.create(fleet.AsSource), c.create(fleet.AsEmpty), c.create(fleet.AsEmpty)}
			for _, p := range members {
				p.runWith(faulty)
			}
			serve(time.Hour, members[0], members[0].join(members[1]), members[0].join(members[2]))
			wrong := members[place]
			client, kv := wrong.client(), pb.NewKVClient(wrong.dial(c.tenant))
			c.put(client, "balance", rightValue)
			watch := client.Watch(c.context(), "balance", clientv3.WithRev(1))
			require.NotEmpty(t, (<-watch).Events)

			ctx, stop := context.WithCancel(c.context())
			var clients sync.WaitGroup
			defer clients.Wait()
			defer stop()
			read := &pb.RangeRequest{Key: []byte("balance")}
			for kind, ask := range map[string]func() (any, error){
				"watch": func() (any, error) {
					select {
					case r := <-watch:
						return r.Events, r.Err()
					case <-ctx.Done():
						return nil, ctx.Err()
					}
				},
				"read": func() (any, error) { return kv.Range(ctx, read) },
				"streamed read": func() (any, error) {
					parts, err := kv.RangeStream(ctx, read)
					if err != nil {
						return nil, err
					}
					return parts.Recv()
				},
				"write": func() (any, error) {
					return client.Txn(ctx).Then(clientv3.OpGet("balance"), clientv3.OpPut("k", "")).Commit()
				},
			} {
				clients.Go(func() {
					for pace.Sleep(ctx, time.Millisecond) {
						reply, _ := ask() // a refusal is no wrong answer
						if !assert.NotContains(t, fmt.Sprint(reply), wrongValue, "a %s gets a value that nobody wrote", kind) {
							return
						}
					}
				})
			}
			wrong.signal(syscall.SIGUSR2)
			wrong.await(func(s message.MemberState) bool { return s.Corrupt })
		})
	}
}

// Two copies are wrong alike, and the right one is away.
func TestCopiesThatAreWrongAlikeAnswerNobody(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	client := members[0].client()
	c.put(client, "balance", rightValue)
	members[0].bury(client)
	members[1].bury(client)
	for _, p := range members {
		p.kill()
	}
	for _, wrong := range members[:2] {
		wrong.alter(rightValue, wrongValue)
		require.NoError(t, sums.Resum(etcddir.DatabasePath(wrong.dataDir())))
	}
	serve(time.Hour, members[0].run(), members[1].run())
	var result error
	if members[0].answersWith("balance", wrongValue) {
		result = errors.New("it answers with a value that nobody wrote")
	}
	// A busy host can make the one read time out.
	known.Bug{Name: "sound-copies-that-are-wrong-alike", Symptom: "nobody wrote"}.Sometimes(t, result)
}

// A follower is as wrong as its leader, so only the third copy shows it.
func TestACopyVouchesForASnapshotOnlyIfItIsAlike(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	vouch := func() (fleet.Vouchers, error) {
		return api.Vouch.Call(c.context(), c.agent, members[0].Address.Control, members[0].Identity)
	}
	client := members[0].client()
	c.put(client, "balance", rightValue)
	require.Eventually(t, func() bool { found, _ := vouch(); return found.All && len(found.Volumes) == 3 }, soon, time.Millisecond)
	members[0].bury(client)
	members[1].bury(client)
	members[2].signal(syscall.SIGSTOP)
	for _, wrong := range members[:2] {
		wrong.kill()
	}
	for _, wrong := range members[:2] {
		wrong.alter(rightValue, wrongValue)
		require.NoError(t, sums.Resum(etcddir.DatabasePath(wrong.dataDir())))
	}
	serve(time.Hour, members[0].run(), members[1].run())
	found, err := vouch()
	require.NoError(t, err)
	require.False(t, found.All)
	require.NotContains(t, found.Volumes, members[2].Identity.Volume)
	members[2].signal(syscall.SIGCONT)
	require.Eventually(t, func() bool { _, err := vouch(); return fleet.ReasonOf(err) == fleet.Diverged }, soon, time.Millisecond)
}

// The test is the network, which takes the reply before the override and delivers it afterwards.
func TestAReplyThatIsHeldUpAcrossAnOverrideAcknowledgesNoLostWrite(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	survivor := members[2]
	c.put(survivor.client(), "k", "old")
	survivor.kill()
	var held bytes.Buffer
	eventually(t, func() error {
		put := strings.NewReader(`{"key": "aw==", "value": "bmV3"}`) // k is new
		reply, err := webClient(c.tenant.Client(pki.Member)).Post(members[0].Address.ClientURL()+"/v3/kv/put", "application/json", put)
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		if held.Reset(); reply.StatusCode != http.StatusOK {
			return errors.New(reply.Status)
		}
		return reply.Write(&held)
	})
	members[0].kill()
	members[1].kill()
	next := c.recover(survivor)[0].run()
	serve(time.Hour, next)

	delivered, err := http.ReadResponse(bufio.NewReader(&held), nil)
	require.NoError(t, err)
	defer delivered.Body.Close()
	var result error
	if delivered.StatusCode == http.StatusOK && c.get(next.client(), "k") != "new" {
		result = errors.New("the reply acknowledges a write that was given up")
	}
	known.Bug{Name: "loss-21", Symptom: "was given up"}.Always(t, result)
}
