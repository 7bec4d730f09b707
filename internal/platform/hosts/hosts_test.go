package hosts_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"requorum/internal/control/ledger"
	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/node/agent"
	"requorum/internal/node/volume"
	"requorum/internal/platform/hosts"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/platform/orchestrator/contract"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const patience, poll = time.Minute, 50 * time.Millisecond

var lastPort atomic.Int32

// host is a loopback address of this process's own.
var host = net.IPv4(127, byte(128|os.Getpid()>>16), byte(os.Getpid()>>8), byte(os.Getpid())).String()

func newPort() int       { return 10000 + 200*int(lastPort.Add(1)) }
func newAddress() string { return fmt.Sprint(host, ":", newPort()) }

// bed is two drivers on one real ledger, and machines with no agents.
type bed struct {
	*testing.T
	authority *pki.Authority
	operators []string
	states    []string
	drivers   []*hosts.Driver
	stop      func()
	sites     map[fleet.MachineID]hosts.Site
	halt      map[fleet.MachineID]func()
	admin     *http.Client
	store     *ledger.Store
}

func newBed(t *testing.T) *bed {
	t.Parallel()
	authority, err := pki.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	b := &bed{
		T: t, authority: authority, operators: []string{newAddress(), newAddress()}, states: []string{t.TempDir(), t.TempDir()},
		sites: map[fleet.MachineID]hosts.Site{}, halt: map[fleet.MachineID]func(){},
	}
	b.admin = rpc.NewClient(b.credentials(pki.Admin, "dana"), pki.Operator)
	b.store = b.newLedger()
	b.start(b.store)
	for _, name := range []fleet.MachineID{"m1", "m2"} {
		b.sites[name] = hosts.Site(t.TempDir())
		require.NoError(t, b.sites[name].Join(t.Context(), b.token(time.Hour), machine(name, newPort()), false))
		b.serve(name)
	}
	return b
}

func machine(name fleet.MachineID, port int) hosts.Part {
	return hosts.Part{Machine: &hosts.Machine{ID: name, Zone: "a", Rack: "a1", Host: host, Port: port, Capacity: 10}}
}

func (b *bed) credentials(role pki.Role, name string) *pki.Credentials {
	dir := pki.Dir(b.TempDir())
	require.NoError(b, b.authority.Issue(dir, pki.Identity{Role: role, Name: name}, host))
	creds, err := pki.Load(dir)
	require.NoError(b, err)
	return creds
}

func (b *bed) newLedger() *ledger.Store {
	config := ledger.Config{Dir: b.TempDir(), Credentials: b.credentials(pki.Operator, "op0"), Peers: map[fleet.OperatorID]string{"op0": newAddress()}}
	require.NoError(b, ledger.Create(config.Dir, "op0", config.Peers))
	store, err := ledger.Start(b.Context(), config)
	require.NoError(b, err)
	b.Cleanup(store.Close)
	<-store.Ready()
	return store
}

// background runs tasks until the function that it returns is called, or the test ends.
func (b *bed) background(tasks ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(b.Context())
	var running sync.WaitGroup
	for _, task := range tasks {
		running.Go(func() { task(ctx) })
	}
	stop = func() { cancel(); running.Wait() }
	b.Cleanup(stop)
	return stop
}

// start runs the drivers. With no table they have only what they saved.
func (b *bed) start(table orchestrator.Table) {
	var tasks []func(context.Context)
	b.drivers = nil
	for i, address := range b.operators {
		creds, mux := b.credentials(pki.Operator, fmt.Sprint("op", i)), http.NewServeMux()
		d, err := hosts.NewDriver(hosts.Config{State: b.states[i], Credentials: creds, Authority: b.authority, Operators: b.operators})
		require.NoError(b, err)
		d.Mount(mux)
		l, err := net.Listen("tcp", address)
		require.NoError(b, err)
		b.drivers, tasks = append(b.drivers, d), append(tasks, func(ctx context.Context) { _ = rpc.Serve(ctx, l, creds, d.Guard(mux)) })
		if table != nil {
			tasks = append(tasks, func(ctx context.Context) { d.Run(ctx, table) })
		}
	}
	b.stop = b.background(tasks...)
}

func (b *bed) token(life time.Duration) hosts.Token {
	token, err := hosts.AskAny(b.Context(), b.admin, b.operators, hosts.IssueToken, hosts.TokenRequest{Life: life})
	require.NoError(b, err)
	return token
}

