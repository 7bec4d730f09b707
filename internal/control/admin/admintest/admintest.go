// Package admintest runs an operator's admin side for tests: the real handlers, ledger and TLS, in
// front of a view of the world that the test writes.
package admintest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/control/admin"
	"requorum/internal/control/ledger"
	"requorum/internal/control/meter"
	"requorum/internal/control/upgrade"
	"requorum/internal/core/detect"
	"requorum/internal/core/fence"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/plan"
	"requorum/internal/core/scheduling"
	"requorum/internal/core/strain"
	"requorum/internal/node/backup"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/kernel"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// Person is the name in the credentials of Bed.Dir.
const Person = "dana"

// Bed is one operator, and a directory that reaches it.
type Bed struct {
	Dir, AuthorityDir, BackupDir string
	// Address serves the admin calls and /metrics.
	Address   string
	Authority *pki.Authority
	Store     *ledger.Store
	Server    *admin.Server

	Backups *backup.Store
	// Mux takes more calls for Address to serve.
	Mux *http.ServeMux

	t     testing.TB
	world *world
}

// Start runs the operator until the test ends. It has three zones of two racks of two machines.
func Start(t testing.TB, changes ...func(*api.Setup)) *Bed {
	b := &Bed{Dir: t.TempDir(), AuthorityDir: t.TempDir(), BackupDir: t.TempDir(), t: t, world: &world{looks: map[fleet.ClusterName]message.Assessment{}}}
	b.world.view = api.Overview{Operator: "op0", Operators: []fleet.OperatorID{"op0"}, Machines: Machines(2, 2)}
	var err error
	b.Authority, err = pki.CreateAuthority(b.AuthorityDir)
	require.NoError(t, err)
	creds := b.Credentials(pki.Operator, "op0")

	peer := b.listen()
	config := ledger.Config{
		Dir: filepath.Join(t.TempDir(), "ledger"), Credentials: creds,
		Peers: map[fleet.OperatorID]string{"op0": fmt.Sprintf("127.0.0.1:%d", peer.Addr().(*net.TCPAddr).Port-1)},
	}
	require.NoError(t, ledger.Create(config.Dir, "op0", config.Peers))
	require.NoError(t, peer.Close())
	b.Store, err = ledger.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(b.Store.Close)
	<-b.Store.Ready()

	deps, mux := admin.Deps{Store: b.Store, Credentials: creds, Authority: b.Authority, Scheduler: b.world, Inspector: b.world, Agents: rpc.NewClient(creds, pki.Agent), Members: rpc.NewClient(creds, pki.Member)}, http.NewServeMux()
	deps.Setup = api.Setup{Operators: fleet.OperatorZones{"op0": ""}, Lease: time.Minute, BackupEvery: time.Hour, BackupKeep: 24}
	for _, change := range changes {
		change(&deps.Setup)
	}
	deps.LendBackups = func(fleet.MachineID, ...fleet.ClusterName) func() { return func() {} }
	deps.Backups, err = backup.Open(t.Context(), b.BackupDir)
	require.NoError(t, err)
	require.NoError(t, deps.Backups.Mark(t.Context()))
	b.Backups, b.Mux = deps.Backups, mux
	deps.BackUp, deps.Callers = b.world.backUp, new(admin.Callers)
	deps.Upgrade = &upgrade.Watch{Self: "op0", Ledger: b.Store, Scheduler: b.world, Agents: deps.Agents}
	deps.Meter = &meter.Meter{Store: b.Store, Agents: deps.Agents, World: unmetered{}}
	deps.Sight = func(time.Time) detect.Sight {
		return func(fleet.MachineID, fleet.VolumeID) (none detect.Sighting) { return none }
	}
	deps.Steerer = &upgrade.Steerer{Store: b.Store, Watch: deps.Upgrade, Sight: deps.Sight}
	b.Server = admin.Mount(mux, deps)
	metrics := admin.Metrics(deps)
	mux.Handle("/metrics", metrics)
	mux.Handle("/debug/", metrics)
	listener := b.listen()
	go func() { _ = rpc.Serve(t.Context(), listener, creds, deps.Guard(mux)) }() // a failure fails every call
	b.Address = listener.Addr().String()
	require.NoError(t, access.Write(b.Dir, []string{b.Address}, b.Authority, Person))
	return b
}

// unmetered is a world with no agent to ask.
type unmetered struct{}

func (unmetered) Machines() map[fleet.MachineID]plan.Machine { return nil }
func (unmetered) DatabaseBytes(*fleet.Cluster) int64         { return 0 }
func (unmetered) MachineOf(fleet.VolumeID) fleet.MachineID   { return "" }
func (unmetered) Strain(fleet.MachineID) strain.Reading      { return strain.Reading{} }
func (unmetered) Hurries() bool                              { return false }
func (unmetered) AwaitCalm(context.Context)                  {}
func (unmetered) KeepsAccounts() bool                        { return false }

