package sim_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/sim"
	"requorum/internal/lab/sim/proc"
	"requorum/internal/lab/world"
	"requorum/internal/wire/api"
	"requorum/internal/wire/fleetfile"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

func upLarge(b *testing.B, racks, machines, clusters int) bench {
	file := fleetfile.Default()
	file.Topology.RacksPerZone, file.Topology.MachinesPerRack, file.Clusters = racks, machines, make([]fleet.Spec, clusters)
	return bench{up(b, b.TempDir(), sim.Options{File: &file, Bare: true}), b}
}

// placeMany places four members each of some clusters.
func (b bench) placeMany(clusters int) []scheduling.Volume {
	scheduler, machines := b.Scheduler(), b.Layout().Machines
	var calls errgroup.Group
	calls.SetLimit(256)
	for i := range 4 * clusters {
		calls.Go(func() error {
			call := scheduling.Call{Volume: fleet.NewVolumeID(fleet.ClusterName(fmt.Sprint("c", i/4)), uint32(i%4)), Machine: machines[i%len(machines)].ID}
			_, err := scheduler.Endpoint(b.t.Context(), call.Volume.Cluster())
			for _, call.Verb = range []scheduling.Verb{scheduling.Create, scheduling.Attach, scheduling.Start} {
				if err == nil {
					_, err = world.Regardless(b.t.Context(), scheduler, call, nil)
				}
			}
			return err
		})
	}
	require.NoError(b.t, calls.Wait())
	return must(scheduler.Volumes(b.t.Context()))
}

// cores measures a process's CPU use over five seconds.
func cores(p sim.Process) float64 {
	ticks := func() int {
		fields := strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.PID)))))
		return must(strconv.Atoi(fields[13])) + must(strconv.Atoi(fields[14]))
	}
	before := ticks()
	time.Sleep(5 * time.Second)
	return float64(ticks()-before) / 100 / 5
}

func BenchmarkKillAZoneOf230(b *testing.B) {
	f := upLarge(b, 4, 4, 0)
	for i := range 230 {
		_, address := f.standIn(fleet.NewVolumeID("a", uint32(i)), f.Layout().Machines[i%16].ID)
		for range 24 { // about as many as a member of a cluster of five has
			dial(b, address.Client)
		}
	}
	began := time.Now()
	require.Len(b, find(b, f.Fleet, "member", ""), 230)
	b.ReportMetric(float64(time.Since(began).Milliseconds()), "ms-to-list")
	began = time.Now()
	require.NoError(b, f.Pause(b.Context(), "z0", sim.Keep))
	b.ReportMetric(float64(time.Since(began).Milliseconds()), "ms-to-stop")
	began = time.Now()
	require.NoError(b, f.Kill(b.Context(), "z0", sim.Keep))
	b.ReportMetric(float64(time.Since(began).Milliseconds()), "ms-to-kill")
}

func BenchmarkSchedule17000Volumes(b *testing.B) {
	f := upLarge(b, 37, 9, 4250)
	gateways := find(b, f.Fleet, "gateway", "")
	proc.Signal(syscall.SIGSTOP, gateways...) // there are no members to probe
	began := time.Now()
	require.Len(b, f.placeMany(4250), 17_000)
	b.ReportMetric(3*17_000/time.Since(began).Seconds(), "calls/s")
	began = time.Now()
	must(f.Scheduler().Volumes(b.Context()))
	b.ReportMetric(float64(time.Since(began).Milliseconds()), "ms-to-list")
	b.ReportMetric(cores(find(b, f.Fleet, "scheduler", "")[0]), "idle-cores")
}

func BenchmarkAGatewayWith500Clusters(b *testing.B) {
	f, credentials, mux := upLarge(b, 6, 3, 500), pki.Dir(b.TempDir()), http.NewServeMux()
	var hosts []string
	for _, m := range f.Layout().Machines {
		hosts = append(hosts, m.Address)
	}
	require.NoError(b, must(f.Authority()).Issue(credentials, pki.Identity{Role: pki.Member, Name: "all"}, hosts...))
	api.HandleReadiness(mux, func(context.Context, api.ReadyRequest) (api.Readiness, error) { return api.IsReady, nil })
	inUse := map[fleet.ClusterName]bool{}
	for _, v := range f.placeMany(500) {
		inUse[v.ID.Cluster()] = true
		listener := must(net.Listen("tcp", v.Address.Control))
		go func() { _ = rpc.Serve(b.Context(), listener, must(pki.Load(credentials)), mux) }()
	}
	for cluster := range inUse { // it follows only those that have a client
		conn := must(net.Dial("tcp", must(f.Scheduler().Endpoint(b.Context(), cluster))))
		defer conn.Close()
	}
	time.Sleep(5 * time.Second) // the handshakes
	b.ReportMetric(cores(find(b, f.Fleet, "gateway", "")[0]), "cores")
}
