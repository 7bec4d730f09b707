//go:build external

package healing

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/drill"
	"requorum/internal/node/volume"
)

const syncs = "fsync,fdatasync"

// delay has strace hold up some of a member's system calls, until it is stopped or the subtest ends.
func (p patient) delay(m drill.Member, calls string, by time.Duration, flags ...string) (stop func()) {
	p.Helper()
	flags = append(flags, "-f", "-qq", "-o", os.DevNull, "-p", strconv.Itoa(m.PID),
		"-e", "trace="+calls, "-e", fmt.Sprintf("inject=%s:delay_enter=%d", calls, by.Microseconds()))
	strace := exec.Command("strace", flags...)
	// Every other system call of the member waits for strace too, so on a busy machine that must go first.
	strace.Stderr, strace.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setsid: true}
	require.NoError(p, strace.Start())
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", strace.Process.Pid), []byte("-15"), 0) // only root may
	stop = sync.OnceFunc(func() {
		_ = strace.Process.Signal(syscall.SIGKILL)
		_ = strace.Wait()
	})
	p.Cleanup(stop)
	p.until("strace is attached", func() bool {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", m.PID))
		return err == nil && !strings.Contains(string(status), "TracerPid:\t0\n")
	})
	return stop
}

func TestSlowDisks(t *testing.T) {
	run(t, `
fleet: {rebalance: false, clusters: [{name: slow}, {name: all-slow}, {name: behind}, {name: slow-copy}]}
traffic: {writesPerSecond: 40}
groups: [{name: slow-copy, data: 3MB}]
`, cases{
		"slow": func(p patient) {
			leader, began := p.leader(), time.Now()
			p.delay(leader, syncs, 700*time.Millisecond)
			p.deposed(leader, began)
			p.staysPut()
		},
		"all-slow": func(p patient) {
			for _, m := range append(p.members(drill.Followers), p.leader()) {
				p.delay(m, syncs, 400*time.Millisecond)
			}
			time.Sleep(watchFor)
			require.Zero(p, p.steps("hand-over")+p.steps("restart"))
		},
		"behind": func(p patient) {
			sick, began := p.follower(), time.Now()
			p.delay(sick, syncs, 80*time.Second)
			p.replaced(sick.Volume, began)
			require.GreaterOrEqual(p, time.Since(began), time.Minute)
			require.Zero(p, p.steps("hand-over"), "a slow follower is not the leader's fault")
		},
		// A full copy reads the database's file, 32 KiB at a time. etcd itself maps it.
		"slow-copy": func(p patient) {
			const copyTime = 70 * time.Second
			p.outrunTheLog() // or the new member would need no copy
			var delays []func()
			for _, m := range p.members(drill.All) {
				path := filepath.Join(volume.DataDir(m.Dir), "member", "snap", "db")
				delays = append(delays, p.delay(m, "read,pread64", copyTime/(4e6>>15), "-P", path))
			}
			leaver, serial, began := p.follower(), p.record().Serial, time.Now()
			p.replace(leaver.Volume)
			p.until("the copy has taken its place", func() bool {
				r := p.record()
				return r.Member(leaver.Volume) == nil && r.Settled()
			})
			require.Greater(p, time.Since(began), time.Minute, "the copy was not slow enough to show anything")
			// The comparison reads the file too, in as many reads as the traffic has by now scattered its pages.
			for _, stop := range delays {
				stop()
			}
			require.Equal(p, serial+1, p.replaced(leaver.Volume, began).Serial, "the first learner is left to finish")
		},
	}.step(t))
}
