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
	"requorum/internal/core/message"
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
	return c.createBehind(kind, func(own, peer io.Writer) (io.Writer, io.Writer) {
		return lossyWriter{own, inward}, lossyWriter{peer, outward}
	})
}

// createBehind has each connection's two directions written through what relay makes of them.
func (c *cluster) createBehind(kind fleet.RewriteKind, relay func(own, peer io.Writer) (inward, outward io.Writer)) *process {
	p := c.place(1)
	p.relay = newAddress()
	l, err := net.Listen("tcp", p.relay.Peer)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = l.Close() })
	pass := func(to, from net.Conn, through io.Writer) {
		defer to.Close()
		_, _ = io.Copy(through, from) // the peer dials again
	}
	go func() {
		for peer, err := l.Accept(); err == nil; peer, err = l.Accept() {
			if own, err := net.Dial("tcp", p.Address.Peer); err != nil {
				_ = peer.Close()
			} else {
				inward, outward := relay(own, peer)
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
	for range 20 {
		if staged, result := overrideToADeposedLeader(t); staged {
			known.Bug{Name: "a-second-proposal-said-too-much", Symptom: "but its reply named"}.Always(t, result)
			return
		}
	}
	t.Fatal("no write was both logged by the first leader and answered under the next")
}

// overrideToADeposedLeader reports false if an election came before the writes, or the second got no answer, as on a busy host.
func overrideToADeposedLeader(t *testing.T) (staged bool, _ error) {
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
	logPut := func(client *clientv3.Client, value string) (_ <-chan *pb.PutResponse, logged bool) {
		replied, ctx := make(chan *pb.PutResponse, 1), c.context()
		go func() {
			reply, _ := client.Put(ctx, "k", value, clientv3.WithPrevKV()) // an unknown outcome names nothing
			replied <- (*pb.PutResponse)(reply)
		}()
		return replied, pace.Poll(c.contextFor(5*time.Second), func() (bool, error) { return leader.hasLoggedPutOf(value), nil }) == nil
	}
	_, first := logPut(atLeader, "uncommitted")
	replied, second := logPut(atFollower, "new")
	leader.kill()
	unheard.Store(false)
	named := (<-replied).GetPrevKv()
	follower.kill()
	third.kill()
	if !first || !second || string(named.GetValue()) != "old" {
		return false, nil
	}

	next := c.recover(leader)[0].run()
	serve(time.Hour, next)
	var now *clientv3.GetResponse
	eventually(t, func() (err error) { now, err = next.client().Get(c.context(), "k"); return err })
	if string(now.Kvs[0].Value) == "new" && now.Kvs[0].Version != named.Version+1 {
		return true, fmt.Errorf("the write replaced version %d, but its reply named %d", now.Kvs[0].Version-1, named.Version)
	}
	return true, nil
}

// cuttingWriter breaks its connection at one large write, once armed.
type cuttingWriter struct {
	io.Writer
	armed *atomic.Bool
}

func (w cuttingWriter) Write(p []byte) (int, error) {
	if len(p) > 8<<10 && w.armed.Swap(false) {
		return 0, io.ErrClosedPipe
	}
	return w.Writer.Write(p)
}

func TestAWriteThatIsLostOnItsWayToALeaderThatStaysIsOnlyDelayed(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	var armed atomic.Bool
	relay := func(own, peer io.Writer) (io.Writer, io.Writer) {
		return cuttingWriter{own, &armed}, cuttingWriter{peer, &armed}
	}
	members := []*process{c.createBehind(fleet.AsSource, relay).run()}
	members = append(members, members[0].join(c.createBehind(fleet.AsEmpty, relay).run()))
	serve(time.Hour, members...)
	for range 20 { // an election has the write proposed again
		c.put(members[0].client(), "other", "v")
		before := members[0].await(func(s message.MemberState) bool { return s.Leader != 0 })
		follower := members[0]
		if before.Leader == follower.Identity.Member {
			follower = members[1]
		}
		client := follower.client()
		c.put(client, "k", "old")
		armed.Store(true)
		_, result := pb.NewKVClient(follower.dial(c.tenant)).Put(c.context(), &pb.PutRequest{Key: key, Value: make([]byte, 256<<10)})
		cut := !armed.Swap(false)
		c.put(client, "other", "v")
		if cut && members[0].status().RaftTerm == uint64(before.Term) {
			known.Bug{Name: "held-writes-are-lost-as-a-partition-heals", Symptom: "request timed out"}.Always(t, result)
			return
		}
	}
	t.Fatal("no leader stayed for as long as a write")
}
