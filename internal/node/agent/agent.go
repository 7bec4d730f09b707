// Package agent runs on each machine. It starts and watches members, seals, reads and rewrites the
// volumes attached there, and reports and renews leases for all of them at once.
//
// Nothing that touches a volume runs under a lock that another volume needs, so a disk that hangs
// stalls only its own work.
package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/durable/budget"
	"requorum/internal/node/backup"
	"requorum/internal/node/holder"
	"requorum/internal/node/keeper"
	"requorum/internal/node/leasing"
	"requorum/internal/node/limits"
	"requorum/internal/node/walfile"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/api"
	shared "requorum/internal/wire/beat"
	"requorum/internal/wire/beats"
	"requorum/internal/wire/echo"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/reporting"
	"requorum/internal/wire/rpc"
	"requorum/internal/wire/word"
)

// The agent does all its periodic work on one beat, so that an idle one seldom wakes.
const (
	beat          = api.ReportEvery
	beatsPerCheck = 2
	beatsPerShare = 4
	beatsPerSweep = 240
)

// Config is what an agent starts with.
type Config struct {
	Machine     orchestrator.MachineDir
	Credentials pki.Dir
	// Operators grant leases and certificates. ReportTo gets the reports.
	Operators, ReportTo []string
	BackupURL           string
	// ArchiveEvery is how often a leader's new entries go to the backup store. Zero is never.
	ArchiveEvery time.Duration
	// Binary is the program that members run, unless a rollout holds them on the last release.
	Binary string
}

// AfterStep is called between the steps of a seal, rewrite, start or will. Only tests set it, before Serve, to put a fault there.
var AfterStep = func(step string) {}

type agent struct {
	Config
	creds *pki.Credentials
	// life ends when the agent stops. Work that has begun runs under it, not under its caller's context.
	life    context.Context
	tasks   sync.WaitGroup
	machine fleet.MachineID

	members   *http.Client
	snapshots *http.Client
	reports   *http.Client
	lines     rpc.Lines
	operators *leasing.Operators
	lease     *leasing.Lease
	leases    *leasing.Keeper
	wardens   stateFile[fleet.WardenSet]
	policy    policyCopy
	programs  programs
	floors    *floors
	seals     *seals
	notes     *notes
	ledger    *holder.Holder
	deletions deletions[fleet.DeletedCluster]
	deleting  deletions[fleet.DeletionOrder]
	served    *servedFile
	keeper    *keeper.Keeper
	sharer    *sharer
	words     *word.Hearer
	meanings  *word.Interpreter
	reporters []signal
	sickness  sickness
	kernel    limits.Kernel
	groups    limits.Groups
	gauges    gauges
	// activities are only for people to see.
	activities activities
	// links counts the keeper's.
	links    atomic.Int64
	spooling sync.Mutex
	// opening guards store.
	opening sync.Mutex
	store   *backup.Store
	grant   *storeGrant
	fleet   fleet.ID

	// mu guards slots, signing and the fields of each slot and process that say so. It is never
	// held during I/O.
	mu      sync.Mutex
	slots   map[fleet.VolumeID]*slot
	signing map[fleet.ClusterName]chan struct{}
	// doubtsPassed is when the operators were last told whom the members miss. mu guards it too.
	doubtsPassed time.Time
}

