package member

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
)

func TestAMemberSaysThatItIsAtWorkOnALongEntry(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	client := p.client()
	for batch := range 300 {
		var puts []clientv3.Op
		for i := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprint(batch, "/", i), ""))
		}
		eventually(t, func() error { return errOf(client.Txn(c.context()).Then(puts...).Commit()) })
	}
	require.False(t, p.state().Toiling)

	long := clientv3.OpGet("", clientv3.WithPrefix(), clientv3.WithCountOnly())
	for range 3 { // 64,000 counts of every key
		long = clientv3.OpTxn(nil, slices.Repeat([]clientv3.Op{long}, 40), nil)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go client.Txn(ctx).Then(clientv3.OpPut("k", "v"), long).Commit() //nolint:errcheck // it outlasts the test
	p.await(func(s message.MemberState) bool { return s.Toiling })
}

func TestAnApplierThatHangsDoesNotToil(t *testing.T) {
	began := time.Now()
	var applier toil
	at := func(second int, applied, operations uint64) bool {
		now := began.Add(time.Duration(second) * time.Second)
		applier.see(applied, operations, now)
		return applier.goesOn(now)
	}
	require.False(t, at(0, 1, 1))
	require.False(t, at(1, 1, 2))
	require.False(t, at(9, 1, 2), "it hangs in its first operation, as on a disk")
	require.True(t, at(10, 1, 3))
	require.True(t, at(69, 1, 3), "one operation can take long")
	require.False(t, at(70, 1, 3))
	require.True(t, at(71, 1, 4))
	require.False(t, at(72, 2, 5))
}
