package gateway

import (
	"context"
	"io"
	"log/slog"
	"maps"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// linkDescriptor is the first after standard error.
	linkDescriptor = 3
	// signOfLife is the address of no port.
	signOfLife = "."
)

// Carry is Run for a process that Mind has started. It needs a Handover.
func Carry(ctx context.Context, cfg Config) error {
	link, err := linkIn(os.NewFile(linkDescriptor, "minder"))
	if err != nil {
		return err
	}
	// The link stays open until the process ends, since the minder takes its closing for that.
	life := context.WithoutCancel(ctx)
	g := newGateway(life, cfg)
	if g.ports.inherited, err = receivePorts(link); err != nil {
		slog.Warn("the last carrier's ports were not all taken over", "error", err)
	}
	_ = link.SetDeadline(time.Time{}) // it is open
	go g.tellMinder(link, maps.Clone(g.ports.inherited))

	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	// A read that blocks would keep the process's only core for 40 ms, just as the clients return.
	if err := unix.SetNonblock(unix.Stdin, true); err != nil {
		return err
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.NewFile(uintptr(unix.Stdin), "minder's life")) // however it ends, the minder has
		slog.Warn("the gateway's minder has ended, so its carrier goes on until the next gateway starts")
		stop(succeeded{cfg.Handover.awaitNext()})
	}()
	g.run(ctx)
	return nil
}

// succeeded ends a carrier that has lost its minder. next is the gateway that wants its ports, or nil if none came in time.
type succeeded struct{ next *net.UnixConn }

func (succeeded) Error() string { return "the carrier has lost its minder" }

func (s succeeded) give(listeners map[string]*net.TCPListener) error {
	if s.next == nil {
		return nil
	}
	return sendPorts(s.next, listeners)
}

// warmFor is ample for the next gateway to have heard the members of a few hundred clusters.
const warmFor = 500 * time.Millisecond

// warmNext calls at the port of each cluster that is in use, once the next gateway has those. That one then hears the members before
// this one's clients are sent to it, and they wait only for their own handshakes.
func (g *gateway) warmNext() {
	ctx, cancel := context.WithTimeout(g.life, warmFor)
	defer cancel()
	g.mu.Lock()
	for cluster := range g.pools {
		go func(port string) {
			if conn, err := new(net.Dialer).DialContext(ctx, "tcp", port); err == nil {
				conn.Close()
			}
		}(g.routes[cluster].Listen)
	}
	g.mu.Unlock()
	<-ctx.Done()
}

// tellMinder sends signs of life, and each port that is opened or closed. A minder that hangs holds up only this.
func (g *gateway) tellMinder(link *net.UnixConn, told map[string]*net.TCPListener) {
	version := 0
	for err := error(nil); err == nil && sleep(g.life, signEvery); {
		g.mu.Lock()
		g.mu.Unlock() //nolint:staticcheck // every new client needs this lock, so a gateway that can't take it hangs
		if open, now := g.ports.since(version); now != version {
			tellChanges(link, told, open)
			told, version = open, now
		}
		_, err = link.Write([]byte(signOfLife))
	}
}

// tellChanges ignores a port that has been closed meanwhile. If the minder has ended, the next sign of life shows that.
func tellChanges(link *net.UnixConn, told, open map[string]*net.TCPListener) {
	for address, listener := range open {
		if told[address] != listener {
			_ = sendPort(link, address, listener)
		}
	}
	for address := range told {
		if open[address] == nil {
			_, _ = link.Write([]byte(address))
		}
	}
}
