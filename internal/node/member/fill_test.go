package member

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/slow"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/turns"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

func (p *process) fill(urgent bool, sources ...*process) error {
	req := message.FillRequest{Identity: p.Identity, Urgent: urgent}
	for _, s := range sources {
		req.Sources = append(req.Sources, fleet.Peer{ID: s.Identity.Member, URLs: []string{s.Address.PeerURL()}})
	}
	return errOf(api.Fill.Call(p.c.context(), p.c.operator, p.Address.Control, req))
}

func TestJoinersAreFilledByFollowersBeforeTheyAreAdded(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, members := whole(t)
	leader, client := members[0], members[0].client()
	lease, err := client.Grant(c.context(), 600)
	require.NoError(t, err)
	c.put(client, "leased", "yes", clientv3.WithLease(lease.ID))
	for i := range 20 {
		c.put(client, fmt.Sprint("k", i), strings.Repeat("x", 100_000))
	}
	joiners := []*process{c.create(fleet.AsEmpty).run(), c.create(fleet.AsEmpty).run()}
	require.Equal(t, fleet.Mismatch, fleet.ReasonOf(joiners[0].fill(false, joiners[1])), "only a voter is a source")
	for i, joiner := range joiners {
		require.NoError(t, joiner.fill(false, members[1+i]))
		require.Greater(t, joiner.state().Bytes, int64(2e6))
	}
	require.Len(t, leader.state().Membership, 3)
	joiners[1].kill()
	require.NoError(t, errOf(etcddir.Read(joiners[1].dataDir())), "its agent would not start it")
	joiners[1].run()
	c.put(client, "later", "yes")
	for _, joiner := range joiners {
		serve(time.Hour, leader.join(joiner))
		require.Equal(t, "yesyes", c.get(joiner.client(), "leased")+c.get(joiner.client(), "later"))
		require.Len(t, c.get(joiner.client(), "k7"), 100_000)
	}
	require.Equal(t, fleet.Mismatch, fleet.ReasonOf(joiners[0].fill(false, leader)), "a member takes no copy")
	require.NoError(t, errOf(client.Revoke(c.context(), lease.ID)))
	require.Empty(t, c.get(joiners[0].client(), "leased"))
}

func TestASmallCopyWaitsForNoLargeOne(t *testing.T) {
	t.Parallel()
	c, state := newCluster(t), t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(state, "promises"), 0o700))
	source, joiner := c.create(fleet.AsSource), c.create(fleet.AsEmpty)
	source.Promises, joiner.Promises = filepath.Join(state, "promises", "source"), filepath.Join(state, "promises", "joiner")
	serve(time.Hour, source.run())
	for _, way := range []turns.Way{turns.In, turns.Out} {
		large, taken := turns.Try(state, way, true)
		require.True(t, taken)
		defer large.End()
	}
	req := message.FillRequest{Identity: joiner.run().Identity, Small: true, Sources: []fleet.Peer{{ID: source.Identity.Member, URLs: []string{source.Address.PeerURL()}}}}
	require.NoError(t, errOf(api.Fill.Call(c.context(), c.operator, joiner.Address.Control, req)))
	require.Positive(t, joiner.state().Applied)
}

func TestOnlyAnUrgentCopyPassesOneThatItsSourceIsSending(t *testing.T) {
	t.Parallel()
	c, state := newCluster(t), t.TempDir()
	source := c.create(fleet.AsSource)
	source.Promises = filepath.Join(state, "promises", "source")
	require.NoError(t, os.Mkdir(filepath.Dir(source.Promises), 0o700))
	serve(time.Hour, source.run())
	other, _ := turns.Try(state, turns.Out, false)
	routine, ended := c.create(fleet.AsEmpty).run(), make(chan error, 1)
	require.NoError(t, c.create(fleet.AsEmpty).run().fill(true, source))
	// Only now, or the urgent joiner could pass its own copy on.
	go func() { ended <- routine.fill(false, source) }()
	time.Sleep(2 * time.Second)
	require.Zero(t, routine.state().Applied)
	other.End()
	if err := <-ended; err != nil { // its wait may have run out
		require.NoError(t, routine.fill(false, source))
	}
	require.Positive(t, routine.state().Applied)
}

func TestAJoinerTakesArchivedEntriesOnlyAfterItsOwn(t *testing.T) {
	t.Parallel()
	c, members := whole(t)
	leader, away := members[0], members[2]
	away.kill()
	leader.change(fleet.Remove, away)
	revision := c.put(leader.client(), "meanwhile", "yes")
	end := leader.await(func(s message.MemberState) bool { return int64(s.Floor.Revision) >= revision }).Floor.Commit
	feed := func(after fleet.Position, entries [][]byte) (fleet.Position, error) {
		var body bytes.Buffer
		require.NoError(t, gob.NewEncoder(&body).Encode(api.Archived{For: away.Identity, After: after, Entries: entries}))
		return api.FeedMember.Upload(c.context(), c.agent, away.Address.Control, &body)
	}
	away.readmit()
	from, err := feed(fleet.Position{}, nil)
	require.NoError(t, err)
	missed, err := etcddir.ReadExcerpt(leader.dataDir(), from, end, 1<<20)
	require.NoError(t, err)

	_, err = feed(fleet.Position{Term: from.Term + 1, Index: from.Index}, missed.Entries)
	require.Equal(t, fleet.Diverged, fleet.ReasonOf(err))
	for range 2 {
		reached, err := feed(from, missed.Entries)
		require.NoError(t, err)
		require.Equal(t, end, reached)
	}
	serve(time.Hour, leader.join(away))
	require.Equal(t, "yes", c.get(away.client(), "meanwhile"))
}

