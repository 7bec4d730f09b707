package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/pki"
)

const (
	asMinder, asCarrier = "as-minder", "as-carrier"
	// siteVariable names the directory with a gateway's credentials and routes.
	siteVariable = "GATEWAY_TEST_SITE"
)

func runMinder() error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	return Mind(ctx, os.Getenv(siteVariable), func() *exec.Cmd { return exec.Command(os.Args[0], asCarrier) }, (*exec.Cmd).Start)
}

func runCarrier() error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	dir := os.Getenv(siteVariable)
	creds, err := pki.Load(pki.Dir(dir))
	if err != nil {
		return err
	}
	return Carry(ctx, Config{
		Credentials: creds, Handover: &Handover{Dir: dir, Holder: func() *exec.Cmd { return exec.Command(os.Args[0], asHolder) }},
		Routes: func(ctx context.Context, after uint64) (reply orchestrator.RoutesReply, _ error) {
			if after != 0 {
				<-ctx.Done()
				return reply, ctx.Err()
			}
			text, _ := os.ReadFile(filepath.Join(dir, "routes")) // or else it does not parse
			err := json.Unmarshal(text, &reply)
			return reply, err
		},
	})
}

// pair is a gateway of two real processes.
type pair struct {
	bed
	dir, shop string
	minder    *exec.Cmd
}

// startPair returns once the minder has had time to hear of the ports.
func startPair(t *testing.T) *pair {
	b := newBed(t)
	shop := routeTo("shop", b.member("shop.1"))
	p := &pair{bed: b, dir: t.TempDir(), shop: shop.Listen}
	require.NoError(t, b.authority.Issue(pki.Dir(p.dir), pki.Identity{Role: pki.Platform, Name: "any"}, host))
	p.route(shop)
	p.startMinder()
	require.Eventually(t, func() bool { return listens(p.shop) }, patience, glance)
	p.awaitHeld(1)
	return p
}

func (p *pair) route(routes ...orchestrator.Route) {
	text, err := json.Marshal(orchestrator.RoutesReply{Version: 1, Routes: routes})
	require.NoError(p, err)
	require.NoError(p, os.WriteFile(filepath.Join(p.dir, "routes"), text, 0o600))
}

func (p *pair) startMinder() {
	minder := exec.Command(os.Args[0], asMinder)
	minder.Env, minder.SysProcAttr = append(os.Environ(), siteVariable+"="+p.dir), &syscall.SysProcAttr{Setpgid: true}
	require.NoError(p, minder.Start())
	p.Cleanup(func() { _, _ = syscall.Kill(-minder.Process.Pid, syscall.SIGKILL), minder.Wait() })
	p.minder = minder
}

// awaitHeld returns once the minder has so many ports, beside its link to the carrier and its socket for standbys.
func (p *pair) awaitHeld(ports int) {
	require.Eventually(p, func() bool { return p.sockets() == ports+2 && p.carrier() != 0 }, patience, glance)
}

func (p *pair) sockets() (sockets int) {
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", p.minder.Process.Pid))
	for _, file := range files {
		if to, _ := os.Readlink(file); strings.HasPrefix(to, "socket:") {
			sockets++
		}
	}
	return sockets
}

func (p *pair) carrier() (pid int) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", p.minder.Process.Pid))
	for _, list := range lists {
		text, _ := os.ReadFile(list)
		if child, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil {
			pid = child
		}
	}
	return pid
}

func (p *pair) connected() net.Conn {
	conn := p.dial(p.shop)
	require.Equal(p, "shop.1", reached(conn))
	return conn
}

func echoes(conn net.Conn) bool {
	_, err := conn.Write([]byte("x"))
	if err == nil {
		_, err = io.ReadFull(conn, make([]byte, 1))
	}
	return err == nil
}

// cutOff returns when the connection has been closed.
func (p *pair) cutOff(conn net.Conn) {
	_, err := conn.Read(make([]byte, 1))
	require.NotErrorIs(p, err, os.ErrDeadlineExceeded)
}