func (b *bed) serve(name fleet.MachineID) {
	site := b.sites[name]
	part, err := site.Read()
	require.NoError(b, err)
	creds, err := pki.Load(site.Credentials())
	require.NoError(b, err)
	disks, err := hosts.OpenDisks(*part.Machine, orchestrator.MachineDir(site))
	require.NoError(b, err)
	disks.CheckOwner = agent.CheckOwner
	l, err := net.Listen("tcp", part.Machine.Disks())
	require.NoError(b, err)
	b.halt[name] = b.background(func(ctx context.Context) { _ = disks.Serve(ctx, l, creds, part.Operators) })
}

func (b *bed) create(id fleet.VolumeID, on fleet.MachineID) scheduling.Volume {
	v, err := b.drivers[0].Do(b.Context(), scheduling.Call{Verb: scheduling.Create, Volume: id, Machine: on}, nil)
	require.NoError(b, err)
	return v
}

func (b *bed) await(id fleet.VolumeID, status scheduling.Status) (v scheduling.Volume) {
	require.EventuallyWithT(b, func(t *assert.CollectT) {
		var err error
		v, err = b.drivers[0].Volume(b.Context(), id)
		require.NoError(t, err)
		require.Equal(t, status, v.Status)
	}, patience, poll)
	return v
}

func TestPlainHostsKeepThePlatformContract(t *testing.T) {
	b := newBed(t)
	contract.Run(t, contract.Platform{
		One: b.drivers[0], Other: b.drivers[1],
		Dir: func(m fleet.MachineID) orchestrator.MachineDir { return orchestrator.MachineDir(b.sites[m]) },
		Own: func(dir string, id fleet.Identity) error {
			return os.WriteFile(volume.ManifestPath(dir), volume.Manifest{Identity: id}.Encode(), 0o600)
		},
		Silence: func(m fleet.MachineID) func() { b.halt[m](); return func() { b.serve(m) } },
	})
}

func TestATokenEnrolsAndDoesNothingElse(t *testing.T) {
	b := newBed(t)
	token, brief, other := b.token(time.Hour), b.token(time.Nanosecond), newBedToken(t)
	first, err := b.sites["m1"].Read()
	require.NoError(t, err)
	elsewhere := machine("m3", newPort())
	elsewhere.Machine.Zone = "b"
	for want, trial := range map[string]struct {
		token hosts.Token
		part  hosts.Part
	}{
		"ran out": {brief, machine("m3", newPort())}, "not a whole token": {token[:len(token)/2], machine("m3", newPort())},
		"with another disk": {token, machine("m1", newPort())}, "uses the ports": {token, machine("m3", first.Machine.Port+5)},
		"rack a1 is in zone a": {token, elsewhere}, "the name must be": {token, machine("../m3", newPort())},
	} {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			require.ErrorContains(c, hosts.Site(t.TempDir()).Join(t.Context(), trial.token, trial.part, false), want)
		}, patience, poll)
	}
	require.ErrorContains(t, b.sites["m1"].Join(t.Context(), other, first, false), "another fleet")
	require.NoError(t, b.sites["m1"].Join(t.Context(), token[:70]+"\r\n"+token[70:], first, false), "again, with a token that was pasted")

	joining := rpc.NewClient(b.credentials(pki.Joining, "dana"), pki.Operator)
	_, err = hosts.IssueToken.Call(t.Context(), joining, b.operators[0], hosts.TokenRequest{Life: time.Hour})
	require.Equal(t, fleet.Denied, fleet.ReasonOf(err))
}

func newBedToken(t *testing.T) hosts.Token {
	authority, err := pki.CreateAuthority(t.TempDir())
	require.NoError(t, err)
	token, err := hosts.NewToken(authority, []string{newAddress()}, "eve", time.Hour)
	require.NoError(t, err)
	return token
}

func TestOnlyAPersonEndsASilentMachinesVolumes(t *testing.T) {
	b := newBed(t)
	remove := func(destroyed bool) error {
		_, err := hosts.RemoveMachine.Call(t.Context(), b.admin, b.operators[0], hosts.Removal{Machine: "m1", Destroyed: destroyed})
		return err
	}
	b.create("shop.1", "m1")
	b.await("shop.1", scheduling.Available)
	require.ErrorContains(t, remove(true), "requorum drain m1")
	b.halt["m1"]()
	b.await("shop.1", scheduling.Unreachable)
	require.ErrorContains(t, remove(false), "--destroyed")
	require.NoError(t, remove(true))
	b.await("shop.1", scheduling.Gone)

	creds, err := pki.Load(b.sites["m1"].Credentials())
	require.NoError(t, err)
	_, err = hosts.ListMachines.Call(t.Context(), rpc.NewClient(creds, pki.Operator), b.operators[0], rpc.None{})
	require.ErrorContains(t, err, "was removed")
	part, err := b.sites["m1"].Read()
	require.NoError(t, err)
	require.ErrorContains(t, b.sites["m1"].Join(t.Context(), b.token(time.Hour), part, false), "was removed")
}

