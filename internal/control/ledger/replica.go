package ledger

import (
	"cmp"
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

	"go.etcd.io/etcd/server/v3/etcdserver"

	"requorum/internal/core/fleet"
	"requorum/internal/core/place"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/beat"
	"requorum/internal/wire/longlock"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	// waitForAll is how long a starting replica waits for more witnesses than a majority.
	waitForAll = 2 * time.Second
	stepEvery  = 50 * time.Millisecond
	retryAfter = time.Second
)

var errClosed = errors.New("the ledger's replica is closed")

// replica runs this operator's etcd member whenever its disk is proved current, and otherwise
// replaces it.
type replica struct {
	dir   directory
	self  fleet.OperatorID
	peers peers
	bind  string
	quota int64
	// progress is set while it rebuilds the ledger.
	progress    atomic.Pointer[string]
	credentials *pki.Credentials
	client      *http.Client
	cache       *cache
	notes       *notebook
	answers     answers
	state       atomic.Pointer[state]
	done        <-chan struct{}
	close       func()
	beforeEtcd  func()
	// confirm runs beside etcd, and calls open once the replica may answer.
	confirm func(ctx context.Context, server *etcdserver.EtcdServer, open func())
	// open is the run of etcd that may, since it is known to be no old copy. started is the one that may keep the platform's rows.
	open, started atomic.Pointer[etcdserver.EtcdServer]
	// rival is the last replica that has stood for election against this one.
	rival atomic.Pointer[rival]
	// waits is set while it lacks places.
	waits atomic.Pointer[Wait]
	// places is the last view that it had with no change of the set under way.
	places atomic.Pointer[place.View]
	// latestEpoch asks the holders before a start. latest is its last answer, and is guarded by data.
	latestEpoch func(context.Context, manifest) fleet.Epoch
	latest      fleet.Epoch
	// heir is the ID under which this operator is one.
	heir string
	// outbid is set if a holder is sealed against its epoch, and obstacle is why its last try at a takeover failed.
	outbid   atomic.Bool
	obstacle atomic.Pointer[string]
	// bid is the last generation that it set out to begin while its ledger worked.
	bid atomic.Uint64
	// interrupt ends the step that holds the data directory.
	interrupt atomic.Pointer[context.CancelFunc]

	// noMember is why the manifest was of no use, while it names no member.
	noMember *fleet.Refusal
	// changing is held by a membership change.
	changing longlock.Mutex
	// data is held by whatever uses the data directory. disk is what that holds, if it is known.
	data longlock.Mutex
	disk *fleet.Disk
}

// state is what a replica is doing.
type state struct {
	// server and raft are set while etcd runs, and why while it doesn't.
	server *etcdserver.EtcdServer
	raft   http.Handler
	why    string
	// witness is set if nothing is known against the disk, and floor once it has run.
	witness bool
	floor   floor
}

func (r *replica) serving() (*etcdserver.EtcdServer, error) {
	select {
	case <-r.done:
		return nil, errClosed
	default:
	}
	s := r.state.Load()
	if s.server == nil {
		return nil, fmt.Errorf("replica %s %s", r.self, s.why)
	}
	return s.server, nil
}

func newReplica(cfg Config) (*replica, error) {
	self := fleet.OperatorID(cfg.Credentials.Identity.Name)
	p, err := peersOf(self, cfg.Peers)
	if err != nil {
		return nil, err
	}
	r := &replica{
		dir: directory(cfg.Dir), self: self, peers: p, bind: cfg.Bind, quota: cmp.Or(cfg.quota, quotaBytes), credentials: cfg.Credentials, cache: newCache(),
		client: rpc.NewClient(cfg.Credentials, pki.Operator), answers: answers{last: map[fleet.OperatorID]answer{}},
	}
	r.cache.ports, r.beforeEtcd = cfg.Credentials, cfg.beforeEtcd
	r.state.Store(&state{why: "is starting"})
	return r, os.MkdirAll(cfg.Dir, 0o700)
}

// start serves the ledger's port with mux, and runs the replica beside the given work.
func (r *replica) start(ctx context.Context, mux *http.ServeMux, beside ...func(context.Context)) error {
	useSmallSegments()
	lock, err := r.dir.lock()
	if err != nil {
		return err
	}
	if err := r.readManifest(); err != nil {
		return errors.Join(err, lock.Unlock())
	}
	host, port, _ := net.SplitHostPort(r.peers[r.self]) // peersOf has checked it
	l, err := rpc.ListenForRaft(ctx, net.JoinHostPort(cmp.Or(r.bind, host), port), 0)
	if err != nil {
		return errors.Join(err, lock.Unlock())
	}
	exchange.Handle(mux, r.answer)
	readmit.Handle(mux, r.readmit)
	promote.Handle(mux, r.promote)
	status.Handle(mux, r.status)
	askProgress.Handle(mux, r.tellProgress)
	mux.HandleFunc("/", r.serveRaft)

	ctx, cancel := context.WithCancel(ctx)
	r.done = ctx.Done() // before the goroutines that read it
	var wg sync.WaitGroup
	wg.Go(func() { r.logFailure("the ledger's port failed", rpc.Serve(ctx, l, r.credentials, mux)) })
	for _, work := range append(beside, r.supervise) {
		wg.Go(func() { work(ctx) })
	}
	for peer := range r.peers {
		if peer != r.self {
			wg.Go(func() { r.converse(ctx, peer) })
		}
	}
	r.close = sync.OnceFunc(func() {
		cancel()
		wg.Wait()
		r.client.CloseIdleConnections()
		r.notes.close()
		r.logFailure("could not unlock the ledger's directory", lock.Unlock())
	})
	return nil
}

