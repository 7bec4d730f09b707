package member

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/known"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/sums"
)

// answersWith reports whether one read gives the value. A refusal is no wrong answer.
func (p *process) answersWith(key, value string) bool {
	reply, err := pb.NewKVClient(p.dial(p.c.tenant)).Range(p.c.context(), &pb.RangeRequest{Key: []byte(key)})
	return err == nil && len(reply.Kvs) == 1 && string(reply.Kvs[0].Value) == value
}

// Its sums match its wrong value, as they would after a bug in applying an entry.
func TestASoundCopyThatIsWrongAnswersNobody(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	client, wrong := members[0].client(), members[2]
	c.put(client, "balance", rightValue)
	wrong.bury(client)
	wrong.kill()
	wrong.alter(rightValue, wrongValue)
	require.NoError(t, sums.Resum(etcddir.DatabasePath(wrong.dataDir())))
	serve(time.Hour, wrong.run())
	var result error
	if wrong.answersWith("balance", wrongValue) {
		result = errors.New("it answers with a value that nobody wrote")
	}
	// A busy host can make the one read time out.
	known.Bug{Name: "a-sound-copy-that-is-wrong", Symptom: "nobody wrote"}.Sometimes(t, result)
}

// The members were told that no volume can leave a live machine, and theirs have.
func TestADetachedMajorityWithFixedVolumesGivesNoStaleRead(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.fixedVolumes = true
	members := c.form(3)
	serve(time.Hour, members...)
	zombies := members[:2]
	revision := c.put(members[0].client(), "k", "old")
	for _, p := range zombies {
		p.await(func(s message.MemberState) bool { return s.Floor.Revision >= fleet.Revision(revision) })
	}
	time.Sleep(BatchInterval + time.Second)
	members[2].kill()
	for _, p := range zombies {
		p.signal(syscall.SIGSTOP)
	}
	for _, p := range zombies {
		require.NoError(t, unix.Prlimit(p.cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	}
	next := c.recover(zombies...)
	next[0].run().join(next[1].run())
	serve(time.Hour, next...)
	c.put(next[0].client(), "k", "new")

	for _, p := range zombies {
		p.signal(syscall.SIGCONT)
	}
	var result error
	if zombies[0].answersWith("k", "old") {
		result = errors.New("the replaced majority gives a stale read")
	}
	// An election on waking needs a write, which ends them first.
	known.Bug{Name: "a-false-fixed-volumes", Symptom: "stale read"}.Sometimes(t, result)
}
