package liveintake

import (
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

const soon = time.Minute

// hello dials a port, and sends one byte. It returns both ends.
func hello(t *testing.T, l net.Listener) (client net.Conn, server *Conn) {
	client, err := net.Dial("tcp", l.Addr().String())
	require.NoError(t, err)
	accepted, err := l.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), accepted.Close() })
	_, err = client.Write([]byte{1})
	require.NoError(t, err)
	return client, accepted.(*Conn)
}

func TestHandshakesComputeAFewAtATimeAndNotForClientsThatHaveLeft(t *testing.T) {
	p, err := New(1<<20, NewLimiter(fleet.Limits{}))
	require.NoError(t, err)
	raw, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer raw.Close()
	l, turns := p.Listen(raw, 10000), turnsPerCore*runtime.GOMAXPROCS(0)
	var computing atomic.Int64
	var all sync.WaitGroup
	finish := make(chan struct{})
	shake := func(c *Conn, reads int) {
		all.Go(func() {
			_ = c.Handshake(soon, func() error { // computing shows how far it came
				for range reads {
					if _, err := c.Read(make([]byte, 1)); err != nil {
						return err
					}
				}
				computing.Add(1)
				<-finish
				return nil
			})
		})
	}
	var silent []net.Conn
	for range 2 * turns { // these wait for a second message, and must hold no turn meanwhile
		client, server := hello(t, l)
		silent = append(silent, client)
		shake(server, 2)
	}
	for range 2 * turns {
		_, server := hello(t, l)
		shake(server, 1)
	}
	require.Eventually(t, func() bool { return computing.Load() == int64(turns) && p.handshakes.waiting() >= turns }, soon, time.Millisecond)
	gone, server := hello(t, l)
	require.NoError(t, gone.Close())
	require.Eventually(t, func() bool { return hasHungUp(server.Conn) }, soon, time.Millisecond)
	before := p.handshakes.waiting()
	shake(server, 1)
	require.Eventually(t, func() bool { return p.handshakes.waiting() > before }, soon, time.Millisecond)
	assert.EqualValues(t, turns, computing.Load())

	close(finish)
	for _, client := range silent {
		require.NoError(t, client.Close())
	}
	all.Wait()
	assert.EqualValues(t, 2*turns, computing.Load())
}

func TestGRPCsTimeOutIsReadOrIgnored(t *testing.T) {
	for header, want := range map[string]time.Duration{"1S": time.Second, "250m": 250 * time.Millisecond, "": 0, "S": 0, "1x": 0, "-1S": 0, "99999999H": 0} {
		timeout, stated := timeoutOf(header)
		if assert.Equal(t, want > 0, stated, header) && stated {
			assert.Equal(t, want, timeout)
		}
	}
}

func TestACrowdIsGatheringOnlyWhileManyHaveJustDialled(t *testing.T) {
	p, err := New(1<<20, NewLimiter(fleet.Limits{}))
	require.NoError(t, err)
	for range fewJoins {
		require.False(t, p.Gathering())
		p.handshakes.noteJoin()
	}
	require.True(t, p.Gathering())
	p.handshakes.joins[0] -= joinsWithin
	require.False(t, p.Gathering())
}
