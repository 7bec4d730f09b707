package rescue

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

const patience = time.Minute

// stock builds each version of etcd from its Go module, once. The go command caches the programs.
var stock = map[string]func() ([]byte, error){
	"3.5.16": buildStock("testdata/etcd-3.5.16"), // it stores no promotion in its database
	"3.5":    buildStock("testdata/etcd-3.5"), "3.6": buildStock("testdata/etcd-3.6"), "3.7": buildStock("."),
}

func buildStock(module string) func() ([]byte, error) {
	return sync.OnceValues(func() ([]byte, error) {
		cmd := exec.Command("go", "tool", "-n", "go.etcd.io/etcd/server/v3")
		cmd.Dir, cmd.Stderr = module, os.Stderr
		return cmd.Output()
	})
}

func eachVersion(t *testing.T, test func(t *testing.T, version string)) {
	t.Parallel()
	for version := range stock {
		t.Run(version, func(t *testing.T) { t.Parallel(); test(t, version) })
	}
}

var lastPort atomic.Int32

// newURL returns an address on a loopback IP of this process's own, so that a stopped member's port
// stays free for it.
func newURL() string {
	pid := os.Getpid()
	return fmt.Sprintf("http://%s:%d", net.IPv4(127, byte(128|pid>>16), byte(pid>>8), byte(pid)), 20000+lastPort.Add(1))
}

// server is a stock etcd process and its data directory.
type server struct {
	t                               testing.TB
	version, name, dir, peer, front string
	flags                           []string
	process                         *os.Process
	exited                          chan struct{}
	log                             string
	client                          *clientv3.Client
}

func newServer(t testing.TB, version, name string) *server {
	scratch := t.TempDir()
	s := &server{t: t, version: version, name: name, dir: filepath.Join(scratch, name), log: filepath.Join(scratch, "log"), peer: newURL(), front: newURL()}
	t.Cleanup(s.kill)
	return s
}

func (s *server) start(flags ...string) *server {
	if testing.Short() && s.version != "3.7" {
		s.t.Skip("needs a build of an older etcd")
	}
	path, err := stock[s.version]()
	require.NoError(s.t, err)
	cmd := exec.Command(strings.TrimSpace(string(path)), slices.Concat([]string{
		"--name", s.name, "--data-dir", s.dir, "--listen-peer-urls", s.peer, "--initial-advertise-peer-urls", s.peer,
		"--listen-client-urls", s.front, "--advertise-client-urls", s.front, "--log-outputs", s.log,
		"--heartbeat-interval", "50", "--election-timeout", "500", "--strict-reconfig-check=false",
	}, s.flags, flags)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(s.t, cmd.Start())
	exited := make(chan struct{})
	s.process, s.exited = cmd.Process, exited
	go func() { _ = cmd.Wait(); close(exited) }()
	s.client, err = clientv3.New(clientv3.Config{Endpoints: []string{s.front}, Logger: zap.NewNop()})
	require.NoError(s.t, err)
	return s
}

func (s *server) kill() {
	if s.process != nil {
		_ = s.process.Kill()
		<-s.exited
		_ = s.client.Close()
		s.process = nil
	}
}

func (s *server) said() string {
	text, _ := os.ReadFile(s.log)
	return string(text[max(0, len(text)-3000):])
}

// eventually repeats a call that a boot or an election may interrupt.
func (s *server) eventually(call func(context.Context) error) {
	s.t.Helper()
	for end := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(s.t.Context(), 3*time.Second)
		err := call(ctx)
		if cancel(); err == nil {
			return
		}
		select {
		case <-s.exited:
			s.t.Fatalf("%s exited:\n%s", s.name, s.said())
		default:
			require.True(s.t, time.Now().Before(end), "%v\n%s", err, s.said())
		}
	}
}

func (s *server) put(prefix string, count int) {
	s.t.Helper()
	for i := range count {
		s.eventually(func(ctx context.Context) error { _, err := s.client.Put(ctx, fmt.Sprint(prefix, i), "v"); return err })
	}
}

func (s *server) get(prefix string) (r *clientv3.GetResponse) {
	s.t.Helper()
	s.eventually(func(ctx context.Context) (err error) {
		r, err = s.client.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
		return err
	})
	return r
}

type cluster []*server

// startCluster returns n running members, the leader first.
func startCluster(t testing.TB, version string, n int, flags ...string) (c cluster) {
	var peers []string
	for i := range n {
		c = append(c, newServer(t, version, fmt.Sprint("m", i)))
		peers = append(peers, c[i].name+"="+c[i].peer)
	}
	for _, s := range c {
		s.flags = append([]string{"--initial-cluster", strings.Join(peers, ",")}, flags...)
		s.start()
	}
	c.sync()
	for i, s := range c {
		if status, err := s.client.Status(t.Context(), s.front); err == nil && status.Leader == status.Header.MemberId {
			c[0], c[i] = c[i], c[0]
			break
		}
	}
	return c
}

// sync returns once every member has all acknowledged writes.
func (c cluster) sync() {
	for _, s := range c {
		s.get("-")
	}
}

// kill kills all at the same moment, and returns their directories.
func (c cluster) kill() (dirs []string) {
	for _, s := range c {
		if s.process != nil {
			_ = s.process.Kill()
		}
	}
	for _, s := range c {
		s.kill()
		dirs = append(dirs, s.dir)
	}
	return dirs
}

func (s *server) request(dirs ...string) Request {
	return Request{Input: given(dirs...), Out: s.dir, Name: s.name, PeerURL: s.peer}
}

func given(dirs ...string) Input { return Input{Dirs: dirs} }

// fingerprint hashes every name and byte under the directories.
func fingerprint(t *testing.T, dirs ...string) string {
	sum := sha256.New()
	for _, dir := range dirs {
		require.NoError(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, d fs.DirEntry, err error) error {
			var b []byte
			if err == nil && !d.IsDir() {
				b, err = os.ReadFile(filepath.Join(dir, path))
			}
			sum.Write([]byte(path))
			sum.Write(b)
			return err
		}))
	}
	return fmt.Sprintf("%x", sum.Sum(nil))
}

func clone(t testing.TB, dir string) string {
	to := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(to, os.DirFS(dir)))
	return to
}
