package gateway

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/platform/orchestrator"
)

const asHolder = "as-holder"

func TestMain(m *testing.M) {
	parts := map[string]func() error{asHolder: HoldPorts, asMinder: runMinder, asCarrier: runCarrier}
	if part := parts[os.Args[len(os.Args)-1]]; part == nil {
		m.Run()
	} else if part() != nil {
		os.Exit(1)
	}
}

func TestAnAddressPassesToAnotherCluster(t *testing.T) {
	b := newBed(t)
	deleted, next := routeTo("deleted", b.member("deleted.1")), routeTo("new", b.member("new.1"))
	next.Listen = deleted.Listen
	g, _ := b.start(Config{}, deleted)
	old := b.dial(deleted.Listen)
	require.Equal(t, "deleted.1", reached(old))
	g.learn([]orchestrator.Route{next})
	require.Equal(t, "new.1", reached(b.dial(deleted.Listen)))
	_, err := old.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.Nil(t, g.enter("deleted"))
}

func TestMembersAreFollowedOnlyWhileTheirClusterIsInUse(t *testing.T) {
	b := newBed(t)
	first, second, idle := b.member("shop"), b.member("shop"), b.member("idle")
	route := routeTo("shop", first, second)
	g, _ := b.start(Config{}, route, routeTo("idle", idle))
	followed := func(by int32) func() bool {
		return func() bool {
			for range followFor/tick + 1 {
				g.advance()
			}
			return first.followers.Load() == by && second.followers.Load() == by
		}
	}
	for range 2 {
		conn := b.dial(route.Listen)
		require.Equal(t, "shop", reached(conn))
		require.Eventually(t, func() bool { return first.followers.Load()+second.followers.Load() == 2 }, patience, glance, "a failover needs them all")
		require.Zero(t, idle.followers.Load())
		staying := g.enter("shop")
		require.True(t, followed(1)())
		require.False(t, staying.unused())
		staying.count(-1)
		require.NoError(t, conn.Close())
		require.Eventually(t, followed(0), patience, glance)
	}
}

func TestAFirstClientWaitsForNoDeadMember(t *testing.T) {
	b := newBed(t)
	dead := &standIn{Address: fleet.Address{Client: newAddress(), Control: newAddress()}}
	defer b.listen(dead.Client).Close()
	defer b.listen(dead.Control).Close()
	route := routeTo("shop", dead, b.member("alive"))
	b.start(Config{}, route)
	for _, conn := range []net.Conn{b.dial(route.Listen), b.dial(route.Listen), b.dial(route.Listen)} {
		require.Equal(t, "alive", reached(conn))
	}
}

func TestOneClustersClientsLeaveRoomForAnothers(t *testing.T) {
	const room = 50
	b := newBed(t)
	greedy, modest := routeTo("greedy", b.member("greedy")), routeTo("modest", b.member("modest"))
	g, _ := b.start(Config{}, greedy, modest)
	g.shares.mu.Lock()
	g.shares.files = ownFiles + room*connectionFiles
	g.shares.mu.Unlock()
	var served []net.Conn
	for range 2 * room {
		if conn := b.dial(greedy.Listen); reached(conn) != "" {
			served = append(served, conn)
		}
	}
	require.InDelta(t, room*4/5, len(served), 2)
	require.Equal(t, "modest", reached(b.dial(modest.Listen)))
	for _, conn := range served {
		require.NoError(t, conn.Close())
	}
	require.Eventually(t, func() bool { return reached(b.dial(greedy.Listen)) == "greedy" }, patience, glance)
}

// helloTo returns what a client first sends to a host.
func helloTo(t *testing.T, name string) []byte {
	client, server := net.Pipe()
	defer server.Close()
	go func() { _ = tls.Client(client, &tls.Config{ServerName: name}).Handshake() }()
	hello := make([]byte, 16<<10)
	n, err := server.Read(hello)
	require.NoError(t, err)
	return hello[:n]
}

func TestTheSharedPortLeadsToTheClusterThatWasDialled(t *testing.T) {
	b, shared := newBed(t), newAddress()
	b.start(Config{Shared: shared}, routeTo("shop", b.member("shop.1")), routeTo("billing", b.member("billing.1")), routeTo("requorum-red--shop", b.member("red.1")))
	b.dial(shared) // one that says nothing holds up no other
	for name, member := range map[string]string{"shop.etcd.svc": "shop.1", "Billing.etcd.svc.cluster.local": "billing.1", "shop": "shop.1", "shop.red.svc": "red.1", "other.etcd.svc": "", "192.0.2.1": ""} {
		conn, hello := b.dial(shared), helloTo(t, name)
		for _, part := range [][]byte{hello[:3], hello[3:]} {
			_, err := conn.Write(part)
			require.NoError(t, err)
			time.Sleep(glance)
		}
		replies := bufio.NewReader(conn)
		require.Equal(t, member, reached(replies), name)
		if member != "" {
			echo, err := replies.Peek(len(hello))
			require.NoError(t, err)
			require.Equal(t, hello, echo)
		}
	}
}

func TestAPortThatIsTakenHoldsUpNoOtherAndIsTriedAgain(t *testing.T) {
	b := newBed(t)
	blocked, free := routeTo("blocked", b.member("blocked")), routeTo("free", b.member("free"))
	squatter := b.listen(blocked.Listen)
	b.start(Config{}, blocked, free)
	require.Equal(t, "free", reached(b.dial(free.Listen)))
	require.NoError(t, squatter.Close())
	require.Eventually(t, func() bool { return listens(blocked.Listen) }, patience, glance)
	require.Equal(t, "blocked", reached(b.dial(blocked.Listen)))
}

func listens(address string) bool {
	conn, err := net.Dial("tcp", address)
	return err == nil && conn.Close() == nil
}

func TestAClientThatDialsBetweenTwoGatewaysIsServedByTheSecond(t *testing.T) {
	b := newBed(t)
	var holders []*exec.Cmd
	t.Cleanup(func() {
		for _, holder := range holders {
			_, _ = holder.Process.Kill(), holder.Wait()
		}
	})
	// Its directory's path is too long for a socket's address.
	handover := &Handover{Dir: filepath.Join(t.TempDir(), strings.Repeat("d", 120)), Holder: func() *exec.Cmd {
		holders = append(holders, exec.Command(os.Args[0], asHolder))
		return holders[len(holders)-1]
	}}
	require.NoError(t, os.Mkdir(handover.Dir, 0o700))
	kept, dropped := routeTo("shop", b.member("shop.1")), routeTo("gone")
	_, stop := b.start(Config{Handover: handover}, kept, dropped)
	for i := range 2 {
		stop()
		between := b.dial(kept.Listen)
		_, stop = b.start(Config{Handover: handover}, kept)
		require.Equal(t, "shop.1", reached(between))
		require.NoError(t, holders[i].Wait())
		require.False(t, listens(dropped.Listen))
	}
}