// A peer port closes a connection that has been silent for 5 s.
func TestACopyThatGivesWayOutlastsThePeerPortsPatience(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c, state := newCluster(t), t.TempDir()
	source, joiner := c.create(fleet.AsSource).run(), c.create(fleet.AsEmpty)
	serve(time.Hour, source)
	for i, client := 0, source.client(); i < 10; i++ {
		c.put(client, fmt.Sprint("k", i), strings.Repeat("x", 1e6))
	}
	joiner.Promises = filepath.Join(state, "promises", "joiner")
	require.NoError(t, os.Mkdir(filepath.Dir(joiner.Promises), 0o700))
	joiner.run()
	source.signal(syscall.SIGSTOP)
	ended := make(chan error, 1)
	go func() { ended <- joiner.fill(false, source) }()
	eventually(t, func() error { return errOf(os.Stat(filepath.Join(state, string(turns.In)))) })
	urgent, _ := turns.Try(state, turns.In, true)
	source.signal(syscall.SIGCONT)
	time.Sleep(2*rpc.RaftTimeout + time.Second)
	require.Empty(t, ended)
	urgent.End()
	require.NoError(t, <-ended)
}

// onMachine gives a member that has yet to start a directory of turns.
func (p *process) onMachine() (dir string) {
	dir = p.c.t.TempDir()
	p.Promises = filepath.Join(dir, "promises", "own")
	require.NoError(p.c.t, os.Mkdir(filepath.Dir(p.Promises), 0o700))
	return dir
}

func TestAJoinerThatComesSecondTakesNoUrgentTurn(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	source, first, second := c.create(fleet.AsSource), c.create(fleet.AsEmpty), c.create(fleet.AsEmpty)
	sourceDir, firstDir, secondDir := source.onMachine(), first.onMachine(), second.onMachine()
	serve(time.Hour, source.run())
	for i, client := 0, source.client(); i < 40; i++ { // more than the buffers on the way hold
		c.put(client, fmt.Sprint("k", i), strings.Repeat("x", 1e6))
	}
	first.run()
	second.run()
	source.signal(syscall.SIGSTOP)
	ended := make(chan error, 2)
	go func() { ended <- first.fill(false, source) }()
	eventually(t, func() error { return errOf(os.Stat(filepath.Join(firstDir, string(turns.In)))) })
	slowing, _ := turns.Try(firstDir, turns.In, true)
	source.signal(syscall.SIGCONT)
	first.await(func(s message.MemberState) bool { return s.Bytes > 200_000 })
	busy, _ := turns.Try(sourceDir, turns.Out, true)
	go func() { ended <- second.fill(true, source) }()
	eventually(t, func() error { return errOf(os.Stat(filepath.Join(firstDir, string(turns.Out)))) }) // which is the routine turn's
	require.FileExists(t, filepath.Join(secondDir, string(turns.In)))
	slowing.End()
	busy.End()
	require.NoError(t, errors.Join(<-ended, <-ended))
}

func TestAJoinerPassesItsCopyOnEvenAfterItHasBegunToChangeIt(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := newCluster(t)
	source, first, second := c.create(fleet.AsSource), c.create(fleet.AsEmpty), c.create(fleet.AsEmpty)
	source.onMachine()
	serve(time.Hour, source.run())
	client := source.client()
	for batch := range 100 {
		var puts []clientv3.Op
		for i := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprint("k", batch, "/", i), strings.Repeat("x", 10_000)))
		}
		eventually(t, func() error { return errOf(client.Txn(c.context()).Then(puts...).Commit()) })
	}
	// begin returns once the joiner's copy arrives, slowly until finish is called.
	begin := func(joiner *process) (finish func()) {
		dir, ended := joiner.onMachine(), make(chan error, 1)
		joiner.run()
		source.signal(syscall.SIGSTOP)
		go func() { ended <- joiner.fill(false, source) }()
		eventually(t, func() error { return errOf(os.Stat(filepath.Join(dir, string(turns.In)))) })
		urgent, _ := turns.Try(dir, turns.In, true)
		source.signal(syscall.SIGCONT)
		joiner.await(func(s message.MemberState) bool { return s.Bytes > 500_000 })
		return func() {
			urgent.End()
			require.NoError(t, <-ended)
			source.signal(syscall.SIGCONT)
			serve(time.Hour, source.join(joiner))
		}
	}
	finishFirst, finishSecond := begin(first), begin(second) // the source's one turn is the first's
	require.Zero(t, first.state().Applied)
	finishFirst()
	require.NoError(t, errOf(client.Delete(c.context(), "k5", clientv3.WithFromKey())))
	require.NoError(t, errOf(first.client().Compact(c.context(), c.put(client, "later", "yes"), clientv3.WithCompactPhysical())))
	for i := range 3 {
		require.NoError(t, errOf(first.client().Compact(c.context(), c.put(client, fmt.Sprint("more", i), strings.Repeat("y", 1e6)), clientv3.WithCompactPhysical())))
	}
	source.signal(syscall.SIGSTOP) // so that it can't be asked instead
	finishSecond()
	require.Equal(t, "yes", c.get(second.client(), "later"))
	require.Len(t, c.get(second.client(), "k49/0"), 10_000)
}

func TestAMemberNeitherSendsNorTakesACopyInTheEarlierFormat(t *testing.T) {
	t.Parallel()
	p := newCluster(t).form(1)[0]
	for _, call := range []string{"send-copy", "take-copy"} {
		reply, err := p.peerClient().Post(p.Address.PeerURL()+"/v1/peer/"+call, "application/json", nil)
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
		require.Equal(t, http.StatusNotFound, reply.StatusCode)
	}
}