// signal wakes a loop, and never queues more than one wake-up.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// wait reports false if ctx ended first.
func (s signal) wait(ctx context.Context) bool {
	select {
	case <-s:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// Serve runs an agent on the listener until ctx ends. Its members go on running. It must be the
// whole work of its process.
func Serve(ctx context.Context, l net.Listener, c Config) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	creds, err := pki.Load(c.Credentials)
	if err != nil {
		return err
	}
	if creds.Identity.Role != pki.Agent {
		return fleet.Refuse(fleet.Invalid, "the certificate in %s is for %s, not for an agent", c.Credentials, creds.Identity)
	}
	dir, err := filepath.Abs(string(c.Machine))
	if err != nil {
		return err
	}
	c.Machine = orchestrator.MachineDir(dir)
	a := &agent{
		Config: c, creds: creds, life: ctx, machine: fleet.MachineID(creds.Identity.Name), fleet: creds.Fleet,
		members: rpc.NewClient(creds, pki.Member), reports: rpc.NewClient(creds, pki.Operator),
		sharer: newSharer(creds), snapshots: rpc.NewClient(creds, pki.Member),
		slots: map[fleet.VolumeID]*slot{}, signing: map[fleet.ClusterName]chan struct{}{},
	}
	a.operators = leasing.NewOperators(a.machine, a.lines.Before(a.reports), c.Operators)
	a.programs.news = newSignal()
	a.beginLease()
	a.listenForWords()
	for range c.ReportTo {
		a.reporters = append(a.reporters, newSignal())
	}
	lock, err := a.openState()
	if err != nil {
		return err
	}
	defer lock.Close()
	budget.Join(a.Machine.State())
	a.grant = loadStoreGrant(a.Machine.State(), a.operators)
	walfile.UseSmallSegments()
	addCores(0)
	shared.Share(a.Machine.Volumes())
	a.findLimits()
	a.gauges.strain.disk.Store(limits.DiskOf(a.Machine.Volumes()))
	a.loadPrograms()
	if err := errors.Join(a.adopt(), a.scan(false)); err != nil {
		return err
	}
	a.served = servedIn(a.Machine.State())
	a.recallService()
	calls, links := a.routes(), rpc.NewLinkClient(creds, pki.Operator)
	for i := range c.ReportTo {
		a.tasks.Go(func() { a.report(i, links, calls) })
	}
	a.tasks.Go(func() { a.leases.Run(ctx) })
	a.tasks.Go(func() { a.lease.Run(ctx, rpc.NewClient(creds, pki.Agent), func() { a.spreadLease() }) })
	a.tasks.Go(a.keepTime)
	go a.keepStaging() // which may hang
	a.tasks.Go(a.watchMemory)
	a.tasks.Go(a.watchStrain)
	go a.watchDisk() // which may hang
	a.tasks.Go(a.keepArchiving)
	a.tasks.Go(a.reviewMirrors)
	a.tasks.Go(func() { c.Credentials.KeepFresh(ctx, a.operators.Signer(message.VolumeRef{})) })
	slog.Info("agent started", "machine", a.machine, "listen", l.Addr())
	err = rpc.Serve(ctx, l, creds, calls)
	stop()
	a.tasks.Wait()
	return err
}

// openState locks and loads the agent's own directory.
func (a *agent) openState() (*flock.Flock, error) {
	if err := errors.Join(os.MkdirAll(a.logDir(), 0o700), os.MkdirAll(a.promisesDir(), 0o700)); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(a.Machine.State(), "lock"))
	locked, err := lock.TryLock()
	if err != nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("another agent is running in %s", a.Machine)
	}
	_ = os.RemoveAll(a.spoolPath()) // there is one only if the last agent died while using it
	_ = os.RemoveAll(a.restoredDir())
	if a.floors, err = loadFloors(filepath.Join(a.Machine.State(), "floors.json"), a.machine); err == nil {
		a.seals, err = loadSeals(filepath.Join(a.Machine.State(), "seals.json"), a.machine)
	}
	if err == nil {
		a.notes, err = loadNotes(filepath.Join(a.Machine.State(), "mirrors.json"), a.machine)
	}
	if err == nil {
		a.ledger, err = openHolder(a.Machine.State(), a.fleet, a.machine)
	}
	if err == nil {
		err = a.deletions.load(filepath.Join(a.Machine.State(), "deletions.json"), a.machine)
	}
	if err == nil {
		err = a.deleting.load(filepath.Join(a.Machine.State(), "deleting.json"), a.machine)
	}
	if err == nil {
		a.keeper, err = a.openKeeper()
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func (a *agent) routes() http.Handler {
	mux := http.NewServeMux()
	api.LookVolume.Handle(mux, a.look)
	api.AskActivity.Handle(mux, a.tellActivity)
	api.LookBoth.Handle(mux, a.lookBoth)
	api.LastPromise.Handle(mux, a.tellPromise)
	api.Testify.Handle(mux, a.testify)
	api.ReadRecordCopy.Handle(mux, a.readRecordCopy)
	api.Rewrite.Handle(mux, a.rewrite)
	api.Run.Handle(mux, a.run)
	api.OpenGate.Handle(mux, a.openGate)
	a.lease.Mount(mux)
	echo.Mount(mux)
	beats.Mount(mux)
	a.words.Mount(mux)
	api.TellDown.Handle(mux, a.tellDown)
	api.FollowFloors.HandleStream(mux, a.tellFloors)
	api.SalvageVolume.HandleStream(mux, a.salvage)
	api.StoreSealed.Handle(mux, a.storeSealed)
	api.StoreBridge.Handle(mux, a.storeBridge)
	api.StoreWholeBridge.Handle(mux, a.storeWholeBridge)
	api.ListRestoredRows.HandleStream(mux, a.listRestoredRows)
	api.AskReport.Handle(mux, func(context.Context, rpc.None) (api.Report, error) { return api.Changes(nil, a.hints()), nil })
	api.Restart.Handle(mux, a.restartNow)
	api.Stop.Handle(mux, a.stopToMove)
	api.Feed.Handle(mux, a.feed)
	api.GetInventory.Handle(mux, a.inventory)
	api.TakeBackup.Handle(mux, a.takeBackup)
	api.FlushArchive.Handle(mux, a.flushArchive)
	api.FillArchive.Handle(mux, a.fillArchive)
	api.CompareLog.Handle(mux, a.compareLog)
	api.Reconstruct.Handle(mux, a.reconstruct)
	api.NoteMirrors.Handle(mux, a.noteMirrors)
	api.ReadTail.HandleStream(mux, a.readTail)
	api.ListOldRows.HandleStream(mux, a.listOldRows)
	api.ShowOldWrites.Handle(mux, a.showOldWrites)
	api.ReadOldCommit.Handle(mux, a.readOldCommit)
	api.ClearForDeletion.Handle(mux, a.clearForDeletion)
	api.PackVolume.HandleStream(mux, a.packVolume)
	api.PutTail.HandleUpload(mux, a.putTail)
	api.Carry.Handle(mux, a.carry)
	api.HoldLedger.Handle(mux, a.ledger.Hold)
	api.ClaimLedger.Handle(mux, a.ledger.Claim)
	api.RaiseLedgerFloor.Handle(mux, a.ledger.Raise)
	api.NoteDeletion.Handle(mux, a.deletions.note)
	api.ListDeletions.Handle(mux, a.deletions.list)
	api.NoteDeletionOrder.Handle(mux, a.deleting.note)
	api.ListDeletionOrders.Handle(mux, a.deleting.list)
	api.ReadPolicy.Handle(mux, a.policy.read)
	api.AskRelease.Handle(mux, a.tellReleases)
	api.TellTrust.Handle(mux, a.hearTrust)
	api.TellRevoked.Handle(mux, a.hearRevoked)
	api.ListRevoked.Handle(mux, func(context.Context, rpc.None) (pki.Revoked, error) { return a.Credentials.Revoked() })
	a.keeperRoutes(mux)
	a.willRoutes(mux)
	return mux
}

// keepTime beats until the agent stops.
func (a *agent) keepTime() {
	save := newSignal()
	a.tasks.Go(func() {
		for more := true; more; {
			more = save.wait(a.life)
			if err := errors.Join(a.floors.save(a.clustersHere()), a.seals.save(), a.notes.save(), a.saveWardens()); err != nil {
				slog.Error("can't save the agent's state", "err", err)
			} else {
				a.getOverLosses()
			}
			a.saveService()
		}
	})
	ticker := reporting.NewBeat()
	defer ticker.Stop()
	for n := 1; ; n++ {
		select {
		case <-a.life.Done():
			return
		case <-ticker.C:
		}
		if err := a.scan(n%beatsPerCheck == 0); err != nil {
			slog.Error("can't list the machine's volumes", "err", err)
		}
		a.announce()
		if n%beatsPerShare == 0 {
			a.shareFloors()
			a.tasks.Go(func() { a.meanings.Refresh(a.life) })
			a.spreadSickness()
			save.raise()
		}
		if n%beatsPerSweep == 0 {
			a.tasks.Go(a.sweep)
		}
	}
}

// scan notices volumes that have come or gone, and has those looked at, or all if asked. It reads
// only their names, so no volume can make it hang.
func (a *agent) scan(all bool) error {
	entries, err := os.ReadDir(a.Machine.Volumes())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	listed := make(map[fleet.VolumeID]bool, len(entries))
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, entry := range entries {
		if id := fleet.VolumeID(entry.Name()); validID(id) {
			listed[id] = true
			a.slotLocked(id)
		}
	}
	for id, s := range a.slots {
		if !listed[id] && s.users == 0 && s.proc == nil && s.watch == nil {
			s.end()
			delete(a.slots, id)
		} else if all || listed[id] != s.view.mounted() {
			s.check.raise()
		}
	}
	return nil
}

// announce has every operator sent a report now.
func (a *agent) announce() {
	for _, reporter := range a.reporters {
		reporter.raise()
	}
}

// clustersHere returns the clusters that have a volume on this machine.
func (a *agent) clustersHere() map[fleet.ClusterUID]bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	here := map[fleet.ClusterUID]bool{}
	for _, s := range a.slots {
		here[s.identity().UID] = true
	}
	return here
}

func (a *agent) reached(step string) { AfterStep(step) }
