package member

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/lab/slow"
)

// endlessCompaction has a member rest for an hour after the first batch of a compaction.
const endlessCompaction = "MEMBER_TEST_ENDLESS_COMPACTION"

func TestMembersThatStartDuringALongCompactionAnswerBeforeItEnds(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	restart := func() {
		for _, p := range members {
			p.kill()
		}
		for _, p := range members {
			cmd := p.command()
			cmd.Env = append(cmd.Environ(), endlessCompaction+"=1")
			p.launch(cmd)
		}
		for _, p := range members {
			p.state()
		}
		serve(time.Hour, members...)
	}
	restart()
	client := members[0].client()
	for batch := range 30 {
		var puts []clientv3.Op
		for i := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprint(batch%10, "/", i), "v"))
		}
		eventually(t, func() error { return errOf(client.Txn(c.context()).Then(puts...).Commit()) })
	}
	require.NoError(t, errOf(client.Compact(c.context(), c.put(client, "k", "v"))))
	restart()
	for _, p := range members {
		require.Equal(t, "v", c.get(p.client(), "k"))
	}
}