func (unmetered) Sight(time.Time) detect.Sight {
	return func(fleet.MachineID, fleet.VolumeID) detect.Sighting { return detect.Sighting{} }
}

func (b *Bed) listen() net.Listener {
	listener, err := kernel.Listen("127.0.0.1:0")
	require.NoError(b.t, err)
	return listener
}

// Credentials issues a certificate for any identity.
func (b *Bed) Credentials(role pki.Role, name string) *pki.Credentials {
	dir := pki.Dir(b.t.TempDir())
	require.NoError(b.t, b.Authority.Issue(dir, pki.Identity{Role: role, Name: name}, "127.0.0.1"))
	creds, err := pki.Load(dir)
	require.NoError(b.t, err)
	return creds
}

// Machines returns three zones of empty machines.
func Machines(racksPerZone, machinesPerRack int) (all []api.MachineView) {
	for i := range 3 * racksPerZone * machinesPerRack {
		zone := fmt.Sprintf("z%d", i/(racksPerZone*machinesPerRack))
		rack := fmt.Sprintf("%sr%d", zone, i/machinesPerRack%racksPerZone)
		all = append(all, api.MachineView{ID: fleet.MachineID(fmt.Sprintf("%sm%d", rack, i%machinesPerRack)), Zone: fleet.Zone(zone), Rack: fleet.Rack(rack), Capacity: 39})
	}
	return all
}

// See changes what the operator sees.
func (b *Bed) See(change func(*api.Overview)) {
	b.world.mu.Lock()
	defer b.world.mu.Unlock()
	change(&b.world.view)
}

// Add writes a cluster's record and certificates, and makes look the result of assessing it.
func (b *Bed) Add(look message.Assessment, certificates ...fleet.Certificate) {
	record, err := b.Store.Put(b.t.Context(), ledger.Record{Cluster: look.Record}, nil)
	require.NoError(b.t, err)
	for _, c := range certificates {
		record, err = b.Store.Put(b.t.Context(), record, &c)
		require.NoError(b.t, err)
	}
	require.NoError(b.t, b.Store.Sync(b.t.Context()))
	b.Find(look)
}

// Find makes look the result of assessing its cluster.
func (b *Bed) Find(look message.Assessment) {
	b.See(func(view *api.Overview) {
		b.world.looks[look.Summary.Name] = look
		view.Clusters = append(slices.DeleteFunc(view.Clusters, func(c message.Summary) bool { return c.Name == look.Summary.Name }), look.Summary)
	})
}

// ServeAgents has mux answer for every machine's agent.
func (b *Bed) ServeAgents(mux *http.ServeMux) {
	listener, creds := b.listen(), b.Credentials(pki.Agent, "any")
	go func() { _ = rpc.Serve(b.t.Context(), listener, creds, mux) }() // a failure fails every call
	b.See(func(*api.Overview) { b.world.agent = listener.Addr().String() })
}

// OnBackUp has take answer the requests for a backup.
func (b *Bed) OnBackUp(take func(context.Context, api.BackUpRequest) (fleet.Backup, error)) {
	b.See(func(*api.Overview) { b.world.take = take })
}

// Place makes v the scheduler's word on a volume.
func (b *Bed) Place(v scheduling.Volume) { b.world.volumes.Store(v.ID, v) }

// Record reads a cluster's record from the ledger.
func (b *Bed) Record(name fleet.ClusterName) fleet.Cluster {
	record, err := b.Store.Get(b.t.Context(), name)
	require.NoError(b.t, err)
	return record.Cluster
}

// Healthy is a look at a cluster in generation 1, with a voter on each machine.
func Healthy(name fleet.ClusterName, machines ...fleet.MachineID) message.Assessment {
	look := message.Assessment{
		Summary: message.Summary{Name: name, State: message.Healthy, Generation: 1, Members: len(machines), Voters: len(machines)},
		Record: fleet.Cluster{
			UID:   fleet.ClusterUID("uid-" + name),
			Spec:  fleet.Spec{Name: name, Members: len(machines)},
			State: fleet.State{Generation: 1, Opened: 1, Phase: fleet.Open, LeaseBound: fleet.LeaseBound{Longest: fleet.OrdinaryLease, Known: true}},
		},
		Verdict: "none", Conclusion: "It is at full size.",
	}
	for i, machine := range machines {
		serial := uint32(i + 1)
		m := fleet.Member{Volume: fleet.NewVolumeID(name, serial), ID: fleet.NewMemberID(1, serial), Role: fleet.Voter, Machine: machine}
		look.Record.Members = append(look.Record.Members, m)
		look.Volumes = append(look.Volumes, message.VolumeLine{
			Volume: m.Volume, Member: m.ID, Role: m.Role, Machine: machine, Commit: 900,
			Last: fleet.Position{Term: fleet.Generation(1).FirstTerm() + 2, Index: 904},
		})
	}
	return look
}