func TestAKeeperIsRemovedOnlyOnAPersonsWordThatItIsDestroyed(t *testing.T) {
	b := newBed(t)
	remove := func(destroyed bool) error {
		_, err := hosts.RemoveMachine.Call(t.Context(), b.admin, b.operators[0], hosts.Removal{Machine: "m1", Destroyed: destroyed})
		return err
	}
	silent := func(want bool) {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			all, err := hosts.ListMachines.Call(t.Context(), b.admin, b.operators[0], rpc.None{})
			require.NoError(c, err)
			require.Equal(c, []any{0, 1, want}, []any{all[0].Volumes, all[0].Mirrors, all[0].Silent})
		}, patience, poll)
	}
	shop := fleet.NewCluster("uid", fleet.Spec{Name: "shop", Members: 3})
	shop.Mirrors = []fleet.Mirror{{ID: "old", Keeper: "m1", State: fleet.Released}, {ID: "last", Keeper: "m1", State: fleet.InForce}}
	_, err := b.store.Put(t.Context(), ledger.Record{Cluster: shop}, nil)
	require.NoError(t, err)
	silent(false)
	require.ErrorContains(t, remove(false), "mirrors, such as one of shop")
	b.halt["m1"]()
	silent(true)
	require.ErrorContains(t, remove(false), "--destroyed")
	require.NoError(t, remove(true))
}

func TestAMachineWhoseAddressPassedToAnotherIsNotCalledThere(t *testing.T) {
	b := newBed(t)
	old, err := b.sites["m1"].Read()
	require.NoError(t, err)
	b.halt["m1"]()
	b.sites["m3"] = hosts.Site(t.TempDir())
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		require.NoError(c, b.sites["m3"].Join(t.Context(), b.token(time.Hour), machine("m3", old.Machine.Port), false))
	}, patience, poll)
	b.serve("m3")
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		all, err := b.drivers[0].Machines(t.Context())
		require.NoError(c, err)
		require.Len(c, all, 3)
		require.Equal(c, []string{"", old.Machine.Agent()}, []string{all[0].Agent, all[2].Agent})
	}, patience, poll)
}

func TestMachinesVolumesAndPortsOutliveTheLedger(t *testing.T) {
	b := newBed(t)
	v := b.create("shop.1", "m1")
	endpoint, err := b.drivers[0].Endpoint(t.Context(), "shop")
	require.NoError(t, err)
	b.stop()

	b.start(nil)
	listed, err := b.drivers[0].Volumes(t.Context())
	require.NoError(t, err)
	require.Equal(t, v.Address, listed[0].Address, "a rebuild lists them with no ledger")
	require.Greater(t, listed[0].Version, v.Version)
	_, err = b.drivers[0].Volume(t.Context(), "shop.2")
	require.Error(t, err, "it is not known to be gone")
	b.stop()

	// The second operator has lost its disk too. It knows only what machines say, and the first puts back.
	b.states[1] = t.TempDir()
	b.halt["m2"]()
	b.start(nil)
	for i, unlisted := range []int{1, 0} {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			census, err := b.drivers[i].Census(t.Context())
			require.NoError(c, err)
			require.Len(c, census.Volumes, 1)
			require.Equal(c, []any{v.Address, unlisted}, []any{census.Volumes[0].Address, census.Unlisted})
		}, patience, poll)
	}
	b.stop()
	b.halt["m1"]()
	rebuilt := b.newLedger()
	for range 20 { // a rebuild's versions are above all of the old ledger's
		require.NoError(t, rebuilt.UpdateSettings(t.Context(), func(*fleet.Settings) {}))
	}
	b.start(rebuilt)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		found, err := b.drivers[1].Volume(t.Context(), "shop.1")
		require.NoError(c, err)
		require.Equal(c, v.Address, found.Address)
	}, patience, poll)
	again, err := b.drivers[1].Endpoint(t.Context(), "shop")
	require.NoError(t, err)
	require.Equal(t, endpoint, again)
}

