package member

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
)

// unasked is set in the environment of a member that ignores its peers' questions for marks, as an earlier release does. They ignore its own.
const unasked = "TEST_UNASKED"

func init() {
	if os.Getenv(unasked) != "" {
		markQuestion = raftpb.MsgStorageApply
	}
}

// The compaction never ends, so no comparison of keys could.
func TestRepliesAreMatchedByAVoterOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	require.True(t, raft.IsLocalMsg(markQuestion) && raft.IsLocalMsg(markAnswer), "an earlier release drops them")
	c := newCluster(t)
	current, earlier := c.form(1)[0], c.create(fleet.AsEmpty).runWith(unasked, endlessCompaction)
	serve(time.Hour, current, current.join(earlier))
	client := current.client()
	var puts []clientv3.Op
	for i := range 100 {
		puts = append(puts, clientv3.OpPut(fmt.Sprint("filler", i), ""))
	}
	for range 15 {
		eventually(t, func() error { return errOf(client.Txn(c.context()).Then(puts...).Commit()) })
	}
	eventually(t, func() error {
		last, err := client.Put(c.context(), "filler", "")
		if err != nil {
			return err
		}
		return errOf(client.Compact(c.context(), last.Header.Revision))
	})
	revision := c.put(client, "k", "v")
	require.Equal(t, "v", c.get(client, "k"))
	require.NotEmpty(t, (<-client.Watch(c.context(), "k", clientv3.WithRev(revision))).Events)
}