// readManifest fails only if the manifest could not be checked. One that is missing or wrong makes
// this a replica without a member.
func (r *replica) readManifest() error {
	m, err := r.dir.read()
	switch reason := fleet.ReasonOf(err); {
	case reason == fleet.Empty, reason == fleet.Damaged:
		errors.As(err, &r.noMember)
	case err != nil:
		return err
	case m.Fleet != "" && m.Fleet != r.credentials.Fleet:
		r.noMember = fleet.Refuse(fleet.Foreign, "%s holds a replica of fleet %s, and this is fleet %s", r.dir, m.Fleet, r.credentials.Fleet)
	case m.Operator != r.self || m.Address != r.peers[r.self]:
		r.noMember = fleet.Refuse(fleet.Foreign, "%s holds the replica of %s at %s", r.dir, m.Operator, m.Address)
	}
	if r.noMember != nil {
		m = manifest{Operator: r.self, Address: r.peers[r.self]}
	}
	unsaved := m.Fleet == ""
	m.Fleet = r.credentials.Fleet
	r.notes = &notebook{dir: r.dir, m: m, unsaved: unsaved}
	return nil
}

func (r *replica) holdsAnotherFleet() bool {
	m, _ := r.dir.read() // one that can't be read names no fleet
	return m.Fleet != "" && m.Fleet != r.credentials.Fleet
}

func (r *replica) serveRaft(w http.ResponseWriter, req *http.Request) {
	// Not 403, which etcd's transport takes to mean that its member was removed.
	if id, err := pki.IdentityOf(req.TLS.PeerCertificates[0]); err != nil || id.Role != pki.Operator {
		http.Error(w, "only operators may reach the ledger", http.StatusUnauthorized)
	} else if s := r.state.Load(); s.raft == nil {
		http.Error(w, "this replica "+s.why, http.StatusServiceUnavailable)
	} else {
		s.raft.ServeHTTP(w, req)
	}
}

func (r *replica) supervise(ctx context.Context) {
	began := time.Now()
	for ok := true; ok; ok = beat.Next(ctx, stepEvery) {
		step, cancel := context.WithCancel(ctx)
		r.data.Lock()
		r.interrupt.Store(&cancel)
		err := r.step(step, time.Since(began) > waitForAll || r.notes.get().Begins != 0)
		r.data.Unlock()
		cancel()
		if err != nil && ctx.Err() == nil {
			r.logFailure("the ledger's replica can't go on yet", err)
			pause(ctx, retryAfter)
		}
	}
}

// step does the next thing that the manifest, the disk and the others' answers allow.
func (r *replica) step(ctx context.Context, impatient bool) error {
	if err := r.finishTakeover(); err != nil {
		r.idle(false, "can't finish taking the ledger over: "+err.Error())
		return err
	}
	m := r.notes.get()
	if why := r.barred(m); why != "" {
		r.cache.forget()
		r.idle(false, why)
		return r.rejoin(ctx)
	}
	if err := r.writable(); err != nil {
		r.idle(false, err.Error())
		return err
	}
	if r.disk == nil || r.disk.Member != m.Member {
		disk, err := examine(r.dir, m)
		if fault, ok := errors.AsType[*fleet.Refusal](err); ok && fault.Reason != fleet.Unchecked {
			return r.retire(fault)
		} else if err != nil {
			r.idle(false, "can't read its disk: "+err.Error())
			return err
		}
		r.disk = disk
	}

	answers := r.answers.all()
	switch v := judge(m, *r.disk, answers, len(r.peers)-1, impatient); {
	case v.out != nil:
		return r.retire(v.out)
	case v.forked != nil:
		return r.seal(r.forked(m, v.forked))
	case !v.start:
		r.idle(true, "waits for other replicas to confirm that its disk is not old")
		return nil
	}
	if !r.isTakenOver(m) {
		r.latest = r.latestEpoch(ctx, m)
	}
	if r.isTakenOver(m) {
		r.idle(true, fmt.Sprintf("waits to rejoin generation %d, which has taken the ledger over, or to take it over in its turn", r.latest))
	}
	if r.isTakenOver(m) || ctx.Err() != nil {
		return nil
	}
	err := r.notes.update(func(m *manifest) {
		for peer := range r.peers {
			_, heard := answers[peer]
			if _, waiting := m.Unchecked[peer]; !heard && !waiting && peer != r.self {
				m.Unchecked[peer] = claim{m.Member, m.Starts, r.disk.Log}
			}
		}
		m.Starts++
	})
	r.disk = nil
	if err != nil {
		return err
	}
	return r.run(ctx)
}

