package etcddir

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"requorum/internal/core/fleet"
	"requorum/internal/node/walfile"
)

const patience, poll = time.Minute, 5 * time.Millisecond

func TestMain(m *testing.M) {
	wal.SegmentSizeBytes = 64 << 10 // so that a few writes cut and purge segments
	if job := os.Getenv(rewriteEnv); job != "" {
		rewriteAndExit(job)
	}
	os.Exit(m.Run())
}

var lastPort atomic.Int32

// newURL returns an address on a loopback IP of this process's own, so that a stopped member's port
// stays free for it.
func newURL() string {
	pid := os.Getpid()
	return fmt.Sprintf("http://%s:%d", net.IPv4(127, byte(128|pid>>16), byte(pid>>8), byte(pid)), 20000+lastPort.Add(1))
}

// node is a data directory and the embedded etcd that may be running on it.
type node struct {
	t                      *testing.T
	dir, name, peer, front string
	id                     fleet.MemberID
	tune                   func(*embed.Config)
	etcd                   *embed.Etcd
	client                 *clientv3.Client
}

func newNode(t *testing.T, name string) *node {
	n := &node{t: t, dir: filepath.Join(t.TempDir(), "etcd"), name: name, peer: newURL(), front: newURL(), tune: func(*embed.Config) {}}
	t.Cleanup(n.stop)
	return n
}

func (n *node) target(kind fleet.RewriteKind, g fleet.Generation, serial uint32, origin fleet.Log) Target {
	return Target{
		Kind: kind, IDs: walfile.IDs{Cluster: fleet.ClusterUID("test").EtcdClusterID(g), Member: fleet.NewMemberID(g, serial)}, Generation: g,
		Name: n.name, PeerURL: n.peer, Origin: fleet.Origin{Log: origin},
	}
}

func (n *node) become(target Target) *node {
	n.t.Helper()
	require.NoError(n.t, Rewrite(n.dir, target))
	n.id = target.IDs.Member
	require.Equal(n.t, n.id, n.read().Member)
	return n
}

func (n *node) read() *fleet.Disk {
	n.t.Helper()
	d, err := Read(n.dir)
	require.NoError(n.t, err)
	return d
}

func (n *node) start() *node {
	n.t.Helper()
	c := embed.NewConfig()
	c.Name, c.Dir, c.ZapLoggerBuilder = n.name, n.dir, embed.NewZapLoggerBuilder(zap.NewNop())
	c.ListenPeerUrls, c.ListenClientUrls = types.MustNewURLs([]string{n.peer}), []url.URL(types.MustNewURLs([]string{n.front}))
	c.AdvertisePeerUrls, c.AdvertiseClientUrls, c.InitialCluster = c.ListenPeerUrls, c.ListenClientUrls, n.name+"="+n.peer
	c.StrictReconfigCheck, c.MaxLearners, c.TickMs, c.ElectionMs, c.BcryptCost = false, walfile.MaxLearners, 50, 500, 4
	n.tune(c)
	var err error
	n.etcd, err = embed.StartEtcd(c)
	require.NoError(n.t, err)
	n.client, err = clientv3.New(clientv3.Config{Endpoints: []string{n.front}, Logger: zap.NewNop()})
	require.NoError(n.t, err)
	return n
}

func (n *node) ready() *node {
	n.t.Helper()
	select {
	case <-n.etcd.Server.ReadyNotify():
	case <-time.After(patience):
		n.t.Fatalf("%s never became ready", n.name)
	}
	return n
}

func (n *node) stop() {
	if n.etcd != nil {
		_ = n.client.Close()
		n.etcd.Server.HardStop()
		n.etcd.Close()
		n.etcd = nil
		awaitUnlocked(n.t, n.dir)
		n.awaitPortsFree()
	}
}

// awaitPortsFree is for the same child, which shares the listeners too.
func (n *node) awaitPortsFree() {
	for _, address := range []string{n.peer, n.front} {
		require.Eventually(n.t, func() bool {
			conn, err := net.Dial("tcp", strings.TrimPrefix(address, "http://"))
			return err != nil || conn.Close() != nil
		}, patience, time.Millisecond)
	}
}

// awaitUnlocked follows the closing of a log. A child that another test is forking shares its lock until it executes its program.
func awaitUnlocked(t testing.TB, dir string) {
	require.Eventually(t, func() bool { locked, _ := logLocked(walfile.Locate(dir)); return !locked }, patience, time.Millisecond)
}

