package contender

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/drill/traffic"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/tcp"
)

const (
	// A script repeats a step every retryEvery, with attemptTimeout for each try, for up to patience.
	retryEvery     = 20 * time.Millisecond
	attemptTimeout = time.Second
	patience       = 15 * time.Minute
	defaultQuota   = 16 << 30
	// crowded is the number of clusters above which members get two cores each, as Requorum's idle
	// ones do. Hundreds of Go runtimes with every core would measure the kernel's scheduler.
	crowded = 8
	// loopback is where connections between local addresses come from. etcd checks that against the
	// peer's certificate.
	loopback = "127.0.0.1"
)

// member is a volume and the stock etcd on it. One goroutine at a time works on it.
type member struct {
	volume fleet.VolumeID
	// machine is where it is or is going. from is the dead one that it must be detached from.
	machine, from fleet.MachineID
	address       fleet.Address
	peerURL       string
	// helps is set if moving it brings its cluster closer to being writable.
	helps bool
	// follow, if set, points its peer URL at its present address.
	follow func(peer string)
	client *clientv3.Client
	kill   func()
	exited chan struct{}
}

type cluster struct {
	*Contender
	spec     fleet.Spec
	endpoint string
	tls      *tls.Config
	// tenant has the files of tls.
	tenant  pki.Dir
	serial  uint32
	members []*member
	backup  fleet.Backup
	// order is its place among the clusters of one urgency.
	order int

	// Guarded by queue.mu: how many more members it needs to be writable, and its moves.
	need  int
	moves []*move

	// Guarded by Contender.mu.
	state     message.State
	voters    int
	twoVoters time.Time
	clients   []*clientv3.Client
}

func (c *cluster) newMember(within string) (m *member, err error) {
	c.serial++
	m = &member{volume: fleet.NewVolumeID(c.spec.Name, c.serial)}
	m.machine, err = c.place(within)
	return m, err
}

// count records a change in the number of voters that are running.
func (c *cluster) count(change int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch c.voters += change; {
	case c.voters >= c.spec.Members:
		c.state = message.Healthy
	case c.state != message.Creating:
		c.state = message.Degraded
	}
}

func (c *cluster) hangUp() {
	for _, client := range c.clients {
		_ = client.Close() // reports only that it was cancelled
	}
}

// all does something to each member at once.
func all[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, item := range items {
		group.Go(func() error { return do(ctx, item) })
	}
	return group.Wait()
}

// until repeats a step until it succeeds.
func until(ctx context.Context, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := step(attempt)
		cancel()
		if err == nil || errors.Is(err, errExited) || !pause(ctx, retryEvery) {
			return err
		}
	}
}

var errExited = errors.New("etcd has exited")

func (c *cluster) build(ctx context.Context) error {
	creds, err := c.issue(string(c.spec.Name), pki.Identity{Role: pki.Tenant, Name: string(c.spec.Name)})
	if err != nil {
		return err
	}
	c.tls, c.tenant = creds.Client(pki.Member), c.credentialsOf(string(c.spec.Name))
	if c.endpoint, err = c.queue.scheduler.Endpoint(ctx, c.spec.Name); err != nil {
		return err
	}
	err = all(ctx, c.members, func(ctx context.Context, m *member) error {
		for _, verb := range []scheduling.Verb{scheduling.Create, scheduling.Attach, scheduling.Start} {
			v, err := do(ctx, c.queue.scheduler, scheduling.Call{Verb: verb, Volume: m.volume, Machine: m.machine}, func() {})
			m.address = v.Address
			if err != nil {
				return err
			}
		}
		m.peerURL = m.address.PeerURL()
		if c.kind == Reattach {
			return c.follower(m)
		}
		return nil
	})
	if err != nil {
		return err
	}
	peers := initialCluster(c.members)
	return all(ctx, c.members, func(ctx context.Context, m *member) error { return c.serve(ctx, m, settings{Peers: peers}) })
}

