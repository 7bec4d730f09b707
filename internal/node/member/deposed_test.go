package member

import (
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/known"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/pace"
	"requorum/internal/node/walfile"
)

// lossyWriter drops all while lost is set.
type lossyWriter struct {
	io.Writer
	lost *atomic.Bool
}

func (w lossyWriter) Write(p []byte) (int, error) {
	if w.lost.Load() {
		return len(p), nil
	}
	return w.Writer.Write(p)
}

// createBehindRelay is create for a member whose peers dial it through a relay, which can lose either direction.
func (c *cluster) createBehindRelay(kind fleet.RewriteKind, inward, outward *atomic.Bool) *process {
	p := c.place(1)
	p.relay = newAddress()
	l, err := net.Listen("tcp", p.relay.Peer)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = l.Close() })
	pass := func(to, from net.Conn, lost *atomic.Bool) {
		defer to.Close()
		_, _ = io.Copy(lossyWriter{to, lost}, from) // the peer dials again
	}
	go func() {
		for peer, err := l.Accept(); err == nil; peer, err = l.Accept() {
			if own, err := net.Dial("tcp", p.Address.Peer); err != nil {
				_ = peer.Close()
			} else {
				go pass(own, peer, inward)
				go pass(peer, own, outward)
			}
		}
	}()
	require.NoError(c.t, os.Mkdir(p.Volume, 0o700))
	return p.rewrite(kind, fleet.Origin{})
}

func (p *process) hasLoggedPutOf(value string) (found bool) {
	if disk, err := etcddir.Read(p.dataDir()); err == nil { // it may be writing
		_ = walfile.Locate(p.dataDir()).Entries(disk.Log.After(disk.Commit.Index), func(e walfile.Entry, _ []byte) error {
			found = found || string(etcddb.Request(e).GetPut().GetValue()) == value
			return nil
		})
	}
	return found
}

func TestAWriteThatOutlastsAnOverrideReplacedWhatItsReplyNamed(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	var unheard, never atomic.Bool
	leader := c.createBehindRelay(fleet.AsSource, &never, &unheard).run()
	follower := leader.join(c.createBehindRelay(fleet.AsEmpty, &unheard, &never).run())
	third := leader.join(c.createBehindRelay(fleet.AsEmpty, &unheard, &never).run())
	serve(time.Hour, leader, follower, third)
	atLeader, atFollower := leader.client(), follower.client()
	c.put(atLeader, "k", "old")
	c.put(atFollower, "k", "old")

	unheard.Store(true)
	logPut := func(client *clientv3.Client, value string) <-chan *pb.PutResponse {
		replied, ctx := make(chan *pb.PutResponse, 1), c.context()
		go func() {
			reply, _ := client.Put(ctx, "k", value, clientv3.WithPrevKV()) // an unknown outcome names nothing
			replied <- (*pb.PutResponse)(reply)
		}()
		_ = pace.Poll(c.contextFor(5*time.Second), func() (bool, error) { return leader.hasLoggedPutOf(value), nil }) // or it was deposed first
		return replied
	}
	logPut(atLeader, "uncommitted")
	replied := logPut(atFollower, "new")
	leader.kill()
	unheard.Store(false)
	named := (<-replied).GetPrevKv()
	follower.kill()
	third.kill()

	next := c.recover(leader)[0].run()
	serve(time.Hour, next)
	var now *clientv3.GetResponse
	eventually(t, func() (err error) { now, err = next.client().Get(c.context(), "k"); return err })
	var result error
	if named != nil && len(now.Kvs) == 1 && string(now.Kvs[0].Value) == "new" && now.Kvs[0].Version != named.Version+1 {
		result = fmt.Errorf("the write replaced version %d, but its reply named %d", now.Kvs[0].Version-1, named.Version)
	}
	// On a busy host an election may come before the writes.
	known.Bug{Name: "a-second-proposal-said-too-much", Symptom: "but its reply named"}.Sometimes(t, result)
}
