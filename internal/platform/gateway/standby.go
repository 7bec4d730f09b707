package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Where a minder and its carrier can end together, as in a container, a second minder is run on the same directory. Whichever holds
// the lock there is in charge. The other is the standby. It keeps a copy of each listening socket, and does nothing else until it
// gets the lock. It then starts a carrier with those sockets, so again no client is refused.

const (
	lockFile, standbyFile = "minder.lock", "standby.sock"
	// copyAgainAfter spaces a standby's copies of the ports, which change all the time while clusters are being made.
	copyAgainAfter = 250 * time.Millisecond
)

// takeCharge returns the lock once this minder has it, and the ports of the one that had it before. The lock is nil if ctx ends first.
func takeCharge(ctx context.Context, dir string) (lock *os.File, _ heldPorts, _ error) {
	lock, err := os.OpenFile(filepath.Join(dir, lockFile), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, nil, err
	}
	ports, fd := heldPorts{}, int(lock.Fd())
	if err = unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) {
		return lock, ports, err
	}
	slog.Info("another gateway runs on this directory, so this one stands by")
	standing, end := context.WithCancel(ctx)
	locked := make(chan error, 1)
	go func() {
		defer end()
		locked <- unix.Flock(fd, unix.LOCK_EX)
	}()
	for pause := time.Duration(0); sleep(standing, pause); pause = copyAgainAfter {
		_ = meetAt(dir, standbyFile, func(at *net.UnixAddr) error { return ports.copyFrom(standing, at) }) // the other may be starting or ending
	}
	if ctx.Err() != nil {
		ports.closeAll()
		return nil, nil, nil
	}
	slog.Warn("the gateway that was in charge has ended, and this one takes over its ports", "ports", len(ports))
	return lock, ports, <-locked
}

// copyFrom takes the ports of the minder in charge, and returns when those have changed.
func (ports heldPorts) copyFrom(ctx context.Context, at *net.UnixAddr) error {
	link, err := net.DialUnix(at.Net, nil, at)
	if err != nil {
		return err
	}
	defer link.Close()
	defer context.AfterFunc(ctx, func() { link.Close() })()
	named := map[string]bool{}
	for address, rights := make([]byte, maxAddressBytes), make([]byte, unix.CmsgSpace(4)); ; {
		n, m, _, _, err := link.ReadMsgUnix(address, rights)
		if err != nil {
			return err
		}
		if port := string(address[:n]); port != signOfLife { // which ends the list
			named[port] = true
			ports.note(port, rights[:m])
			continue
		}
		for held := range ports {
			if !named[held] {
				ports.note(held, nil)
			}
		}
	}
}

// sharedPorts are those of the minder in charge.
type sharedPorts struct {
	mu   sync.Mutex
	held heldPorts
	// standbys have had them all, and are hung up on at the next change.
	standbys []*net.UnixConn
}

func (s *sharedPorts) note(address string, rights []byte) {
	if address == signOfLife {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held.note(address, rights)
	for _, link := range s.standbys {
		link.Close()
	}
	s.standbys = nil
}

func (s *sharedPorts) giveTo(carrier *net.UnixConn) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return errors.Join(s.held.sendTo(carrier), carrier.CloseWrite())
}

func (s *sharedPorts) closeAll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held.closeAll()
}

// serveStandbys gives the ports to each that calls, until the listener is closed.
func (s *sharedPorts) serveStandbys(dir string) (meeting *net.UnixListener, err error) {
	if err := meetAt(dir, standbyFile, func(at *net.UnixAddr) error { meeting, err = listenAt(at); return err }); err != nil {
		return nil, fmt.Errorf("opening the socket for a standby gateway: %w", err)
	}
	go func() {
		for link, err := meeting.AcceptUnix(); err == nil; link, err = meeting.AcceptUnix() {
			s.mu.Lock()
			if s.held.sendTo(link) != nil {
				link.Close()
			}
			_, _ = link.Write([]byte(signOfLife)) // a standby that has ended needs none
			s.standbys = append(s.standbys, link)
			s.mu.Unlock()
		}
	}()
	return meeting, nil
}
