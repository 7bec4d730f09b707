package host

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim/proc"
	"requorum/internal/node/etcddir"
)

const (
	paceEvery = 20 * time.Millisecond
	// A copy that has not grown for abandonAfter was left by a member that ended.
	abandonAfter = 30 * time.Second
)

// toSnapshots leads from a volume to where etcd receives a snapshot, in a file named tmp*.
var toSnapshots = []string{"etcd", "member", "snap"}

// copies counts the snapshots that this host's members receive from their peers, and holds each to
// the world's rate. Members connect to each other directly, so there is no relay to slow down: it
// has the kernel pace the sender's sockets. A sender on another host is left to the real network.
type copies struct {
	host  *host
	bytes atomic.Int64

	mu      sync.Mutex
	in, out map[string]int // copies under way, by machine
}

// A watch is a directory on the way to a volume's snapshots. The machine's own has depth 0.
type watch struct {
	machine fleet.MachineID
	volume  fleet.VolumeID
	path    string
	depth   int
}

func (c *copies) run(ctx context.Context) error {
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return fmt.Errorf("inotify: %w", err)
	}
	events, watches := os.NewFile(uintptr(fd), "inotify"), map[int32]watch{}
	defer context.AfterFunc(ctx, func() { _ = events.Close() })()
	var add func(watch)
	appeared := func(in watch, name string) {
		next := watch{in.machine, in.volume, filepath.Join(in.path, name), in.depth + 1}
		switch {
		case in.depth == 0:
			next.volume = fleet.VolumeID(name)
			add(next)
		case in.depth <= len(toSnapshots) && name == toSnapshots[in.depth-1]:
			add(next)
		case in.depth > len(toSnapshots):
			if copied, _ := filepath.Match(etcddir.Arriving, name); copied { // the pattern is valid
				go c.follow(ctx, next)
			}
		}
	}
	add = func(w watch) {
		id, err := unix.InotifyAddWatch(fd, w.path, unix.IN_CREATE|unix.IN_MOVED_TO|unix.IN_ONLYDIR)
		if err != nil {
			if exists(w.path) {
				slog.Warn("copies into a directory are neither counted nor slowed", "path", w.path, "error", err)
			}
			return
		}
		watches[int32(id)] = w
		if w.depth <= len(toSnapshots) {
			entries, _ := os.ReadDir(w.path) // it may be gone again
			for _, entry := range entries {
				appeared(w, entry.Name())
			}
		}
	}
	for _, n := range c.host.nodes {
		if n.machine.ID != "" {
			add(watch{machine: n.machine.ID, path: c.host.Dir.Machine(n.machine.ID).Volumes()})
		}
	}
	for buffer := make([]byte, 64<<10); ; {
		n, err := events.Read(buffer)
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		for rest := buffer[:n]; len(rest) > 0; {
			event := (*unix.InotifyEvent)(unsafe.Pointer(&rest[0]))
			name := rest[unix.SizeofInotifyEvent:][:event.Len]
			rest = rest[unix.SizeofInotifyEvent+len(name):]
			if w, known := watches[event.Wd]; event.Mask&unix.IN_IGNORED != 0 {
				delete(watches, event.Wd)
			} else if known {
				appeared(w, unix.ByteSliceToString(name))
			}
		}
	}
}

// follow stays with one snapshot until it is complete.
func (c *copies) follow(ctx context.Context, snapshot watch) {
	file, err := os.Open(snapshot.path)
	if err != nil { // it was so small that etcd has already renamed it, once or twice
		dir := filepath.Dir(snapshot.path)
		names, _ := filepath.Glob(filepath.Join(dir, "*.snap.db"))
		for _, name := range append(names, filepath.Join(dir, "db")) {
			if info, err := os.Stat(name); err == nil {
				c.bytes.Add(info.Size())
				return
			}
		}
		return
	}
	defer file.Close()
	var pace *pacer
	for size, grew := int64(0), time.Now(); ctx.Err() == nil && time.Since(grew) < abandonAfter; time.Sleep(paceEvery) {
		arriving := exists(snapshot.path)
		if info, err := file.Stat(); err == nil && info.Size() > size {
			c.bytes.Add(info.Size() - size)
			size, grew = info.Size(), time.Now()
		}
		if rate := c.host.limits.Load().CopyRate; !arriving {
			break
		} else if rate > 0 {
			if pace == nil {
				pace = c.newPacer(snapshot)
			}
			pace.share(rate)
		}
	}
	if pace != nil {
		pace.end()
	}
}

// A pacer slows the connections from a cluster's other members to the one that receives a copy.
type pacer struct {
	*copies
	peers    []proc.Process
	address  string
	from, to string // machines
}

func (c *copies) newPacer(snapshot watch) *pacer {
	var receiver fleet.Address
	text, _ := os.ReadFile(c.host.Dir.Machine(snapshot.machine).Placement(snapshot.volume))
	_ = json.Unmarshal(text, &receiver) // with no placement, no connection matches
	p := &pacer{copies: c, to: string(snapshot.machine)}
	if resolved, err := net.ResolveTCPAddr("tcp4", receiver.Peer); err == nil {
		p.address = resolved.String()
	}
	p.peers, _ = proc.Select(c.host.Dir, func(peer proc.Process) bool {
		return peer.Cluster == string(snapshot.volume.Cluster()) && peer.Machine != p.to
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	c.in[p.to]++
	c.out[p.from]++
	return p
}

// share gives the copy its part of whichever of its two machines is the busier.
func (p *pacer) share(rate float64) {
	p.mu.Lock()
	sharers := p.in[p.to]
	if p.from != "" {
		sharers = max(sharers, p.out[p.from])
	}
	p.mu.Unlock()
	sender := p.limit(uint64(rate) / uint64(sharers))
	p.mu.Lock()
	defer p.mu.Unlock()
	p.out[p.from]--
	p.from = sender
	p.out[p.from]++
}

func (p *pacer) end() {
	p.limit(math.MaxUint64)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.in[p.to]--
	p.out[p.from]--
}

// limit paces each connection to the receiver, and returns the machine whose connection has sent the
// most. It keeps no socket, since that would keep the connection open after its owner's end.
func (p *pacer) limit(bytesPerSecond uint64) (sender string) {
	var most uint64
	for _, peer := range slices.DeleteFunc(slices.Clone(p.peers), func(peer proc.Process) bool { return !peer.Alive() }) {
		sockets, _ := peer.Sockets() // those that it could take
		for _, socket := range sockets {
			remote, _ := unix.Getpeername(socket)
			if to, ok := remote.(*unix.SockaddrInet4); !ok || net.JoinHostPort(net.IP(to.Addr[:]).String(), strconv.Itoa(to.Port)) != p.address {
				continue
			}
			_ = unix.SetsockoptUint64(socket, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, bytesPerSecond) // it may be closing
			if info, err := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Bytes_sent >= most {
				most, sender = info.Bytes_sent, peer.Machine
			}
		}
		closeAll(sockets)
	}
	return sender
}