// follower gives a member a peer URL that follows it from machine to machine, at once.
func (c *cluster) follower(m *member) error {
	listener, err := net.Listen("tcp", loopback+":0")
	if err != nil {
		return err
	}
	var (
		mu     sync.Mutex
		target string
		stay   context.Context
		leave  = func() {}
	)
	m.peerURL, m.follow = "https://"+listener.Addr().String(), func(peer string) {
		mu.Lock()
		defer mu.Unlock()
		leave()
		target = peer
		stay, leave = context.WithCancel(c.life)
	}
	m.follow(m.address.Peer)
	c.work.Go(func() {
		tcp.Serve(c.life, listener, func(conn net.Conn) {
			defer conn.Close()
			mu.Lock()
			ctx, peer := stay, target
			mu.Unlock()
			if onward, err := new(net.Dialer).DialContext(ctx, "tcp", peer); err == nil {
				tcp.Join(ctx, conn, onward)
			}
		})
	})
	return nil
}

func (c *cluster) volumeDir(m *member) string { return c.fleet.MachineDir(m.machine).Volume(m.volume) }

// bytes is the size of its first member's database, which a script would know from its monitoring.
func (c *cluster) bytes() int64 {
	info, err := os.Stat(datadir.ToBackendFileName(volume.DataDir(c.volumeDir(c.members[0]))))
	if err != nil {
		return 0 // it was lost
	}
	return info.Size()
}

// launch starts etcd on a volume that is placed.
func (c *cluster) launch(m *member, s settings) error {
	// Both addresses are the scheduler's.
	host, _, _ := net.SplitHostPort(m.address.Client)
	gateway, _, _ := net.SplitHostPort(c.endpoint)
	creds, err := c.issue(string(m.volume), pki.Identity{Role: pki.Member, Name: string(c.spec.Name)}, host, gateway, loopback)
	if err != nil {
		return err
	}
	s.Name, s.Address, s.PeerURL, s.Credentials = m.volume, m.address, m.peerURL, creds.Dir
	s.Peers, s.Quota = cmp.Or(s.Peers, initialCluster([]*member{m})), cmp.Or(c.spec.Tuning.QuotaBytes, defaultQuota)
	config, err := json.Marshal(s)
	if err != nil {
		return err
	}
	log, err := os.OpenFile(filepath.Join(c.dir, string(m.volume)+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	if m.client, err = traffic.Dial([]string{m.address.ClientURL()}, c.tls); err != nil {
		return err
	}
	c.mu.Lock()
	c.clients = append(c.clients, m.client)
	c.mu.Unlock()
	cmd := exec.Command(c.binary, "drill", "member", "--volume", c.volumeDir(m), "--config", string(config))
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Setsid: true}
	if len(c.clusters) > crowded {
		cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	c.fail(c.fleet.RunsOn(m.machine, cmd.Process.Pid))
	exited := make(chan struct{})
	go func() { _ = cmd.Wait(); close(exited) }() // its log has the cause
	m.exited, m.kill = exited, func() { _ = cmd.Process.Kill(); <-exited }
	return nil
}

func (m *member) alive() error {
	select {
	case <-m.exited:
		return fmt.Errorf("%s: %w", m.volume, errExited)
	default:
		return nil
	}
}

// serve starts a voter, and waits until it has a leader and answers.
func (c *cluster) serve(ctx context.Context, m *member, s settings) error {
	if err := c.launch(m, s); err != nil {
		return err
	}
	err := until(ctx, func(ctx context.Context) error {
		ready, err := api.Ready.Call(ctx, c.control, m.address.Control, api.ReadyRequest{Cluster: c.spec.Name, Wait: attemptTimeout / 2})
		if err == nil && !ready {
			err = fmt.Errorf("%s has no leader", m.volume)
		}
		return cmp.Or(m.alive(), err)
	})
	if err == nil {
		c.count(+1)
	}
	return err
}

// wipe stops a surviving member and empties its volume. The files are unlinked in the background.
func (c *cluster) wipe(m *member) error {
	m.kill()
	trash := filepath.Join(c.volumeDir(m), "wiped")
	if err := os.Rename(volume.DataDir(c.volumeDir(m)), trash); err != nil {
		return err
	}
	c.work.Go(func() { c.fail(os.RemoveAll(trash)) })
	return nil
}
