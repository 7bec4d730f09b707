package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

// A gateway on a real platform is two processes, so that the loss of either one closes no port.
//
// The carrier does all the work. The minder starts it, keeps a copy of each of its listening sockets, and hears its
// signs of life. If the carrier ends or hangs, the minder starts another and gives it those sockets. The kernel queues
// the clients' new connections meanwhile, so none is refused, and no client backs off.
//
// If the minder ends, the carrier goes on. It gives its ports to the gateway that the supervisor starts next. If both end, a
// standby takes over (standby.go).

const (
	// The carrier gives a sign of life every signEvery. The minder looks at it after each silence of lookAfter.
	signEvery, lookAfter = 50 * time.Millisecond, 100 * time.Millisecond
	// Ending a carrier cuts all of its clients off. So one that is silent is ended after hungLooks only if it was not
	// even trying to run. One that spins, or that a busy host keeps waiting, has busyLooks.
	hungLooks, busyLooks = 3, 50
	// A carrier that keeps failing is started quickStarts times at once, and then once a second.
	quickStarts = 3
	// stopWait is well over what a carrier takes to pass its ports on and to see its clients off.
	stopWait = 2 * (passWait + finishWait)
)

// Mind runs one carrier after another, until ctx ends and the last has stopped. carrier returns a command that calls Carry,
// and start starts it. While another minder runs on the gateway's directory, this one stands by.
func Mind(ctx context.Context, dir string, carrier func() *exec.Cmd, start func(*exec.Cmd) error) error {
	lock, held, err := takeCharge(ctx, dir)
	if lock == nil || err != nil {
		return err
	}
	defer lock.Close()
	ports := &sharedPorts{held: held}
	defer ports.closeAll()
	meeting, err := ports.serveStandbys(dir)
	if err != nil {
		return err
	}
	defer meeting.Close()
	for starts := rate.NewLimiter(rate.Every(time.Second), quickStarts); starts.Wait(ctx) == nil; {
		ended, err := ports.mindOne(ctx, carrier(), start)
		if err != nil {
			return fmt.Errorf("starting the gateway's second process: %w", err)
		} else if ctx.Err() != nil {
			return nil
		}
		slog.Warn("the gateway's carrier has ended, and another takes over its ports", "how", ended)
	}
	return nil
}

// heldPorts are bare descriptors, so that a client's connection does not wake the minder.
type heldPorts map[string]int

// mindOne returns when the carrier has ended.
func (ports *sharedPorts) mindOne(ctx context.Context, carrier *exec.Cmd, start func(*exec.Cmd) error) (*os.ProcessState, error) {
	link, theirs, err := socketPair()
	if err != nil {
		return nil, err
	}
	defer link.Close()
	carrier.ExtraFiles = []*os.File{theirs}
	_, err = carrier.StdinPipe() // its end tells the carrier of this process's end
	if err == nil {
		err = start(carrier)
	}
	theirs.Close()
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() {
		_ = carrier.Process.Signal(syscall.SIGTERM) // it may have ended
		time.AfterFunc(stopWait, func() { _ = carrier.Process.Kill() })
	})()
	if err := errors.Join(ports.giveTo(link), ports.listenTo(link, carrier.Process.Pid)); errors.Is(err, errHung) {
		slog.Warn("the gateway's carrier hangs, so it is ended")
	}
	_ = carrier.Process.Kill() // it may have ended
	_ = carrier.Wait()         // its state says how
	return carrier.ProcessState, nil
}

func socketPair() (*net.UnixConn, *os.File, error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	own, err := linkIn(os.NewFile(uintptr(fds[0]), "carrier"))
	return own, os.NewFile(uintptr(fds[1]), "minder"), err
}

// linkIn closes the file.
func linkIn(file *os.File) (*net.UnixConn, error) {
	defer file.Close()
	conn, err := net.FileConn(file)
	if link, ok := conn.(*net.UnixConn); ok {
		return link, nil
	}
	return nil, errors.Join(errNotByHand, err)
}

func (ports heldPorts) sendTo(link *net.UnixConn) error {
	_ = link.SetWriteDeadline(time.Now().Add(passWait)) // it is open
	for address, fd := range ports {
		if _, _, err := link.WriteMsgUnix([]byte(address), unix.UnixRights(fd), nil); err != nil {
			return err
		}
	}
	return nil
}

var errHung = errors.New("the carrier hangs")

// listenTo keeps the ports that a carrier tells of, until that ends or hangs. It counts its own looks, and not the
// time, so that a pause of the whole host is not taken for the carrier's.
func (ports *sharedPorts) listenTo(link *net.UnixConn, pid int) error {
	address, rights := make([]byte, maxAddressBytes), make([]byte, unix.CmsgSpace(4))
	for idle, all := 0, 0; idle < hungLooks && all < busyLooks; {
		_ = link.SetReadDeadline(time.Now().Add(lookAfter)) // it is open
		n, m, _, _, err := link.ReadMsgUnix(address, rights)
		switch {
		case err == nil:
			idle, all = 0, 0
			ports.note(string(address[:n]), rights[:m])
		case !errors.Is(err, os.ErrDeadlineExceeded):
			return err
		case triesToRun(pid):
			all++
		default:
			idle, all = idle+1, all+1
		}
	}
	return errHung
}

// note takes a port's socket. With none, the port has been closed.
func (ports heldPorts) note(address string, rights []byte) {
	if fd, held := ports[address]; held {
		_ = unix.Close(fd) // it is open
		delete(ports, address)
	}
	if fd, err := descriptorIn(rights); err == nil {
		ports[address] = fd
	}
}

func (ports heldPorts) closeAll() {
	for address := range ports {
		ports.note(address, nil)
	}
}

// triesToRun reports whether any thread of a process is on a core, or waits for one or for the disk.
func triesToRun(pid int) bool {
	threads, _ := procfs.AllThreads(pid) // one that has ended has none
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, _ := thread.Stat()
		return stat.State == "R" || stat.State == "D"
	})
}
