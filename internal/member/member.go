package member

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"requorum/internal/api"
	"requorum/internal/etcddir"
	"requorum/internal/fleet"
	"requorum/internal/member/gate"
	"requorum/internal/pki"
	"requorum/internal/rpc"
	"requorum/internal/volume"
)

// lockWait is how long the agent, or a killed process, may take to let go of the volume.
const lockWait = 5 * time.Second

type member struct {
	Config
	creds   *pki.Credentials
	lock    *volume.Lock
	logDir  os.FileInfo
	notes   *notes
	peers   *http.Client
	node    *node
	lessor  *tenantLessor
	gate    *gate.Gate
	disk    disk
	pulse   pulse
	formers formers
	// booted is closed when node may be used.
	booted    chan struct{}
	proposing atomic.Bool
}

// Run serves as the member until ctx ends or the member can't go on. It must be the whole work of
// its process, which must exit when it returns: etcd is built to crash, and is not stopped.
func Run(ctx context.Context, c Config) error {
	// The process starts after its volume was attached, and after every seal that its generation
	// rests on. By this time, no proof of quorum from before those counts any more.
	settled := api.Now().Add(gate.Window)
	beatWithNeighbours(c.Volume)
	m, err := open(c)
	if err != nil {
		return err
	}
	m.gate = gate.New(m.node, settled)
	m.gate.Rule(m.notes.ruling)
	control, err1 := net.Listen("tcp", c.Address.Control)
	clients, err2 := net.Listen("tcp", c.Address.Client)
	peers, err3 := rpc.ListenForRaft(ctx, c.Address.Peer, rpc.RaftTimeout)
	if err := errors.Join(err1, err2, err3); err != nil {
		return err
	}
	life, end := context.WithCancelCause(ctx)
	defer end(nil)
	go func() { end(rpc.Serve(life, control, m.creds, m.controlCalls())) }()
	go func() {
		if err := m.boot(life, settled); err != nil {
			end(err)
			return
		}
		go func() { end(m.serveClients(life, clients)) }()
		go func() { end(m.servePeers(peers)) }()
		go func() { end(m.followDisk(life)) }()
		go m.followRaft(life)
		go m.renewLease(life)
		go m.holdTenantLeases(life)
		go m.boundReplay(life)
		go scaleProcs(life)
		close(m.booted)
		m.gate.Wake()
		<-m.node.StoppingNotify()
		end(errors.New("etcd stopped: the member was removed from its cluster"))
	}()
	<-life.Done()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(life)
}

// open takes the volume, if it is exactly the one that the agent checked.
func open(c Config) (*member, error) {
	creds, err := pki.Load(c.Credentials)
	if err != nil {
		return nil, err
	}
	if want := c.holder(pki.Member); creds.Identity != want {
		return nil, fleet.Refuse(fleet.Denied, "the certificate in %s is for %s, not %s", c.Credentials, creds.Identity, want)
	}
	lock, err := volume.Hold(c.Volume, c.Identity)
	for deadline := time.Now().Add(lockWait); fleet.ReasonOf(err) == fleet.Busy && time.Now().Before(deadline); {
		time.Sleep(firstPoll)
		lock, err = volume.Hold(c.Volume, c.Identity)
	}
	if err != nil {
		return nil, err
	}
	manifest, refusal := volume.Read(c.Volume)
	if refusal != nil {
		return nil, refusal
	}
	if manifest.Starts != c.Starts {
		return nil, fleet.Refuse(fleet.Mismatch, "the volume's start counter is %d, not %d", manifest.Starts, c.Starts)
	}
	// Without a log, etcd would make a new and empty cluster.
	owner, err := etcddir.Owner(c.dataDir())
	if err != nil {
		return nil, err
	}
	if want := etcddir.IDsOf(c.Identity); owner != want {
		return nil, fleet.Refuse(fleet.Foreign, "the log is of member %s in cluster %x, not %s in %x", owner.Member, owner.Cluster, want.Member, want.Cluster)
	}
	logDir, err := os.Stat(datadir.ToWALDir(c.dataDir()))
	if err != nil {
		return nil, err
	}
	notes, err := readNotes(c.Volume, c.Identity)
	if err != nil {
		return nil, err
	}
	return &member{
		Config: c, creds: creds, lock: lock, logDir: logDir, notes: notes, formers: formers{kept: api.Now()},
		peers: rpc.NewClient(creds, pki.Member), node: &node{self: c.Identity.Member}, booted: make(chan struct{}),
	}, nil
}

// boot starts etcd, and returns when it has its log's membership and, as a sole voter, leads.
func (m *member) boot(ctx context.Context, settled api.Uptime) error {
	var databaseBytes int64
	if db, err := os.Stat(datadir.ToBackendFileName(m.dataDir())); err == nil {
		databaseBytes = db.Size()
	}
	config, err := m.etcdConfig(databaseBytes)
	if err != nil {
		return err
	}
	hurry(databaseBytes)
	if m.node.EtcdServer, err = etcdserver.NewServer(config); err != nil {
		return fmt.Errorf("booting etcd: %w", err)
	}
	m.lessor = interposeLessor(m.node.EtcdServer)
	if m.notes.ranBefore {
		// Its earlier process may be alive on another machine, lending heartbeats to an old leader.
		time.Sleep(settled.Sub(api.Now()))
	} else if err := m.notes.markStarted(); err != nil {
		return err
	}
	m.node.Start()
	return m.node.settle(ctx)
}

func (m *member) isBooted() bool {
	select {
	case <-m.booted:
		return true
	default:
		return false
	}
}

// expect refuses a call meant for another member, since addresses are reused.
func (m *member) expect(id fleet.Identity) error {
	if id != m.Identity {
		return fleet.Refuse(fleet.Mismatch, "this is member %s on volume %s, not %s on %s", m.Identity.Member, m.Identity.Volume, id.Member, id.Volume)
	}
	return nil
}

// expectBooted is expect for a call that needs etcd.
func (m *member) expectBooted(id fleet.Identity) error {
	if err := m.expect(id); err != nil {
		return err
	}
	if !m.isBooted() {
		return fleet.Refuse(fleet.Busy, "member %s is still booting", id.Member)
	}
	return nil
}

func (c Config) dataDir() string { return volume.DataDir(c.Volume) }

// holder is the identity of this cluster's members or of its tenant.
func (c Config) holder(role pki.Role) pki.Identity {
	if role == pki.Tenant {
		return pki.TenantOf(c.Identity.Volume.Cluster(), c.Identity.UID)
	}
	return pki.Identity{Role: role, Name: string(c.Identity.Volume.Cluster())}
}