func TestNoConnectionIsRefusedWhenTheCarrierCrashesOrHangs(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	for _, fault := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGKILL} {
		old := p.connected()
		began := time.Now()
		require.NoError(t, syscall.Kill(p.carrier(), fault))
		p.cutOff(old)
		p.connected()
		t.Logf("%v: served again after %v", fault, time.Since(began))
	}
}

func TestClientsNoticeNothingWhenTheMinderCrashesOrHangs(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	old, first := p.connected(), p.carrier()
	require.NoError(t, p.minder.Process.Signal(syscall.SIGSTOP))
	require.True(t, echoes(old))
	p.connected()

	require.NoError(t, p.minder.Process.Kill())
	require.Eventually(t, func() bool { _, err := os.Stat(filepath.Join(p.dir, meetingFile)); return err == nil }, patience, glance)
	require.True(t, echoes(old))
	p.connected()

	p.startMinder()
	p.awaitHeld(1)
	require.NotEqual(t, first, p.carrier())
	p.cutOff(old) // a stand-in asks no client to dial again
	p.connected()
}

// As in a pod of two containers, each of which ends whole and is started again.
func TestAStandbyTakesOverWhenBothProcessesEndAndRefusesNoConnection(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	for range 3 {
		old, inCharge := p.connected(), p.minder
		p.startMinder()
		require.Eventually(t, func() bool { return p.sockets() == 2 }, patience, glance, "it has the port, and its link to the other")
		require.Zero(t, p.carrier())
		require.True(t, echoes(old))

		require.NoError(t, syscall.Kill(-inCharge.Process.Pid, syscall.SIGKILL))
		p.cutOff(old)
		p.connected()
		p.awaitHeld(1)
	}
}

func TestAStandbyFollowsThePortsAndItsEndCostsNothing(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	inCharge, carrier := p.minder, p.carrier()
	p.startMinder()
	require.Eventually(t, func() bool { return p.sockets() == 2 }, patience, glance)
	others := []orchestrator.Route{routeTo("first"), routeTo("second")}
	p.route(others...)
	require.NoError(t, syscall.Kill(carrier, syscall.SIGKILL))
	require.Eventually(t, func() bool { return p.sockets() == 3 && !listens(p.shop) }, patience, glance)

	require.NoError(t, p.minder.Process.Signal(syscall.SIGTERM))
	require.NoError(t, p.minder.Wait())
	p.minder = inCharge
	require.True(t, listens(others[1].Listen))
}

func TestAPauseOfBothProcessesCutsNoClientOff(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	old := p.connected()
	require.NoError(t, syscall.Kill(-p.minder.Process.Pid, syscall.SIGSTOP))
	time.Sleep(4 * hungLooks * lookAfter)
	require.NoError(t, syscall.Kill(-p.minder.Process.Pid, syscall.SIGCONT))
	time.Sleep(2 * hungLooks * lookAfter)
	require.True(t, echoes(old))
}

func TestTheMinderFollowsThePortsThatAreOpenedAndClosed(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	var routes []orchestrator.Route
	for n := range 300 { // more than a socket's buffer has room for
		routes = append(routes, routeTo(fleet.ClusterName(fmt.Sprint("new-", n))))
	}
	p.route(routes...)
	require.NoError(t, syscall.Kill(p.carrier(), syscall.SIGKILL))
	p.awaitHeld(len(routes))
	require.Eventually(t, func() bool { return !listens(p.shop) }, patience, glance)
}

func TestAMinderThatIsToldToStopLeavesThePortsToTheNext(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	require.NoError(t, p.minder.Process.Signal(syscall.SIGTERM))
	require.NoError(t, p.minder.Wait())
	between := p.dial(p.shop)
	p.startMinder()
	require.Equal(t, "shop.1", reached(between))
}
