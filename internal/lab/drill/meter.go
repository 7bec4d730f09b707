package drill

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill/report"
	"requorum/internal/lab/sim"
)

// The fields of /proc/PID/stat, counted from the one after the command's name.
const (
	statState, statUser, statSystem, statResident = 0, 11, 12, 21
	ticksPerSecond                                = 100
)

func procStat(pid int) [][]byte {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if fields := bytes.Fields(text[bytes.LastIndexByte(text, ')')+1:]); err == nil && len(fields) > statResident {
		return fields
	}
	return nil
}

// usage is a process's CPU time at a moment, and its resident memory.
type usage struct {
	at           time.Time
	ticks, bytes int64
}

func usageOf(pid int) (usage, bool) {
	stat := procStat(pid)
	if stat == nil {
		return usage{}, false
	}
	number := func(i int) int64 { n, _ := strconv.ParseInt(string(stat[i]), 10, 64); return n }
	return usage{time.Now(), number(statUser) + number(statSystem), number(statResident) * int64(os.Getpagesize())}, true
}

// meter counts what the fleet uses from the first fault on.
type meter struct {
	once     sync.Once
	counters sim.Counters
	err      error
	// firstCalls is set by end.
	firstCalls map[fleet.ClusterName]time.Time

	mu          sync.Mutex
	first, last map[int]usage
	peak        int64
}

func (m *meter) begin(ctx context.Context, f *sim.Fleet, running []sim.Process) {
	if f == nil {
		return // only the simulation has counters
	}
	m.once.Do(func() {
		m.counters, m.err = f.Counters(ctx)
		m.mu.Lock()
		defer m.mu.Unlock()
		m.first, m.last = map[int]usage{}, map[int]usage{}
		for _, p := range running {
			if p.Role != OperatorProcess {
				continue
			}
			// The process ID may be another host's.
			command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", p.PID))
			if u, ok := usageOf(p.PID); ok && bytes.Contains(command, []byte("\x00operator\x00")) {
				m.first[p.PID] = u
			}
		}
	})
}

func (m *meter) sample() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for pid := range m.first {
		if u, ok := usageOf(pid); ok {
			m.last[pid], m.peak = u, max(m.peak, u.bytes)
		}
	}
}

// end returns the costs, or nil if there was no fault.
func (m *meter) end(ctx context.Context, f *sim.Fleet) (*report.Costs, error) {
	if m.first == nil || m.err != nil {
		return nil, m.err
	}
	now, err := f.Counters(ctx)
	if err != nil {
		return nil, err
	}
	m.firstCalls = now.FirstCalls
	costs := &report.Costs{
		BytesCopied:     now.BytesCopied - m.counters.BytesCopied,
		BytesMoved:      now.BytesMoved - m.counters.BytesMoved,
		BackupBytesRead: now.BackupBytesRead - m.counters.BackupBytesRead,
		Overrun:         report.Seconds(now.Overrun - m.counters.Overrun),
		MoveDelay:       report.Seconds(now.MoveDelay - m.counters.MoveDelay),
		OperatorBytes:   m.peak,
		Unlimited:       now.Unlimited - m.counters.Unlimited,
	}
	for verb, n := range now.Calls {
		costs.SchedulerCalls += n - m.counters.Calls[verb]
	}
	for verb, n := range now.Refusals {
		costs.Refusals += n - m.counters.Refusals[verb]
	}
	for pid, last := range m.last {
		// One that died with the fault ran too briefly to have a mean.
		if span := last.at.Sub(m.first[pid].at); span > noticeTime {
			costs.OperatorCores = max(costs.OperatorCores, float64(last.ticks-m.first[pid].ticks)/ticksPerSecond/span.Seconds())
		}
	}
	return costs, nil
}
