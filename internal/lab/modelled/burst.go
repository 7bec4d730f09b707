package modelled

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"requorum/internal/wire/pki"
)

// peakSpan is the stretch of time over which the busiest moment's reports are counted.
const peakSpan = 150 * time.Millisecond

// Burst is what a zone's death set off, from the fault until the last cluster was writable.
type Burst struct {
	// Calls are those that the operators made to living machines, and Passed those that machines made to each other, by path.
	Calls  map[string]Traffic `json:"calls"`
	Passed map[string]Traffic `json:"passed"`
	// BytesToDead is what the operators addressed to dead machines.
	BytesToDead int64 `json:"bytesToDead"`
	// Reports counts those to one operator, and PeakReports the most of them in any 150 ms.
	Reports     int `json:"reports"`
	PeakReports int `json:"peakReports"`
	// EarlyRejoins counts the members that were told to rejoin while some other cluster had yet to take a write.
	EarlyRejoins int `json:"earlyRejoins"`
	// The two living operators together allocated AllocatedBytes. The resident memory of the one that grew most did so by GrownBytes.
	AllocatedBytes int64 `json:"allocatedBytes"`
	GrownBytes     int   `json:"grownBytes"`
}

// Traffic counts calls of one kind, and the bytes of their requests.
type Traffic struct {
	Calls int   `json:"calls"`
	Bytes int64 `json:"bytes"`
}

// tally notes what happens after the fault. When the burst ended is known only afterwards, so each note has its time.
type tally struct {
	mu               sync.Mutex
	begun            bool
	calls            []talliedCall
	reports, rejoins []time.Time
}

type talliedCall struct {
	at    time.Time
	path  string
	from  pki.Role
	bytes int64
}

func (t *tally) begin() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.begun = true
}

func (t *tally) add(times *[]time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.begun {
		*times = append(*times, time.Now())
	}
}

// counting notes each call that the handler has answered.
func (t *tally) counting(calls http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, at := &countedBody{ReadCloser: r.Body}, time.Now()
		r.Body = body
		calls.ServeHTTP(w, r)
		caller, _ := pki.IdentityOf(r.TLS.PeerCertificates[0]) // the site made every certificate
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.begun {
			t.calls = append(t.calls, talliedCall{at, r.URL.Path, caller.Role, body.bytes})
		}
	})
}

type countedBody struct {
	io.ReadCloser
	bytes int64
}

func (b *countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.bytes += int64(n)
	return n, err
}

// until sums up the notes from before the end.
func (t *tally) until(end time.Time) Burst {
	t.mu.Lock()
	defer t.mu.Unlock()
	b := Burst{Calls: map[string]Traffic{}, Passed: map[string]Traffic{}}
	for _, call := range t.calls {
		kind := b.Calls
		if call.from == pki.Agent {
			kind = b.Passed
		}
		if call.at.Before(end) {
			kind[call.path] = Traffic{kind[call.path].Calls + 1, kind[call.path].Bytes + call.bytes}
		}
	}
	b.Reports, _ = slices.BinarySearchFunc(t.reports, end, time.Time.Compare)
	b.EarlyRejoins, _ = slices.BinarySearchFunc(t.rejoins, end, time.Time.Compare)
	for first, at := range t.reports[:b.Reports] {
		last, _ := slices.BinarySearchFunc(t.reports, at.Add(peakSpan), time.Time.Compare)
		b.PeakReports = max(b.PeakReports, last-first)
	}
	return b
}

// footprint is the memory of the operators that outlive the fault.
type footprint struct {
	allocated int64
	resident  []int
}

func (s *site) footprint(ctx context.Context, p *profiler) (f footprint, _ error) {
	stats, err := usage(pidsOf(s.operators[1:]))
	for _, stat := range stats {
		f.resident = append(f.resident, stat.ResidentMemory())
	}
	for operator := range p.metrics {
		allocated, failed := p.metric(ctx, operator, "go_memstats_alloc_bytes_total")
		f.allocated, err = f.allocated+int64(allocated), errors.Join(err, failed)
	}
	return f, err
}

// noteGrowth compares the operators' memory before the fault and after the burst.
func (b *Burst) noteGrowth(before, after footprint) {
	b.AllocatedBytes = after.allocated - before.allocated
	for i := range after.resident {
		b.GrownBytes = max(b.GrownBytes, after.resident[i]-before.resident[i])
	}
}

// metric reads one of an operator's metrics that has no labels.
func (p *profiler) metric(ctx context.Context, operator, name string) (float64, error) {
	page, err := p.get(ctx, operator, "/metrics")
	if err != nil {
		return 0, err
	}
	for line := range strings.Lines(string(page)) {
		if value, found := strings.CutPrefix(line, name+" "); found {
			return strconv.ParseFloat(strings.TrimSpace(value), 64)
		}
	}
	return 0, fmt.Errorf("%s has no metric %s", operator, name)
}
