// Package operator is the reconciler: it looks at clusters, asks the planner, and carries out the
// steps in the order that admission allows. It decides nothing about safety itself.
package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/control/admin"
	"requorum/internal/control/adopter"
	"requorum/internal/control/ledger"
	"requorum/internal/control/meter"
	"requorum/internal/control/standbys"
	"requorum/internal/control/upgrade"
	"requorum/internal/core/detect"
	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/api"
	"requorum/internal/wire/beat"
	"requorum/internal/wire/kernel"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/reporting"
	"requorum/internal/wire/rpc"
)

// DefaultSuspectAfter is how long a machine may be silent before its volumes can be taken from it.
var DefaultSuspectAfter = detect.Default.SilentAfter

// metricsPort is the offset from the operator's own port. The ledger has the one between.
const metricsPort = 2

// How long an unused connection is kept. There are many more members than agents, and most are asked
// only for a comparison: kept as long, their connections would be half of an operator's memory.
const agentIdle, memberIdle = time.Minute, 4 * time.Second

// Config is one replica's settings.
type Config struct {
	// State is the replica's own directory.
	State       string
	Credentials *pki.Credentials
	Authority   *pki.Authority
	// Peers has every replica's host:port, this one's too.
	Peers map[fleet.OperatorID]string
	// Zones has their first zones.
	Zones     fleet.OperatorZones
	Scheduler orchestrator.Scheduler
	// Bind, if set, is the host to listen on in place of the one in Peers.
	Bind string
	// Agents and Members are the clients that reach them.
	Agents, Members *http.Client
	// Lines gets the lines that agents open. Agents should use them.
	Lines *rpc.Lines
	// Front, if set, stands before the handler of the calls that the replica answers, and FrontReports
	// before the reports on those lines.
	FrontReports func(context.Context, fleet.MachineID, api.Report) error
	Front        func(http.Handler) http.Handler
	// Removed, if set, lists the agents that the platform has shut out.
	Removed      func() pki.Revoked
	Lease        time.Duration
	Clocks       fleet.Clocks
	SuspectAfter time.Duration
	Backups      Backups
	// Installation tells the fleet from copies of it, of which only one may write to the backup store.
	Installation string

	// These turn one mechanism off each, to measure what it is worth. None affects safety.
	NoAdmission, NoShares, NoWills, Cold bool
}

// Resident is a Scheduler that runs inside the operator, and keeps its records in the ledger.
type Resident interface {
	Mount(*http.ServeMux)
	Run(context.Context, orchestrator.Table)
	// NoteSigned is told of each renewal, and Expired lists the machines whose certificates have run out.
	NoteSigned(pki.Signed)
	Expired() []fleet.MachineID
}

// Clients returns clients for agents and for members that leave half of the process's open files for
// the agents' own connections and the ledger, which stops if it can't open its log.
func Clients(creds *pki.Credentials) (agents, members *http.Client, _ error) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return nil, nil, err
	}
	limit := int(min(files.Cur, math.MaxInt32))
	return rpc.NewBoundedClient(creds, pki.Agent, limit/3, agentIdle), rpc.NewBoundedClient(creds, pki.Member, limit/8, memberIdle), nil
}

// Operator is one running replica.
type Operator struct {
	Config
	id        fleet.OperatorID
	store     *ledger.Store
	backups   *backup.Store
	inventory *inventory
	hints     *hints
	listener  *listener
	peers     *peers
	queues    *queues
	crew      *crew
	heralds   *heralds
	wardens   wardens
	releases  upgrade.Watch
	visits    visits
	adopter   atomic.Pointer[adopter.Adopter]
	standbys  atomic.Pointer[standbys.Steward]
	moved     atomic.Pointer[fleet.OperatorZones]
	line      atomic.Pointer[repairLine]

	backupTurns backupTurns
	bridges     bridges
	standIns    standIns
	mendings    mendings
	// lateBackups and failedTrials are those of the whole fleet.
	failedTrials atomic.Pointer[[]backup.Cluster]
	lateBackups  atomic.Pointer[map[fleet.ClusterUID]time.Duration]

	callers admin.Callers
}

