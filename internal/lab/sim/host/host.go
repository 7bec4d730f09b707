// Package host runs one host's share of a simulated fleet. It is the storage system for the host's
// volumes, the supervisor of its processes, and the hand that inflicts faults on them.
package host

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim/disk"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/lab/sim/proc"
	"requorum/internal/lab/sim/wire"
	"requorum/internal/lab/world"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// replyTime is how long a host outlives its processes, to say that it has ended them.
const replyTime = 200 * time.Millisecond

// lockPatience outlasts a command that takes the lock only to see whether a host runs.
const lockPatience = 2 * time.Second

type host struct {
	layout.Site
	binary string
	creds  *pki.Credentials
	client *http.Client
	nodes  map[string]*node
	limits atomic.Pointer[world.Limits]
	copies *copies
	// unlimited counts the times that a volume's speed could not be limited.
	unlimited atomic.Int64

	mu         sync.Mutex // guards the rest
	conditions map[string]wire.Condition
	exits      map[string]int
	volumes    map[fleet.VolumeID]*turnstile
	outbound   map[fleet.MachineID]*world.Link

	inflicting sync.Mutex // one fault at a time
	// endLoss returns when the last loss of packets is over. It needs inflicting.
	endLoss func()
}

// A node is a machine, or an operator's machine, on this host.
type node struct {
	layout.Node
	machine layout.Machine // zero for an operator's
	inbound *world.Link
	relay   *relay
	// still is held by whoever changes the node's condition, or acts on what it is.
	still sync.Mutex
	// limited are the volumes whose speed is limited. It needs still.
	limited []fleet.VolumeID
}

// Run runs the site's share until ctx ends or it is told to stop, and then ends all its processes.
// After a crash it adopts those that it finds, and keeps the faults that were in force.
func Run(ctx context.Context, site layout.Site) error {
	lock := site.Dir.HostLock()
	locking, cancel := context.WithTimeout(ctx, lockPatience)
	defer cancel()
	if _, err := lock.TryLockContext(locking, lockPatience/100); errors.Is(err, context.DeadlineExceeded) {
		return fleet.Refuse(fleet.Busy, "the host in %s is already running", site.Dir)
	} else if err != nil {
		return err
	}
	defer lock.Close()
	if err := site.Settle(); err != nil {
		return err
	}
	creds, err := site.Dir.Platform()
	if err != nil {
		return err
	}
	h, err := open(site, creds)
	if err != nil {
		return err
	}
	inherited, err := proc.Scan(site.Dir)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", site.HostAddr(site.Self))
	if err != nil {
		return err
	}
	defer listener.Close()
	if err := h.checkReach(listener); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	for _, n := range h.nodes {
		if n.relay != nil {
			group.Go(func() error { return n.relay.run(ctx) })
		}
	}
	group.Go(func() error { return h.copies.run(ctx) })
	supervising, dismiss := context.WithCancel(ctx)
	defer dismiss()
	dismissed := make(chan struct{})
	group.Go(func() error {
		defer close(dismissed)
		return h.supervise(supervising)
	})
	mux := h.routes()
	wire.Stop.Handle(mux, func(context.Context, rpc.None) (rpc.None, error) {
		dismiss()
		<-dismissed
		defer time.AfterFunc(replyTime, stop)
		return rpc.None{}, Shutdown(site.Dir)
	})
	group.Go(func() error { return rpc.Serve(ctx, listener, creds, mux) })
	if err = group.Wait(); err != nil && len(inherited) > 0 {
		return err // as after a crash, what runs is left for the next host
	}
	return errors.Join(err, Shutdown(site.Dir))
}

// Shutdown ends every process in a host's directory but the caller, and forgets the faults.
func Shutdown(dir layout.Dir) error {
	if err := proc.KillAll(dir, func(proc.Process) bool { return true }); err != nil {
		return err
	}
	disk.RemoveLimits(limitPrefix(dir))
	return os.RemoveAll(dir.Faults())
}

func open(site layout.Site, creds *pki.Credentials) (*host, error) {
	h := &host{
		Site: site, creds: creds, client: rpc.NewClient(creds, pki.Platform), nodes: map[string]*node{},
		conditions: map[string]wire.Condition{}, exits: map[string]int{},
		volumes: map[fleet.VolumeID]*turnstile{}, outbound: map[fleet.MachineID]*world.Link{},
	}
	h.limits.Store(&world.Limits{})
	h.copies = &copies{host: h, in: map[string]int{}, out: map[string]int{}}
	var err error
	if h.binary, err = os.Executable(); err != nil {
		return nil, err
	}
	if err := layout.Read(site.Dir.Faults(), &h.conditions); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for _, n := range site.Nodes() {
		if n.Host == site.Self {
			h.nodes[n.Name] = &node{Node: n, inbound: world.NewLink()}
		}
	}
	for _, m := range site.Machines {
		if n := h.nodes[string(m.ID)]; n != nil {
			n.machine, n.relay = m, newRelay(site, m)
		}
	}
	if err := h.prepareDisks(); err != nil {
		return nil, fmt.Errorf("prepare the disks: %w", err)
	}
	return h, nil
}

// checkReach refuses a host whose own name leads to loopback while the others' don't, as it does in
// Debian's default /etc/hosts. Everything here would listen where nobody else can connect.
func (h *host) checkReach(listener net.Listener) error {
	if !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		return nil
	}
	for _, other := range h.Hosts[:min(2, len(h.Hosts))] {
		if at, err := net.ResolveTCPAddr("tcp", other.Addr()); err == nil && !at.IP.IsLoopback() {
			return fleet.Refuse(fleet.Invalid, "here %s is %s, which %s can't reach: correct /etc/hosts, or lay the fleet out with IP addresses", h.Self, listener.Addr(), other.Host)
		}
	}
	return nil
}

func (h *host) routes() *http.ServeMux {
	mux := http.NewServeMux()
	h.serveVolumes(mux)
	wire.Inflict.Handle(mux, h.inflict)
	started := time.Now().UnixNano()
	wire.Poll.Handle(mux, func(_ context.Context, limits *world.Limits) (wire.HostState, error) {
		if limits != nil {
			h.limits.Store(limits)
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		return wire.HostState{
			Dir: string(h.Dir), Conditions: maps.Clone(h.conditions), Exits: maps.Clone(h.exits),
			BytesCopied: h.copies.bytes.Load(), Started: started, Unlimited: h.unlimited.Load(),
		}, nil
	})
	wire.Ps.Handle(mux, func(context.Context, rpc.None) ([]proc.Process, error) {
		all, err := proc.List(h.Site)
		return append(all, proc.Process{Role: proc.Host, Name: proc.Host, PID: os.Getpid(), Host: h.Self}), err
	})
	return mux
}

func (h *host) condition(n *node) wire.Condition {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.conditions[n.Name]
}
