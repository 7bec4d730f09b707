package member

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/lab/known"
)

// etcd's Go client waits for each watch to be created before it asks for the next.
func TestWatchesThatResumeOneAtATimeShareCommits(t *testing.T) {
	t.Parallel()
	const watches = 50
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	revision := c.put(p.client(), "other", "")
	stream, err := pb.NewWatchClient(p.dial(c.tenant)).Watch(c.context())
	require.NoError(t, err)
	before := p.state().Commit
	for range watches {
		require.NoError(t, ask(stream, createWatch("k", revision)))
	}
	var result error
	if commits := p.state().Commit - before; commits >= watches {
		result = fmt.Errorf("%d watches took %d commits, which is one each", watches, commits)
	}
	known.Bug{Name: "watches-resume-at-one-commit-each", Symptom: "one each"}.Always(t, result)
}