// Run runs a replica until ctx ends.
func Run(ctx context.Context, cfg Config) error {
	o := &Operator{Config: cfg, id: fleet.OperatorID(cfg.Credentials.Identity.Name)}
	var err error
	if o.backups, err = backup.Open(ctx, cfg.Backups.URL); err != nil {
		return err
	}
	defer o.backups.Close()
	o.backups.WriteAs(cfg.Credentials.Fleet, cfg.Installation)
	o.readZones()
	o.backupTurns.Backups, o.backupTurns.running = cfg.Backups, map[fleet.ClusterUID]bool{}
	calls, metrics, err := o.listen()
	if err != nil {
		return err
	}
	o.store, err = ledger.Start(ctx, ledger.Config{
		Dir: filepath.Join(cfg.State, "ledger"), Credentials: cfg.Credentials, Peers: cfg.Peers, Zones: cfg.Zones, Bind: cfg.Bind, Scheduler: cfg.Scheduler, Lease: cfg.Lease,
		Backups: o.backups, Authority: cfg.Authority,
	})
	if err != nil {
		return errors.Join(err, calls.Close(), metrics.Close())
	}
	defer o.store.Close()

	group, ctx := errgroup.WithContext(ctx)
	o.releases = upgrade.Watch{Self: o.id, Peers: cfg.Peers, Ledger: o.store, Scheduler: cfg.Scheduler, Agents: cfg.Agents, Operators: rpc.NewClient(cfg.Credentials, pki.Operator)}
	o.crew, o.heralds = newCrew(ctx, o), newHeralds(o)
	o.inventory = newInventory(cfg.Scheduler, o.store.Each, o.crew.wake)
	o.inventory.shown = o.store.ObserveVolumes
	o.hints = newHints(o, o.store.Observe)
	o.peers, o.wardens.o = newPeers(o), o
	o.listener = newListener(o)
	o.store.Heed(o.listener.holderDown)
	o.store.HeedMissed(o.listener.operatorMissed)
	o.queues = newQueues(o.peers.rivals, cfg.NoAdmission)
	o.store.OnChange(o.heralds.noteChange)
	o.store.OnChange(o.crew.nudge)
	go o.keepBooking(ctx)
	go o.keepLine(ctx)

	mux := http.NewServeMux()
	cfg.Lines.NameOf, cfg.Lines.StuckAfter = o.inventory.machineAt, 4*api.ReportEvery
	reports := &reporting.Receiver{Take: o.takeReport, Lines: cfg.Lines, Front: o.admitReport}
	reports.Mount(mux)
	o.releases.Mount(mux)
	api.RenewLease.Handle(mux, o.grantLease)
	api.RaiseLeaseBound.Handle(mux, o.raiseLeaseBound)
	api.JudgeMirrors.Handle(mux, o.judgeMirrors)
	api.JudgeExpected.Handle(mux, o.judgeExpected)
	api.SignCertificate.Handle(mux, o.sign)
	api.ExtendCertificate.Handle(mux, o.extend)
	api.Heartbeat.Handle(mux, o.peers.pulse)
	api.TellSilent.Handle(mux, o.listener.takeFinding)
	api.TellDoubts.Handle(mux, o.listener.takeDoubts)
	api.FindNeighbours.Handle(mux, o.findNeighbours)
	api.AskFloors.Handle(mux, o.hints.tellFloors)
	api.AskLateBackups.Handle(mux, o.tellLateBackups)
	access := &storeAccess{o: o}
	access.mount(mux)
	api.VerifyBackups.Handle(mux, o.verifyBackups)
	api.AskOwner.Handle(mux, o.assessHere)
	setup := api.Setup{Operators: cfg.Zones, Lease: cfg.Lease, BackupURL: cfg.Backups.URL, BackupEvery: cfg.Backups.Every, BackupKeep: cfg.Backups.Keep}
	deps := admin.Deps{Setup: setup, Upgrade: &o.releases, OperatorAddresses: cfg.Peers, Credentials: cfg.Credentials, Callers: &o.callers, Backups: o.backups, BackUp: o.backUpNow, ArchiveAll: o.archiveAll, LendBackups: access.lend, Unrestorable: o.unrestorable, Store: o.store, Authority: cfg.Authority, Scheduler: cfg.Scheduler, Inspector: o, Sight: o.hints.sightAt, Members: cfg.Members, Agents: rpc.NewClient(cfg.Credentials, pki.Agent)}
	if resident, ok := cfg.Scheduler.(Resident); ok {
		deps.Expired = resident.Expired
		resident.Mount(mux)
		group.Go(func() error { resident.Run(ctx, o.store); return nil })
	}
	deps.Report, deps.OperatorZones = o.report, o.zones
	deps.Meter = &meter.Meter{Store: o.store, Agents: cfg.Agents, World: metered{o}}
	deps.Steerer = &upgrade.Steerer{
		Store: o.store, Watch: &o.releases, Sight: o.hints.sightAt, Crashed: o.crew.failedUpgrades, Work: deps.Meter.Work,
		Steers: func() bool { return o.peers.owner("(rollout)") == o.id && !o.crew.turns.hurrying() },
	}
	people := admin.Mount(mux, deps)
	adoptions := o.mountAdopter(mux, people)
	steward := o.mountSteward(mux, adoptions)

	handler := deps.Guard(mux)
	if cfg.Front != nil {
		handler = cfg.Front(handler)
	}
	reports.Calls = handler
	go cfg.Credentials.Dir.KeepFresh(ctx, cfg.Authority.Signer(cfg.Credentials.Identity, cfg.Credentials.Hosts...))
	group.Go(func() error { return rpc.Serve(ctx, calls, cfg.Credentials, o.releases.Guard(handler)) })
	group.Go(func() error { return o.releases.Run(ctx) })
	group.Go(func() error { return rpc.Serve(ctx, metrics, cfg.Credentials, deps.Guard(admin.Metrics(deps))) })
	for _, loop := range []func(context.Context){
		func(ctx context.Context) { people.Sample(ctx, o.glance, o.crew.turns.backlog) },
		func(ctx context.Context) { o.uploadKept(ctx, people) },
		func(ctx context.Context) { o.finishRestores(ctx, people) },
		func(ctx context.Context) { o.inventory.run(ctx, o.crew.turns.hurrying) },
		adoptions.Run, steward.Run, deps.Meter.Run, people.FollowAuthority, deps.Steerer.Run, o.followZones,
		o.hints.run, o.listener.run, o.peers.run, o.queues.run, o.crew.run, o.crew.turns.line.run, o.wardens.hand, o.wardens.review, o.checkpointFloors, o.keepStore, o.tellDeletions, o.keepBackups, o.keepTrying, o.keepArchives, o.mendArchives, o.compareWithStore, o.gatherLateBackups,
	} {
		group.Go(func() error { loop(ctx); return nil })
	}
	return group.Wait()
}

