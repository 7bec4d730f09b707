package ledger

import (
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"golang.org/x/sys/unix"

	"requorum/internal/lab/bubble"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/kernel"
	"requorum/internal/wire/rpc"
)

// vanishing is a listener whose connections can fall silent, as those of a host that is unplugged do.
type vanishing struct {
	net.Listener
	accepted sync.Map
}

func (l *vanishing) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.accepted.Store(conn.RemoteAddr().String(), conn)
	}
	return conn, err
}

// silence asks for a TTL that no packet has.
func (l *vanishing) silence(from string) {
	conn, _ := l.accepted.Load(from)
	if socket, err := conn.(*net.TCPConn).SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MINTTL, 255) })
	}
}

// A new replica at that address would otherwise be sent nothing.
func TestTheLeaderGivesUpItsConnectionsToASilentHost(t *testing.T) {
	t.Parallel()
	b := running(t, 3)
	address := b.stores[2].replica.peers["op2"]
	b.stop(2)
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	plain, err := config.Listen(t.Context(), "tcp4", address)
	require.NoError(t, err)
	l := &vanishing{Listener: plain}
	var messages atomic.Int32
	go rpc.Serve(t.Context(), l, b.configs[2].Credentials, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { //nolint:errcheck // it ends with the test
		if r.URL.Path == rafthttp.RaftPrefix {
			l.silence(r.RemoteAddr)
			messages.Add(1)
			<-t.Context().Done()
		}
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	const senders, connectionsEach = 2, 4
	require.Eventually(t, func() bool { return messages.Load() > senders*connectionsEach }, patience, 10*time.Millisecond)
}

// behind has a replica listen on another host, and passes its bytes to and fro with a delay.
func (b *bed) behind(replica int, delay *atomic.Int64) {
	c := &b.configs[replica]
	c.Bind = newHost()
	b.start(replica)
	r := b.stores[replica].replica
	_, port, _ := net.SplitHostPort(r.peers[r.self])
	l, err := kernel.Listen(r.peers[r.self])
	require.NoError(b.t, err)
	b.t.Cleanup(func() { _ = l.Close() })
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			out, err := kernel.Dial(b.t.Context(), net.JoinHostPort(c.Bind, port))
			if err != nil {
				_ = in.Close()
				continue
			}
			go passLate(in, out, delay)
			go passLate(out, in, delay)
		}
	}()
}

func passLate(from io.Reader, to io.WriteCloser, delay *atomic.Int64) {
	type piece struct {
		data []byte
		due  time.Time
	}
	pieces := make(chan piece, 1024)
	defer close(pieces)
	go func() {
		defer to.Close()
		for p := range pieces {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.data)
		}
	}()
	for {
		data := make([]byte, 16<<10)
		n, err := from.Read(data)
		pieces <- piece{data[:n], time.Now().Add(time.Duration(delay.Load()))}
		if err != nil {
			return
		}
	}
}

func TestAReplicaThatIsTooFarForAnElectionGetsNoVote(t *testing.T) {
	bubble.Parallel(t, testAReplicaThatIsTooFarForAnElectionGetsNoVote)
}

func testAReplicaThatIsTooFarForAnElectionGetsNoVote(t *testing.T) {
	b := running(t, 3)
	b.stop(0, 1, 2)
	_, err := Rescue(b.dirs(0, 1), "")
	require.NoError(t, err)
	var delay atomic.Int64
	b.behind(0, &delay)
	// The learner catches up while it is near, and the leader changes no seat.
	changing := &b.stores[0].replica.changing
	b.configs[1].beforeEtcd = sync.OnceFunc(changing.Lock)
	b.behind(1, &delay)
	b.ready(1)
	delay.Store(int64(electionTicks * heartbeat * 2 / 3))
	r := b.stores[1].replica
	log := walfile.Follow(r.dir.data())
	defer log.Close()
	require.Eventually(t, func() bool {
		return errors.Is(r.seekPromotion(t.Context(), r.open.Load(), log), errTooFar)
	}, patience, 10*time.Millisecond)
	delay.Store(0)
	changing.Unlock()
	require.Eventually(t, func() bool { return b.stores[0].Voters() == 2 }, patience, 10*time.Millisecond)
}
