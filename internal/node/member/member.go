package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"requorum/internal/core/fleet"
	"requorum/internal/durable/budget"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/livegate"
	"requorum/internal/node/liveintake"
	"requorum/internal/node/member/leases"
	"requorum/internal/node/member/logins"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/member/relay"
	"requorum/internal/node/pace"
	"requorum/internal/node/sums"
	"requorum/internal/node/threads"
	"requorum/internal/node/volume"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// lockWait is how long the agent, or a killed process, may take to let go of the volume.
const lockWait = 5 * time.Second

// ErrRemoved ends a member that has learnt of its own removal.
var ErrRemoved = errors.New("etcd stopped: the member was removed from its cluster")

// ExitRemoved is the exit status for ErrRemoved. The agent goes by it, since any goroutine may have the log's last line.
const ExitRemoved = 4

type member struct {
	// Config.Identity is the one that it started with. The node has the current one.
	Config
	creds  *pki.Credentials
	lock   *volume.Lock
	logDir os.FileInfo
	notes  *notes
	others peering.Others
	node   *node
	leases *leases.Leases
	logins *logins.Logins
	gate   *livegate.Gate
	intake *liveintake.Port
	disk   disk
	pulse  pulse
	aside  aside
	// heir is that of the last will that an operator has named.
	heir atomic.Pointer[fleet.Identity]
	// changing is held to change the manifest, and what follows from it. Nothing waits under it but for the volume.
	changing sync.Mutex
	manifest atomic.Pointer[volume.Manifest]
	carrying *carrying
	// log is set once etcd has read it, before Raft runs.
	log       atomic.Pointer[mirroredLog]
	keepers   *http.Client
	peerConns connections
	clients   atomic.Pointer[clientServers]
	ending    endingCertificate
	clientCA  clientCA
	// latency is the last that it reported, but for the wait for a long entry.
	latency atomic.Int64
	// calls counts the tenant's that are under way.
	calls  atomic.Int64
	alarm  atomic.Bool
	seeing sync.Mutex
	// booted is closed when node may be used.
	booted    chan struct{}
	proposing atomic.Bool
	upkeep    upkeep
	growth    growth
	replies   *replies
	filling   filling
	scrubs    scrubs
	// refused is the api.Uptime at which it last refused a snapshot.
	refused atomic.Int64
}

// Run serves as the member until it can't go on, or ctx ends and it has moved its clients off. It must be the whole work of
// its process, which must exit when it returns: etcd is built to crash, and is not stopped.
func Run(ctx context.Context, c Config) error {
	threads.Sharpen()
	pace.BeatWithNeighbours(c.Volume)
	if dir := c.machineDir(); dir != "" {
		budget.Join(dir)
	}
	m, err := open(c)
	if err != nil {
		return err
	}
	return m.run(ctx)
}

func (m *member) run(ctx context.Context) error {
	m.gate, m.node.port.matcher = livegate.New(m.node), newMatcher(m)
	m.node.copy = relay.Copy{Member: forParts{m}, Gate: m.gate, Identity: m.Identity, Volume: m.Volume}
	control, err1 := net.Listen("tcp", m.Address.Control)
	clients, err2 := net.Listen("tcp", m.Address.Client)
	peers, err3 := rpc.ListenForRaft(ctx, m.Address.Peer, rpc.RaftTimeout)
	if err := errors.Join(err1, err2, err3); err != nil {
		return err
	}
	life, end := context.WithCancelCause(context.WithoutCancel(ctx))
	defer end(nil)
	go func() { end(rpc.Serve(life, control, m.creds, m.controlCalls())) }()
	go func() {
		if err := m.boot(life); err != nil {
			end(err)
			return
		}
		go func() { end(m.serveClients(life, clients)) }()
		go func() { end(m.servePeers(life, peers)) }()
		go func() { end(m.followDisk(life)) }()
		go m.followRaft(life)
		go m.proposeAgain(life)
		go m.keepContact(life)
		go m.watchWaits(life)
		go m.logins.Share(life)
		go m.commitOften(life)
		go m.announceLaps(life)
		go m.renewLease(life)
		m.node.standby.run(func() { m.mindStandby(life) })
		go m.leases.Run(life)
		go m.boundReplay(life)
		go m.releaseLog(life)
		go m.compareCopies(life)
		go m.node.port.matcher.run(life)
		go m.watchRoom(life)
		go m.retimeIfIdle(life)
		go m.stepAsideIfSlow(life)
		go m.cancelDowngrade(life)
		go cores.Fit(life)
		close(m.booted)
		m.seeStanding()
		<-m.node.StoppingNotify()
		end(ErrRemoved)
	}()
	select {
	case <-life.Done():
		return context.Cause(life)
	case <-ctx.Done():
		m.stop(life)
		if m.isBooted() {
			m.logins.Leave(life)
		}
		return nil
	}
}