// Blocked is a look at a cluster of three whose first two volumes don't count. Its plan is "p-NAME".
func Blocked(name fleet.ClusterName, cause fleet.Reason, machines ...fleet.MachineID) message.Assessment {
	look := Healthy(name, machines...)
	lines := look.Volumes
	look.Summary.State, look.Summary.Voters, look.Verdict = message.Blocked, 1, "blocked"
	look.Conclusion = "Only 1 of its 3 voters can testify, and a majority is 2."
	look.GuaranteedIndex, look.GuaranteedRevision = 904, 750
	look.Block = &fleet.Block{
		Plan: "p-" + string(name), Cause: cause, Why: look.Conclusion, Missing: []fleet.VolumeID{lines[0].Volume, lines[1].Volume}, Need: 1,
		Source: lines[2].Volume, Guaranteed: lines[2].Last, GuaranteedRevision: 750, LostEntries: 12, LostRevisions: 11,
	}
	look.Record.Blocked, look.Fence = look.Block, fence.Fence{Kind: fence.AfterLease, Why: "a voter is sealed"}
	for i := range lines[:2] {
		lines[i].Last, lines[i].Commit, lines[i].Problem = fleet.Position{}, 0, fleet.Refuse(cause, "it has not been read")
	}
	return look
}

// world is both the inspector and the scheduler.
type world struct {
	volumes                sync.Map
	orchestrator.Scheduler // admin must make no call that changes anything

	mu    sync.Mutex
	view  api.Overview
	looks map[fleet.ClusterName]message.Assessment
	agent string
	take  func(context.Context, api.BackUpRequest) (fleet.Backup, error)
}

func (w *world) backUp(ctx context.Context, req api.BackUpRequest) (fleet.Backup, error) {
	w.mu.Lock()
	take := w.take
	w.mu.Unlock()
	if take == nil {
		return fleet.Backup{}, errors.New("this bed takes no backups")
	}
	return take(ctx, req)
}

func (w *world) Overview() api.Overview {
	w.mu.Lock()
	defer w.mu.Unlock()
	view := w.view
	view.Clusters, view.Machines = slices.Clone(view.Clusters), slices.Clone(view.Machines)
	return view
}

func (w *world) Summary(c fleet.Cluster) message.Summary {
	for _, row := range w.Overview().Clusters {
		if row.Name == c.Spec.Name {
			return row
		}
	}
	return message.Summary{Name: c.Spec.Name, State: message.Unknown}
}

// Floors has every member of the first generation at the commit index that Healthy shows.
func (w *world) Floors(fleet.ClusterUID) fleet.Floors {
	floors := fleet.Floors{}
	for serial := range uint32(5) {
		floors[fleet.NewMemberID(1, serial+1).FloorKey(1)] = fleet.Floor{Commit: fleet.Position{Index: 900}}
	}
	return floors
}

func (w *world) Assess(_ context.Context, name fleet.ClusterName) (message.Assessment, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	look, ok := w.looks[name]
	if !ok {
		return look, fleet.Refuse(fleet.NotFound, "there is no cluster named %q", name)
	}
	return look, nil
}

func (w *world) Machines(context.Context) (all []scheduling.Machine, _ error) {
	w.mu.Lock()
	agent := cmp.Or(w.agent, "127.0.0.1:0")
	w.mu.Unlock()
	for _, m := range w.Overview().Machines {
		all = append(all, scheduling.Machine{ID: m.ID, Zone: m.Zone, Rack: m.Rack, Capacity: m.Capacity, Agent: agent})
	}
	return all, nil
}

func (w *world) Endpoint(context.Context, fleet.ClusterName) (string, error) {
	return "127.0.0.1:2379", nil
}

func (w *world) Volumes(context.Context) (all []scheduling.Volume, _ error) {
	for _, v := range w.volumes.Range {
		all = append(all, v.(scheduling.Volume))
	}
	return all, nil
}

func (w *world) Volume(_ context.Context, id fleet.VolumeID) (scheduling.Volume, error) {
	if v, placed := w.volumes.Load(id); placed {
		return v.(scheduling.Volume), nil
	}
	return scheduling.Volume{ID: id, Status: scheduling.Gone}, nil
}