func (o *Operator) listen() (calls, metrics net.Listener, err error) {
	host, port, err := net.SplitHostPort(o.Peers[o.id])
	number, notNumber := strconv.Atoi(port)
	if err != nil || notNumber != nil {
		return nil, nil, fleet.Refuse(fleet.Invalid, "the peers give no host:port for %s, whose certificate this is", o.id)
	}
	host = cmp.Or(o.Bind, host)
	if calls, err = kernel.Listen(net.JoinHostPort(host, port)); err != nil {
		return nil, nil, err
	}
	if metrics, err = kernel.Listen(net.JoinHostPort(host, fmt.Sprint(number+metricsPort))); err != nil {
		return nil, nil, errors.Join(err, calls.Close())
	}
	return calls, metrics, nil
}

// every calls f now and then on each beat of the period, until ctx ends.
func every(ctx context.Context, period time.Duration, f func()) { everyOr(ctx, period, nil, f) }

// everyOr is like every, and also calls f when it is woken.
func everyOr(ctx context.Context, period time.Duration, woken <-chan struct{}, f func()) {
	for ctx.Err() == nil {
		tick := time.After(beat.Until(period))
		f()
		select {
		case <-tick:
		case <-woken:
		case <-ctx.Done():
		}
	}
}

// within runs a call under a time limit.
func within[T any](ctx context.Context, limit time.Duration, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return call(ctx)
}

// ask makes one call under a time limit.
func ask[Req, Reply any](ctx context.Context, limit time.Duration, m rpc.Method[Req, Reply], c *http.Client, addr string, req Req) (Reply, error) {
	return within(ctx, limit, func(ctx context.Context) (Reply, error) { return m.Call(ctx, c, addr, req) })
}