// eventually repeats a call that an election may interrupt.
func (n *node) eventually(call func(context.Context) error) {
	n.t.Helper()
	var err error
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(poll) {
		ctx, cancel := context.WithTimeout(n.etcd.Server.AuthStore().WithRoot(n.t.Context()), 5*time.Second)
		err = call(ctx)
		if cancel(); err == nil {
			return
		}
	}
	require.NoError(n.t, err)
}

func (n *node) put(prefix string, count, size int) {
	n.t.Helper()
	for i := range count {
		n.eventually(func(ctx context.Context) error {
			_, err := n.etcd.Server.Put(ctx, &pb.PutRequest{Key: fmt.Append(nil, prefix, i), Value: []byte(strings.Repeat("v", size))})
			return err
		})
	}
}

func (n *node) get(prefix string) (r *pb.RangeResponse) {
	n.t.Helper()
	n.eventually(func(ctx context.Context) (err error) {
		r, err = n.etcd.Server.Range(ctx, &pb.RangeRequest{Key: []byte(prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(prefix))})
		return err
	})
	return r
}

// admit adds a running learner, waits for it to catch up, and promotes it.
func (n *node) admit(learner *node) {
	n.t.Helper()
	server, id := n.etcd.Server, types.ID(learner.id)
	n.eventually(func(ctx context.Context) error {
		if server.Cluster().Member(id) != nil {
			return nil
		}
		_, err := server.AddMember(ctx, membership.Member{ID: id, RaftAttributes: membership.RaftAttributes{PeerURLs: []string{learner.peer}, IsLearner: true}})
		return err
	})
	learner.ready()
	n.eventually(func(ctx context.Context) error {
		if !server.Cluster().Member(id).IsLearner {
			return nil
		}
		_, err := server.PromoteMember(ctx, uint64(id))
		return err
	})
}

// firstGeneration returns three running voters, made as a fleet makes them.
func firstGeneration(t *testing.T, tune func(*embed.Config)) (a, b, c *node) {
	a, b, c = newNode(t, "a"), newNode(t, "b"), newNode(t, "c")
	if tune != nil {
		a.tune, b.tune, c.tune = tune, tune, tune
	}
	a.become(a.target(fleet.AsSource, 1, 1, fleet.Log{})).start()
	b.become(b.target(fleet.AsEmpty, 1, 2, fleet.Log{})).start()
	c.become(c.target(fleet.AsEmpty, 1, 3, fleet.Log{})).start()
	a.ready().admit(b)
	a.admit(c)
	return a, b, c
}

// alone returns a running cluster of one.
func alone(t *testing.T, name string) *node {
	n := newNode(t, name)
	n.become(n.target(fleet.AsSource, 1, 1, fleet.Log{})).start().ready()
	// etcd records its version after it is ready, and a database with none passes for an older etcd's.
	require.Eventually(t, func() bool { return n.etcd.Server.ClusterVersion() != nil }, patience, time.Millisecond)
	return n
}

// requireSame checks that the nodes are the only members, and hold the same keys and history.
func requireSame(t *testing.T, nodes ...*node) {
	t.Helper()
	var want fleet.Membership
	for _, n := range nodes {
		want = append(want, fleet.Peer{ID: n.id, URLs: []string{n.peer}})
	}
	revision := nodes[0].get("").Header.Revision
	hashes := map[uint32]bool{}
	for _, n := range nodes {
		require.Equal(t, revision, n.get("").Header.Revision)
		hash, _, err := n.etcd.Server.KV().HashStorage().HashByRev(revision)
		require.NoError(t, err)
		hashes[hash.Hash] = true
		n.etcd.Server.Backend().ForceCommit()
		require.Equal(t, want.Sorted(), n.read().Membership)
	}
	require.Len(t, hashes, 1)
}

// tookSnapshot reports whether the log has lost its beginning since the rewrite.
func (n *node) tookSnapshot(before *fleet.Disk) bool { return n.read().Log.Base != before.Log.Base }

// fingerprint hashes every name and byte under a directory.
func fingerprint(t *testing.T, dir string) string {
	sum := sha256.New()
	require.NoError(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, d fs.DirEntry, err error) error {
		var b []byte
		if err == nil && !d.IsDir() {
			b, err = os.ReadFile(filepath.Join(dir, path))
		}
		sum.Write(append([]byte(path), b...))
		return err
	}))
	return fmt.Sprintf("%x", sum.Sum(nil))
}

func clone(t testing.TB, dir string) string {
	to := filepath.Join(t.TempDir(), "etcd")
	require.NoError(t, os.CopyFS(to, os.DirFS(dir)))
	return to
}