func (r *replica) isTakenOver(m manifest) bool {
	return fleet.Generation(r.latest) > m.Member.Generation()
}

// barred says why the manifest's member may not run, or nothing.
func (r *replica) barred(m manifest) string {
	const rejoins = "is out until a quorum of the others takes it back as a learner: "
	switch {
	case m.sealed() && m.Seal.Distrust != "":
		return "has stopped until `requorum ledger rebuild`: " + m.Seal.Distrust
	case m.Member == 0:
		return rejoins + r.noMember.Error()
	case m.sealed():
		return rejoins + fmt.Sprintf("generation %d of the ledger has ended", m.Member.Generation())
	case m.Out != nil:
		return rejoins + m.Out.Error()
	}
	return ""
}

// examine reads a replica's data, and refuses it unless it is intact and the manifest's.
func examine(dir directory, m manifest) (*fleet.Disk, error) {
	disk, err := etcddir.Read(dir.data())
	if err == nil && disk.Member != m.Member {
		return nil, fleet.Refuse(fleet.Foreign, "%s holds member %s, not %s", dir.data(), disk.Member, m.Member)
	}
	if err == nil {
		err = etcddir.Scrub(dir.data())
	}
	return disk, err
}

// run runs etcd until ctx ends, the generation is sealed or the member is out.
func (r *replica) run(ctx context.Context) error {
	m := r.notes.get()
	if r.barred(m) != "" {
		return nil
	}
	if r.beforeEtcd != nil {
		r.beforeEtcd()
	}
	db := newGuard(r.dir.data())
	server, err := r.startEtcd(r.dir.data(), db)
	if err != nil {
		r.idle(true, "can't start: "+err.Error())
		return err
	}
	handler, closing := newPeerHandler(server)
	running := state{server: server, raft: handler, witness: true}
	running.floor = floor{m.Member, fleet.Floor{Starts: m.Starts}}
	r.state.Store(new(running))
	slog.Info("the ledger's replica runs", "operator", r.self, "member", m.Member, "starts", m.Starts)
	log := walfile.Follow(r.dir.data())
	ctx, cancel := context.WithCancel(ctx)
	var wg, upkeep sync.WaitGroup
	defer func() {
		r.state.Store(&state{why: "is stopping"})
		cancel()
		upkeep.Wait() // it uses the database, which the stop closes
		closing()
		server.HardStop()
		wg.Wait()
		r.open.Store(nil)
		r.started.Store(nil)
		_ = log.Close() // it was only read
	}()
	upkeep.Go(func() { r.keepUp(ctx, server, db) })
	wg.Go(func() {
		r.confirm(ctx, server, func() {
			r.started.Store(server)
			r.open.Store(server)
			wg.Go(func() { r.cache.keep(ctx, server) })
		})
	})
	wg.Go(func() {
		for beat.Next(ctx, exchangeEvery) {
			if err := r.seekPromotion(ctx, server, log); err != nil {
				slog.Debug("the ledger's learner was not promoted", "error", err)
			}
		}
	})
	for beat.Next(ctx, exchangeEvery) && r.barred(r.notes.get()) == "" {
		select {
		case <-server.StopNotify():
			return r.retire(fleet.Refuse(fleet.RolledBack, "the others have removed member %s", m.Member))
		default:
		}
		if durable, err := log.Sync(); err == nil {
			running.floor.Commit = durable.Commit
			r.state.Store(new(running))
		}
	}
	return nil
}

func (r *replica) idle(witness bool, why string) {
	if r.state.Swap(&state{witness: witness, why: why}).why == why {
		return
	}
	level := slog.LevelWarn
	if witness {
		level = slog.LevelInfo
	}
	slog.Log(context.Background(), level, "the ledger's replica does not run", "operator", r.self, "why", why)
}

func (r *replica) retire(why *fleet.Refusal) error {
	return r.notes.update(func(m *manifest) { m.Out = why })
}

func (r *replica) seal(s seal) error {
	return r.notes.update(func(m *manifest) { m.Seal = m.Seal.merge(s) })
}

// runsApart reports whether a run of etcd is a minority's own, and has answered nobody. If it is old, only it need stop.
func (r *replica) runsApart(server *etcdserver.EtcdServer) bool {
	return r.open.Load() != server && isMinority(len(r.votersOf(server)), len(r.peers))
}

func (r *replica) forked(m manifest, why *fleet.Refusal) seal {
	return seal{m.Member.Generation(), fmt.Sprintf("%s has voted with an old disk (%s)", r.self, why.Detail)}
}

func (r *replica) logFailure(what string, err error) {
	if err != nil && !errors.Is(err, errClosed) {
		slog.Error(what, "operator", r.self, "error", err)
	}
}
