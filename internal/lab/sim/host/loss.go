package host

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"requorum/internal/lab/sim/proc"
)

// refilterEvery is how long a new connection may go without loss.
const refilterEvery = 100 * time.Millisecond

// losePackets has the kernel drop a share of the packets between the targets and everything else, for a time.
// It replaces any earlier loss, and needs inflicting.
func (h *host) losePackets(hit targets, percent int, lasting time.Duration) error {
	if h.endLoss != nil {
		h.endLoss()
	}
	if err := h.filterSockets(hit, percent); err != nil || percent == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), lasting)
	ended := make(chan struct{})
	h.endLoss = func() { cancel(); <-ended }
	go func() {
		defer close(ended)
		for percent > 0 {
			select {
			case <-time.After(refilterEvery):
			case <-ctx.Done():
				percent = 0
			}
			if err := h.filterSockets(hit, percent); err != nil {
				slog.Warn("the loss of packets is not as it should be", "percent", percent, "error", err)
			}
		}
	}()
	return nil
}

// filterSockets puts a filter on each end of a connection that leaves the targets, and takes it off every other.
// A client's socket is not the fleet's, so only the packets that it sends are lost.
func (h *host) filterSockets(hit targets, percent int) error {
	all, err := proc.Scan(h.Dir)
	type socket struct {
		fd            int
		local, remote netip.AddrPort
		inside        bool
	}
	var sockets []socket
	inside := map[[2]netip.AddrPort]bool{}
	// The host has the relays. It comes first, since it then has a copy of every socket.
	for _, p := range append([]proc.Process{proc.Track(proc.Process{}, unix.Getpid())}, all...) {
		taken, failed := p.Sockets()
		defer closeAll(taken)
		err = errors.Join(err, failed)
		for _, fd := range taken {
			s := socket{fd, addressOf(unix.Getsockname(fd)), addressOf(unix.Getpeername(fd)), hit.run(p)}
			sockets, inside[[2]netip.AddrPort{s.local, s.remote}] = append(sockets, s), s.inside
		}
	}
	for _, s := range sockets {
		if percent == 0 || !s.remote.IsValid() || s.inside == inside[[2]netip.AddrPort{s.remote, s.local}] {
			_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) // most have none
		} else if failed := dropShare(s.fd, percent); failed != nil {
			return fmt.Errorf("filter a socket: %w", failed)
		}
	}
	return err
}

// addressOf is not valid for the other end of a socket that has none.
func addressOf(address unix.Sockaddr, _ error) netip.AddrPort {
	switch a := address.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(a.Addr), uint16(a.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(a.Addr).Unmap(), uint16(a.Port))
	}
	return netip.AddrPort{}
}

// dropShare makes a socket lose packets at random as they arrive.
func dropShare(fd, percent int) error {
	const random = 0xfffff000 + 56 // SKF_AD_OFF + SKF_AD_RANDOM
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: random},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: 100},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: uint32(percent), Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0xffffffff},
	}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}