// changeBehindAStaleCopy changes m1 and rebuilds the ledger. An operator that missed the change is first to fill it again.
func (b *bed) changeBehindAStaleCopy(change func() error) {
	t := b.T
	b.halt["m1"]()
	_, err := hosts.ListMachines.Call(t.Context(), b.admin, b.operators[0], rpc.None{}) // which brings its copy up to date
	require.NoError(t, err)
	b.stop()
	stale, current := t.TempDir(), b.states[0]
	require.NoError(t, os.CopyFS(stale, os.DirFS(current)))
	b.start(b.store)
	require.EventuallyWithT(t, func(c *assert.CollectT) { require.NoError(c, change()) }, patience, poll)
	_, err = hosts.ListMachines.Call(t.Context(), b.admin, b.operators[0], rpc.None{})
	require.NoError(t, err)
	b.stop()

	rebuilt := b.newLedger()
	for range 20 { // a rebuild's versions are above all of the old ledger's
		require.NoError(t, rebuilt.UpdateSettings(t.Context(), func(*fleet.Settings) {}))
	}
	b.states = []string{stale, t.TempDir()}
	b.start(rebuilt)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		all, err := b.drivers[1].Machines(t.Context())
		require.NoError(c, err)
		require.Len(c, all, 2, "the stale copy is first")
	}, patience, poll)
	b.stop()
	b.states[1] = current
	b.start(rebuilt)
}

func TestAStaleCopyUndoesNoRemovalAfterARebuild(t *testing.T) {
	b := newBed(t)
	b.changeBehindAStaleCopy(func() error {
		_, err := hosts.RemoveMachine.Call(t.Context(), b.admin, b.operators[0], hosts.Removal{Machine: "m1", Destroyed: true})
		return err
	})
	require.Eventually(t, func() bool { return len(b.drivers[0].Removed()) == 1 && len(b.drivers[1].Removed()) == 1 }, patience, poll)
}

func TestAStaleCopyUndoesNoChangeOfAddressAfterARebuild(t *testing.T) {
	b := newBed(t)
	moved, err := b.sites["m1"].Read()
	require.NoError(t, err)
	moved.Machine.Host = "127.0.0.9"
	b.changeBehindAStaleCopy(func() error { return b.sites["m1"].Join(t.Context(), b.token(time.Hour), moved, true) })
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		for _, operator := range b.operators {
			all, err := hosts.ListMachines.Call(t.Context(), b.admin, operator, rpc.None{})
			require.NoError(c, err)
			require.Equal(c, *moved.Machine, all[0].Machine)
		}
	}, patience, poll)
}

func TestAGatewayFollowsAMachineToItsNewAddressAndStartsAlone(t *testing.T) {
	b := newBed(t)
	b.create("shop.1", "m1")
	endpoint, err := b.drivers[0].Endpoint(t.Context(), "shop")
	require.NoError(t, err)
	site := hosts.Site(t.TempDir())
	require.NoError(t, site.Join(t.Context(), b.token(time.Hour), hosts.Part{Gateway: &hosts.Gateway{Name: "g", Bind: "127.0.0.1"}}, false))
	part, err := site.Read()
	require.NoError(t, err)
	creds, err := pki.Load(site.Credentials())
	require.NoError(t, err)
	follower := hosts.NewFollower(site, part, rpc.NewClient(creds, pki.Operator))
	before, err := follower.Routes(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, endpoint, before.Routes[0].Listen)

	b.halt["m1"]()
	moved, err := b.sites["m1"].Read()
	require.NoError(t, err)
	moved.Machine.Host = "moved.invalid"
	require.ErrorContains(t, b.sites["m1"].Join(t.Context(), b.token(time.Hour), moved, false), "--confirm-stopped", "it may be a copy")
	require.NoError(t, b.sites["m1"].Join(t.Context(), b.token(time.Hour), moved, true))
	_, err = hosts.OpenDisks(*moved.Machine, orchestrator.MachineDir(b.sites["m1"]))
	require.NoError(t, err)
	after, err := follower.Routes(t.Context(), before.Version)
	require.NoError(t, err)
	require.Contains(t, after.Routes[0].Members[0].Client, "moved.invalid")
	placement, err := os.ReadFile(filepath.Clean(orchestrator.MachineDir(b.sites["m1"]).Placement("shop.1")))
	require.NoError(t, err)
	require.Contains(t, string(placement), after.Routes[0].Members[0].Client)

	b.stop()
	alone, err := hosts.NewFollower(site, part, nil).Routes(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, after, alone)
}
