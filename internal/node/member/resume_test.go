package member

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/lab/known"
)

// etcd's Go client waits for each watch to be created before it asks for the next.
func TestWatchesThatResumeOneAtATimeShareRounds(t *testing.T) {
	t.Parallel()
	const watches = 50
	c := newCluster(t)
	p := c.form(1)[0]
	serve(time.Hour, p)
	revision := c.put(p.client(), "other", "")
	stream, err := pb.NewWatchClient(p.dial(c.tenant)).Watch(c.context())
	require.NoError(t, err)
	// A poll writes this file, and makes it if need be.
	proof := filepath.Join(p.Volume, ".proof")
	require.NoError(t, os.RemoveAll(proof))
	before, polls := p.state().Commit, 0
	for range watches {
		require.NoError(t, ask(stream, createWatch("k", revision)))
		if os.Remove(proof) == nil {
			polls++
		}
	}
	var result error
	if rounds := int(p.state().Commit-before) + polls; rounds >= watches {
		result = fmt.Errorf("%d watches took %d rounds, which is one each", watches, rounds)
	}
	known.Bug{Name: "watches-resume-at-one-commit-each", Symptom: "one each"}.Always(t, result)
}
