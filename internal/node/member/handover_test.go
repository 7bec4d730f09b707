package member

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/message"
	"requorum/internal/wire/api"
)

func TestAHandOverUnderLoadLosesNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	var acknowledged, unknown atomic.Int64
	var done atomic.Bool
	var writers sync.WaitGroup
	for _, p := range members {
		kv, ctx := pb.NewKVClient(p.dial(c.tenant)), c.context()
		writers.Go(func() {
			for !done.Load() {
				if errOf(kv.Put(ctx, &pb.PutRequest{Key: key})) == nil {
					acknowledged.Add(1)
				} else {
					unknown.Add(1)
				}
			}
		})
	}
	for i := range 6 {
		heir := members[(i+1)%3].Identity.Member
		eventually(t, func() (err error) {
			for _, p := range members {
				if p.state().Leader == heir {
					return nil
				} else if p.state().Leader == p.Identity.Member {
					return errOf(api.HandOver.Call(c.context(), c.operator, p.Address.Control, message.HandOverRequest{Identity: p.Identity, To: heir}))
				}
			}
			return assert.AnError
		})
	}
	done.Store(true)
	writers.Wait()
	reply, err := members[0].client().Get(c.context(), string(key))
	require.NoError(t, err)
	t.Logf("%d writes were acknowledged, and %d failed", acknowledged.Load(), unknown.Load())
	require.GreaterOrEqual(t, reply.Kvs[0].Version, acknowledged.Load())
	require.LessOrEqual(t, reply.Kvs[0].Version, acknowledged.Load()+unknown.Load())
}