// open takes the volume, if it is exactly the one that the agent checked.
func open(c Config) (*member, error) {
	creds, err := pki.Load(c.Credentials)
	if err != nil {
		return nil, err
	}
	creds.TurnAway(pki.ParseRevoked(c.Revoked))
	if want := c.holder(pki.Member); creds.Identity != want {
		return nil, fleet.Refuse(fleet.Denied, "the certificate in %s is for %s, not %s", c.Credentials, creds.Identity, want)
	}
	lock, err := volume.Hold(c.Volume, c.Identity)
	for deadline := time.Now().Add(lockWait); fleet.ReasonOf(err) == fleet.Busy && time.Now().Before(deadline); {
		time.Sleep(pace.FirstPoll)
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
	owner, err := walfile.Owner(c.dataDir())
	if err != nil {
		return nil, err
	}
	if want := walfile.IDsOf(c.Identity); owner != want {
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
	m := &member{
		Config: c, creds: creds, lock: lock, logDir: logDir, notes: notes,
		node: &node{barredByNotes: notes.barred()}, booted: make(chan struct{}),
		keepers: rpc.NewLinkClient(creds, pki.Agent), replies: newReplies(),
	}
	m.aside.doubt = make(chan struct{}, 1)
	m.node.port.ticks.wakes.doubt, m.node.port.ticks.wakes.long = m.aside.doubt, lateWake
	m.manifest.Store(&manifest)
	m.node.port.share.open()
	m.node.port.laps.ended = make(chan struct{}, 1)
	m.others = peering.Others{Client: rpc.NewClient(creds, pki.Member), Self: m.node.identity, Membership: m.node.membership}
	m.node.self.Store(&c.Identity)
	if err := m.node.standby.open(c.Volume); err != nil {
		return nil, err
	}
	m.node.limiter = liveintake.NewLimiter(c.Limits)
	return m, m.trustClients(c.ClientCA)
}

// boot starts etcd, and returns when it has its log's membership and, as a sole voter, leads.
func (m *member) boot(ctx context.Context) error {
	var databaseBytes int64
	if db, err := os.Stat(datadir.ToBackendFileName(m.dataDir())); err == nil {
		databaseBytes = db.Size()
	}
	config, err := m.etcdConfig(databaseBytes)
	if err != nil {
		return err
	}
	if m.intake, err = liveintake.New(int64(config.MaxRequestBytesWithOverhead()), m.node.limiter); err != nil {
		return err
	}
	prometheus.MustRegister(m.node.port.share.metric(), m.intake, m.node.limiter)
	if err := etcddir.DropLeftovers(m.dataDir()); err != nil {
		return err
	}
	m.node.sums = &sums.Guard{
		Fail: m.giveUp, Admit: m.admitSnapshot, Cramped: m.cramped, Installing: m.filling.keepPages,
		PaceSweep: m.paceSweeps(), WritePages: m.node.port.writePages,
		NewStore: m.newStore, IndexDir: walfile.Locate(m.dataDir()).Index(), Alone: true,
	}
	readAll := skipOldLog(walfile.Locate(m.dataDir()))
	m.node.EtcdServer, err = m.node.sums.NewServer(config)
	if readAll(); err != nil {
		return fmt.Errorf("booting etcd: %w", err)
	}
	if err := etcddir.DropLeftovers(m.dataDir()); err != nil { // this boot may have repaired the log
		return err
	}
	etcdhooks.SecurePeerCalls(m.node.EtcdServer, m.creds.SecurePeers)
	m.interposeParts()
	m.answerPolls()
	if err := m.alignMirrors(ctx); err != nil {
		return err
	}
	m.disk.log = m.log.Load()
	if err := m.disk.log.held.holdEarlier(m.dataDir(), logNow()); err != nil {
		slog.Warn("the earlier log could not be held for the archive", "err", err)
	}
	m.node.start(m.disk.log.set, m.creds)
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
	if own := m.node.identity(); id != own {
		return fleet.Refuse(fleet.Mismatch, "this is member %s on volume %s in generation %d, not %s on %s in %d", own.Member, own.Volume, own.Generation(), id.Member, id.Volume, id.Generation())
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
	return pki.MemberOf(c.Identity.Volume.Cluster(), c.Identity.UID)
}
