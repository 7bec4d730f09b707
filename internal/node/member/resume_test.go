package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// etcd's Go client waits for each watch to be created before it asks for the next.
func TestWatchesThatResumeOneAtATimeShareCommits(t *testing.T) {
	t.Parallel()
	const watches = 50
	c := newCluster(t)
	c.local = true
	p := c.form(1)[0]
	serve(time.Hour, p)
	revision := c.put(p.client(), "other", "")
	stream, err := pb.NewWatchClient(p.dial(c.tenant)).Watch(c.context())
	require.NoError(t, err)
	p.withoutCommits(func() {
		for range watches {
			require.NoError(t, ask(stream, createWatch("k", revision)))
		}
	})
}
