package agent_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/wire/api"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// BenchmarkRecovery times the agent's three steps on the way to a write.
func BenchmarkRecovery(b *testing.B) {
	c := newSerialWorld(b).newMachine().create("shop")
	spent := map[string]time.Duration{}
	timed := func(step string, f func()) {
		began := time.Now()
		f()
		spent[step] += time.Since(began)
	}
	for b.Loop() {
		c.write(100)
		var req message.RewriteRequest
		timed("testify", func() { req = c.nextRewrite(c.seal()) })
		timed("rewrite", func() { must(c.machine, api.Rewrite, req) })
		c.id = req.To
		permit := c.permit()
		timed("run", func() { must(c.machine, api.Run, permit) })
		timed("renew", func() { must(c.machine, api.OpenGate, api.Opening{Identity: c.id}) })
	}
	for step, d := range spent {
		b.ReportMetric(d.Seconds()*1000/float64(b.N), step+"-ms")
	}
}

// BenchmarkHotRecovery times its steps for a member that keeps running, and gets a mirror.
func BenchmarkHotRecovery(b *testing.B) {
	w := newSerialWorld(b)
	c, keeper := w.newMachine().create("shop"), w.newMachine()
	spent := map[string][]time.Duration{}
	timed := func(step string, f func()) {
		began := time.Now()
		f()
		spent[step] = append(spent[step], time.Since(began))
	}
	for b.Loop() {
		c.write(100)
		var req message.CarryRequest
		timed("freeze", func() { req = c.nextCarry(c.freeze(), keeper.mirrorOn(fleet.MirrorID(fmt.Sprint(c.id.Generation())))) })
		timed("carry", func() { must(c.machine, api.Carry, req) })
		c.id = req.To
		timed("renew", func() { must(c.machine, api.OpenGate, api.Opening{Identity: c.id}) })
	}
	for step, all := range spent {
		slices.Sort(all)
		b.ReportMetric(all[len(all)/2].Seconds()*1000, step+"-ms")
	}
}

// BenchmarkSteadyState measures an agent with 17 members that each take 7.5 writes a second. In a
// large fleet their 55 fellow members are all on different machines, whose agents are played here.
func BenchmarkSteadyState(b *testing.B) {
	const members, peers, window = 17, 55, 20 * time.Second
	w := newSerialWorld(b)
	m := w.newMachine()
	ctx, stop := context.WithCancel(b.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	every := func(period time.Duration, f func()) {
		load.Go(func() {
			time.Sleep(rand.N(period))
			for tick := time.Tick(period); ctx.Err() == nil; <-tick {
				f()
			}
		})
	}
	name := func(i int) fleet.ClusterName { return fleet.ClusterName(fmt.Sprint("shop-", i%members)) }
	for i := range peers {
		w.playAgent(ctx, identity(name(i), uint32(2+i), 1), m)
	}
	for i := range members {
		c := m.create(name(i))
		client := c.client()
		defer client.Close()
		every(time.Second*2/15, func() { c.put(client) })
	}
	time.Sleep(window / 4)
	before := m.cpu()
	for b.Loop() {
		time.Sleep(window)
	}
	b.ReportMetric(100*(m.cpu()-before).Seconds()/b.Elapsed().Seconds(), "%core")
	b.ReportMetric(m.megabytes("VmRSS"), "RSS-MB")
	b.ReportMetric(m.megabytes("RssAnon"), "own-MB")
}

// playAgent stands in for an agent that has a busy member, and shares floors with a real one.
func (w *world) playAgent(ctx context.Context, id fleet.Identity, with *machine) {
	creds, mux := w.credentials(pki.Identity{Role: pki.Agent, Name: string(id.Volume)}), http.NewServeMux()
	api.FollowFloors.HandleStream(mux, func(ctx context.Context, _ []fleet.ClusterUID, out http.ResponseWriter) error {
		time.Sleep(rand.N(time.Second))
		for floor := (fleet.Floor{}); ctx.Err() == nil; time.Sleep(time.Second) {
			floor.Commit.Index++
			_ = json.NewEncoder(out).Encode(map[fleet.ClusterUID]fleet.Floors{id.UID: {fleet.FloorKey(id.Member): floor}})
			_ = http.NewResponseController(out).Flush()
		}
		return nil
	})
	l, err := net.Listen("tcp", w.address())
	require.NoError(w.t, err)
	go func() { _ = rpc.Serve(ctx, l, creds, mux) }()
	w.eachOperator(func(o *operator) { o.sharers[id.UID] = append(o.sharers[id.UID], l.Addr().String()) })
	go func() {
		if stream, err := api.FollowFloors.Open(ctx, rpc.NewClient(creds, pki.Agent), with.Listen, []fleet.ClusterUID{id.UID}); err == nil {
			_, _ = io.Copy(io.Discard, stream)
		}
	}()
}

func (m *machine) proc(name string) string {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", m.agent.Process.Pid, name))
	require.NoError(m.t, err)
	return string(text)
}

func (m *machine) cpu() (total time.Duration) {
	const tick = 10 * time.Millisecond
	for _, field := range strings.Fields(m.proc("stat"))[13:15] { // user and system time
		ticks, err := strconv.Atoi(field)
		require.NoError(m.t, err)
		total += time.Duration(ticks) * tick
	}
	return total
}

func (m *machine) megabytes(field string) float64 {
	kB, err := strconv.ParseFloat(regexp.MustCompile(field + `:\s*(\d+)`).FindStringSubmatch(m.proc("status"))[1], 64)
	require.NoError(m.t, err)
	return kB * 1024 / 1e6
}
