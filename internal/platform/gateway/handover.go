package gateway

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// holdPortsFor outlasts a restart. If no gateway starts, the connections that have waited are then reset.
	holdPortsFor = 10 * time.Second
	// passWait bounds the passing of the ports, which takes about 10 µs for each.
	passWait = 3 * time.Second
	// meetingFile is the socket at which the next gateway finds the holder.
	meetingFile     = "ports.sock"
	maxAddressBytes = 512
)

// Handover keeps a gateway's ports open while it restarts. The gateway that stops passes their sockets to a
// process that only holds them, and the next takes them from that. Meanwhile the kernel queues new connections.
type Handover struct {
	// Dir is the gateway's own directory.
	Dir string
	// Holder returns a command that calls HoldPorts.
	Holder func() *exec.Cmd
}

func (h *Handover) meet(do func(*net.UnixAddr) error) error { return meetAt(h.Dir, meetingFile, do) }

// meetAt calls do with the address of a socket in a directory. That goes by way of a descriptor, since a socket's path must be short.
func meetAt(path, file string, do func(*net.UnixAddr) error) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return do(&net.UnixAddr{Net: "unixpacket", Name: fmt.Sprintf("/proc/self/fd/%d/%s", dir.Fd(), file)})
}

// take returns the ports that are held for this gateway, if any are.
func (h *Handover) take() map[string]*net.TCPListener {
	held := map[string]*net.TCPListener{}
	err := h.meet(func(at *net.UnixAddr) error {
		holder, err := net.DialUnix(at.Net, nil, at)
		if err == nil {
			defer holder.Close()
			held, err = receivePorts(holder)
		}
		return err
	})
	if err != nil && !errors.Is(err, syscall.ENOENT) && !errors.Is(err, syscall.ECONNREFUSED) {
		slog.Warn("the last gateway's ports were not all taken over", "error", err)
	}
	return held
}

// give starts a holder, and passes it the ports.
func (h *Handover) give(listeners map[string]*net.TCPListener) error {
	return h.meet(func(at *net.UnixAddr) error {
		meeting, err := openMeeting(at)
		if err != nil {
			return err
		}
		defer meeting.Close()
		// It is the first in the holder's queue, and the next gateway the second.
		conn, err := net.DialUnix(at.Net, nil, at)
		if err != nil {
			return err
		}
		defer conn.Close()
		holder := h.Holder()
		holder.Stdin, holder.SysProcAttr = meeting, &syscall.SysProcAttr{Setsid: true}
		if err := holder.Start(); err != nil {
			return err
		}
		meeting.Close() // so that a holder's exit ends the sending at once
		return sendPorts(conn, listeners)
	})
}

// awaitNext waits as a holder would, and returns the next gateway's call for the ports. It is nil if none comes.
func (h *Handover) awaitNext() (next *net.UnixConn) {
	err := h.meet(func(at *net.UnixAddr) error {
		file, err := openMeeting(at)
		if err != nil {
			return err
		}
		meeting, err := meetingIn(file)
		if err != nil {
			return err
		}
		defer meeting.Close()
		next, err = meeting.AcceptUnix()
		return err
	})
	if err != nil {
		slog.Warn("no other gateway has started, so the ports are closed", "error", err)
	}
	return next
}

// meetingIn closes the file. The meeting lasts for holdPortsFor.
func meetingIn(file *os.File) (*net.UnixListener, error) {
	defer file.Close()
	listener, err := net.FileListener(file)
	meeting, ok := listener.(*net.UnixListener)
	if !ok {
		return nil, errors.Join(errNotByHand, err)
	}
	return meeting, meeting.SetDeadline(time.Now().Add(holdPortsFor))
}

var errNotByHand = errors.New("only a gateway starts this command")

func openMeeting(at *net.UnixAddr) (*os.File, error) {
	listener, err := listenAt(at)
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	return listener.File()
}

func listenAt(at *net.UnixAddr) (*net.UnixListener, error) {
	_ = os.Remove(at.Name) // there is none the first time
	listener, err := net.ListenUnix(at.Net, at)
	if err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false)
	if err := os.Chmod(at.Name, 0o600); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// HoldPorts is the whole life of a holder, whose standard input is the meeting. It takes the ports from
// its first caller, and gives them to the second.
func HoldPorts() error {
	meeting, err := meetingIn(os.Stdin)
	if err != nil {
		return err
	}
	defer meeting.Close()
	last, err := meeting.AcceptUnix()
	if err != nil {
		return err
	}
	defer last.Close()
	held, err := receivePorts(last)
	if err != nil {
		return err
	}
	next, err := meeting.AcceptUnix()
	if err != nil {
		return err
	}
	return sendPorts(next, held)
}

// sendPorts writes a message for each, with its address and its descriptor, and closes the connection.
func sendPorts(to *net.UnixConn, listeners map[string]*net.TCPListener) error {
	defer to.Close()
	_ = to.SetDeadline(time.Now().Add(passWait)) // it is open
	for address, listener := range listeners {
		if err := sendPort(to, address, listener); err != nil {
			return err
		}
	}
	return nil
}

func sendPort(to *net.UnixConn, address string, listener *net.TCPListener) error {
	socket, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	var failed error
	err = socket.Control(func(fd uintptr) { _, _, failed = to.WriteMsgUnix([]byte(address), unix.UnixRights(int(fd)), nil) })
	return errors.Join(err, failed)
}

// receivePorts returns what it has got even if it fails.
func receivePorts(from *net.UnixConn) (map[string]*net.TCPListener, error) {
	_ = from.SetDeadline(time.Now().Add(passWait)) // it is open
	listeners := map[string]*net.TCPListener{}
	for address, rights := make([]byte, maxAddressBytes), make([]byte, unix.CmsgSpace(4)); ; {
		n, m, _, _, err := from.ReadMsgUnix(address, rights)
		if errors.Is(err, io.EOF) {
			return listeners, nil
		} else if err != nil {
			return listeners, err
		}
		listener, err := listenerIn(rights[:m])
		if err != nil {
			return listeners, err
		}
		listeners[string(address[:n])] = listener
	}
}

var errNoPort = errors.New("a message has no listening socket")

func descriptorIn(rights []byte) (int, error) {
	messages, err := unix.ParseSocketControlMessage(rights)
	if len(messages) != 1 {
		return 0, errors.Join(errNoPort, err)
	}
	fds, err := unix.ParseUnixRights(&messages[0])
	if len(fds) != 1 {
		return 0, errors.Join(errNoPort, err)
	}
	return fds[0], nil
}

func listenerIn(rights []byte) (*net.TCPListener, error) {
	fd, err := descriptorIn(rights)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "port")
	defer file.Close()
	listener, err := net.FileListener(file)
	if port, ok := listener.(*net.TCPListener); ok {
		return port, nil
	}
	return nil, errors.Join(errNoPort, err)
}
