package scheduler

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/lab/sim/wire"
	"requorum/internal/lab/world"
	"requorum/internal/wire/fleetfile"
	"requorum/internal/wire/rpc"
)

// A rig is a scheduler on a fake clock. Its hosts h0, h1 and h2, one for each zone, are models that
// know only where each directory is.
type rig struct {
	*scheduler
	t    *testing.T
	site layout.Site
	stop func()

	hostMu     sync.Mutex
	places     map[string]string // "host volume" to a machine, or "" for the shelf
	conditions map[string]wire.Condition
	cut        map[string]bool
	// copied and started are what each host says of its copies.
	copied, started int64
	placements      int
	// loseReply has a call take effect once without its reply arriving.
	loseReply string
}

var reference = fleetfile.World{Preset: fleetfile.Reference, Volumes: fleetfile.Regional}

func withRig(t *testing.T, w fleetfile.World, test func(*testing.T, *rig), changes ...func(*fleetfile.File)) {
	synctest.Test(t, func(t *testing.T) {
		file := fleetfile.Default()
		file.World = w
		for _, change := range changes {
			change(&file)
		}
		l := &layout.Layout{File: file, Gateways: []layout.Spot{{Address: "g0", Port: 100, Ports: 2}, {Address: "g1", Port: 100, Ports: 2}}}
		for z := range 3 {
			l.Hosts = append(l.Hosts, layout.Spot{Host: fmt.Sprint("h", z), Address: fmt.Sprint("h", z), Port: 1})
		}
		for _, m := range file.Topology.Machines() {
			l.Machines = append(l.Machines, layout.Machine{ID: m.Machine, Zone: m.Zone, Rack: m.Rack, Spot: layout.Spot{Host: "h" + m.Zone[1:]}})
		}
		r := &rig{
			t: t, site: layout.Site{Dir: layout.Dir(t.TempDir()), Layout: l},
			places: map[string]string{}, conditions: map[string]wire.Condition{}, cut: map[string]bool{},
		}
		require.NoError(t, os.Mkdir(r.site.Dir.Path("sim"), 0o700))
		r.boot()
		defer func() { r.stop() }()
		test(t, r)
	})
}

func (r *rig) boot() {
	var err error
	r.scheduler, err = open(r.site, &http.Client{Transport: r})
	require.NoError(r.t, err)
	r.journal.durable = false
	ctx, cancel := context.WithCancel(r.t.Context())
	r.stop = func() {
		cancel()
		time.Sleep(time.Second)
		synctest.Wait()
		r.journal.close()
	}
	r.start(ctx)
}

func (r *rig) RoundTrip(request *http.Request) (*http.Response, error) {
	r.hostMu.Lock()
	defer r.hostMu.Unlock()
	host, mux := request.URL.Hostname(), http.NewServeMux()
	if r.cut[host] {
		return nil, errors.New("no route to host")
	}
	step := func(m wire.Move, barred bool, from, to string) error {
		if barred {
			return errOutOfReach
		}
		if _, there := r.places[from+" "+string(m.Volume)]; !there && !m.New {
			return fleet.Refuse(fleet.Empty, "no directory")
		}
		r.places[host+" "+string(m.Volume)] = to
		return nil
	}
	silent := func(m wire.Move) bool { return r.conditions[string(m.Machine)].Silent() }
	wire.Poll.Handle(mux, func(context.Context, *world.Limits) (wire.HostState, error) {
		return wire.HostState{Conditions: r.conditions, BytesCopied: r.copied, Started: r.started}, nil
	})
	wire.Detach.Handle(mux, func(_ context.Context, m wire.Move) (rpc.None, error) {
		return rpc.None{}, step(m, r.conditions[string(m.Machine)].Unreachable, host, "")
	})
	wire.Attach.Handle(mux, func(_ context.Context, m wire.Move) (rpc.None, error) {
		return rpc.None{}, step(m, silent(m), host, string(m.Machine))
	})
	wire.Fetch.Handle(mux, func(_ context.Context, m wire.Move) (int64, error) { return 1000, step(m, silent(m), m.From, "") })
	wire.Place.Handle(mux, func(_ context.Context, m wire.Move) (fleet.Address, error) {
		r.placements++
		return fleet.Address{Client: string(m.Machine) + ":1"}, step(m, silent(m), host, string(m.Machine))
	})
	wire.Drop.Handle(mux, func(_ context.Context, m wire.Move) (rpc.None, error) {
		if key := host + " " + string(m.Volume); r.places[key] == "" {
			delete(r.places, key)
		}
		return rpc.None{}, nil
	})
	request = request.Clone(request.Context())
	request.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{URIs: []*url.URL{{Scheme: "requorum", Host: "platform"}}}}}
	reply := httptest.NewRecorder()
	if mux.ServeHTTP(reply, request); r.loseReply == request.URL.Path {
		r.loseReply = ""
		return nil, errors.New("connection lost")
	}
	return reply.Result(), nil
}

// hostsDo changes the hosts, and lets the scheduler hear of it.
func (r *rig) hostsDo(change func()) {
	r.hostMu.Lock()
	change()
	r.hostMu.Unlock()
	_, _ = r.refresh(r.t.Context(), []string{"h0", "h1", "h2"})
}

func (r *rig) set(c wire.Condition, machines ...string) {
	r.hostsDo(func() {
		for _, m := range machines {
			r.conditions[m] = c
		}
	})
}

func (r *rig) directoriesAre(want map[string]string) {
	r.t.Helper()
	time.Sleep(3 * tidyEvery)
	r.hostsDo(func() { require.Equal(r.t, want, r.places) })
}

func (r *rig) limit() {
	_, err := r.enforce(r.t.Context(), rpc.None{})
	require.NoError(r.t, err)
}

func (r *rig) try(verb scheduling.Verb, v fleet.VolumeID, m fleet.MachineID) (scheduling.Volume, error) {
	return r.do(r.t.Context(), r.look(v).Call(verb, m), func() {})
}

func (r *rig) call(verb scheduling.Verb, v fleet.VolumeID, m fleet.MachineID) scheduling.Volume {
	r.t.Helper()
	volume, err := r.try(verb, v, m)
	require.NoError(r.t, err)
	return volume
}

func (r *rig) placed(v fleet.VolumeID, m fleet.MachineID) scheduling.Volume {
	r.call(create, v, m)
	r.call(attach, v, m)
	return r.call(start, v, m)
}

func (r *rig) listed() []scheduling.Volume {
	page, err := r.listVolumes(r.t.Context(), "")
	require.NoError(r.t, err)
	return page.Items
}

func (r *rig) ready(machine int) bool {
	page, err := r.listMachines(r.t.Context(), "")
	require.NoError(r.t, err)
	return page.Items[machine].Ready
}

func seconds(do func()) float64 {
	began := time.Now()
	do()
	return time.Since(began).Seconds()
}
