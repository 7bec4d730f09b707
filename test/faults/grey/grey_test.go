package grey

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/drill/drilltest"
)

const (
	probeEvery, probeTimeout = 50 * time.Millisecond, 2 * time.Second
	// allowance is how much longer than stock etcd's a gap in writes may be.
	allowance = 3 * time.Second
	// replacement outlasts the wait for a sick member, and its replacement. aftermath is watched after each fault.
	replacement, aftermath = 80 * time.Second, 15 * time.Second
	hang                   = time.Hour
)

func TestMain(m *testing.M) { drilltest.Main(m) }

var faults = []struct {
	name   string
	inject func(*bed)
}{
	{"slow-follower", func(d *bed) { d.delaySyncs(d.follower, 2*time.Second); time.Sleep(replacement) }},
	{"slow-leader", func(d *bed) { d.delaySyncs(d.leader, 700*time.Millisecond) }},
	{"hung-leader", func(d *bed) { d.delaySyncs(d.leader, hang); time.Sleep(replacement) }},
	{"slow-followers", func(d *bed) {
		d.delaySyncs(d.follower, 1500*time.Millisecond)
		d.delaySyncs(d.third, 1500*time.Millisecond)
		time.Sleep(replacement)
	}},
	{"hung-followers", func(d *bed) {
		defer d.delaySyncs(d.follower, hang)()
		defer d.delaySyncs(d.third, hang)()
		time.Sleep(30 * time.Second)
	}},
	{"paused-leader", func(d *bed) {
		for _, s := range []subject{d.ours, d.stock} {
			require.NoError(d, syscall.Kill(s.pids[d.leader], syscall.SIGSTOP))
		}
	}},
	// Stock etcd has no such move, so it is left as it is.
	{"drain-beside-slow", func(d *bed) {
		d.delaySyncs(d.follower, 1500*time.Millisecond)
		time.Sleep(10 * time.Second)
		for _, m := range d.members() {
			if m.zone() == d.third {
				d.run(d.requorum(outside, "drain", m.Machine)...)
			}
		}
		time.Sleep(replacement)
	}},
	{"leader-unheard", func(d *bed) {
		d.deafen(d.follower, []string{machinesIn(d.follower)}, machinesIn(d.leader))
		time.Sleep(aftermath)
	}},
	{"leader-half-cut", func(d *bed) {
		d.partMachines(d.leader, d.follower)
		d.partMachines(d.leader, d.third)
		time.Sleep(replacement)
	}},
	{"three-way-cut", func(d *bed) {
		d.partMachines(d.leader, d.follower)
		d.partMachines(d.follower, d.third)
		d.partMachines(d.third, d.leader)
		time.Sleep(18 * time.Second)
		d.mend()
		d.partMachines(d.leader, d.follower)
		d.partMachines(d.leader, d.third)
		time.Sleep(aftermath)
	}},
	{"zone-away", func(d *bed) { d.takeAway(d.leader, 15*time.Second) }},
	{"zone-away-twice", func(d *bed) {
		d.takeAway(d.follower, 10*time.Second)
		time.Sleep(5 * time.Second)
		d.takeAway(d.follower, 15*time.Second)
	}},
	{"zone-flaps", func(d *bed) {
		for range 15 {
			d.takeAway(d.leader, 1500*time.Millisecond)
			time.Sleep(1500 * time.Millisecond)
		}
	}},
}

// BenchmarkGreyFaults reports the longest gap between acknowledged writes, for Requorum at its stable
// address and for stock etcd on the same hosts. It needs etcd, strace, ip and nft, and a network of its own:
//
//	go test -exec 'unshare -rn' ./test/faults/grey -bench . -benchtime 1x -timeout 1h
func BenchmarkGreyFaults(b *testing.B) {
	for _, f := range faults {
		b.Run(f.name, func(b *testing.B) {
			d := newBed(b)
			ours, stock := probe(d.ours), probe(d.stock)
			for b.Loop() {
				time.Sleep(3 * time.Second)
				f.inject(d)
				time.Sleep(aftermath)
			}
			ourGap, ourFailures := ours()
			stockGap, stockFailures := stock()
			b.ReportMetric(ourGap.Seconds(), "gap-s")
			b.ReportMetric(stockGap.Seconds(), "stock-gap-s")
			b.ReportMetric(ourFailures, "failed-%")
			b.ReportMetric(stockFailures, "stock-failed-%")
			require.LessOrEqual(b, ourGap, stockGap+allowance, "stock etcd's gap was %s", stockGap)
		})
	}
}

// probe writes until stop is called, whether or not earlier writes have been answered.
func probe(s subject) (stop func() (gap time.Duration, percentFailed float64)) {
	var mu sync.Mutex
	var writes sync.WaitGroup
	var longest time.Duration
	var sent, failed float64
	last := time.Now()
	note := func(err error) {
		mu.Lock()
		defer mu.Unlock()
		if sent++; err != nil {
			failed++
		} else {
			longest, last = max(longest, time.Since(last)), time.Now()
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	writes.Go(func() {
		for tick := time.Tick(probeEvery); ctx.Err() == nil; <-tick {
			writes.Go(func() {
				ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
				defer cancel()
				_, err := s.client.Put(ctx, "probe", string(make([]byte, 512)))
				note(err)
			})
		}
	})
	return func() (time.Duration, float64) {
		ended := time.Now()
		cancel()
		writes.Wait()
		return max(longest, ended.Sub(last)), 100 * failed / sent
	}
}
