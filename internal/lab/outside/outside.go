// Package outside drills a fleet that it did not start and can't see into. It is a client of each
// cluster, runs commands that break or change the fleet, and checks every request.
package outside

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/drill/history"
	"requorum/internal/lab/drill/traffic"
)

const (
	calm = 3 * time.Second
	// steady is how long probes must succeed for a cluster to count as writable.
	steady        = 10 * time.Second
	checkPatience = time.Minute
	lookEvery     = 500 * time.Millisecond
	fanOut        = 24
)

// Target is one cluster, as its tenant reaches it.
type Target struct {
	Name      fleet.ClusterName
	Endpoints []string
	TLS       *tls.Config
}

// Step is a shell command. A fault is timed from its start, so it must return at once. Any other step
// returns when its work is done.
type Step struct {
	Name, Command string
	Fault         bool
}

// Config is a drill.
type Config struct {
	Targets []Target
	Steps   []Step
	// Writes is each cluster's rate a second, and Data what it is loaded with first.
	Writes float64
	Data   int64
	// Grace is how long after a step the clusters have to take writes again.
	Grace time.Duration
	// Log gets the progress, and the commands' output.
	Log io.Writer
}

// StepResult is what clients saw from one step until the next.
type StepResult struct {
	Name  string `json:"name"`
	Fault bool   `json:"fault"`
	// Median and P99 are over the clusters: the time to writable after a fault, or else the longest wait for a write.
	Median time.Duration `json:"median"`
	P99    time.Duration `json:"p99"`
	Sent   int           `json:"sent"`
	Failed int           `json:"failed"`
	// Failures has the failed requests, by their error.
	Failures map[string]*Failures `json:"failures"`
}

// Failures are a step's requests that ended with one error. The window is from the first's start to the last's end.
type Failures struct {
	history.Window
	Count    int                 `json:"count"`
	Clusters []fleet.ClusterName `json:"clusters"`
}

func (s *StepResult) count(cluster fleet.ClusterName, o history.Op) {
	s.Sent++
	if o.Answered {
		return
	}
	s.Failed++
	f := s.Failures[o.Error]
	if f == nil {
		f = &Failures{Window: history.Window{From: o.Start}}
		s.Failures[o.Error] = f
	}
	f.Count, f.From, f.To = f.Count+1, min(f.From, o.Start), max(f.To, o.End)
	if i, known := slices.BinarySearch(f.Clusters, cluster); !known {
		f.Clusters = slices.Insert(f.Clusters, i, cluster)
	}
}

// Result is a drill's. It held if it has no problems.
type Result struct {
	Steps        []StepResult `json:"steps"`
	Acknowledged int          `json:"acknowledged"`
	Lost         int          `json:"lost"`
	Problems     []string     `json:"problems"`
}

type drill struct {
	Config
	tenants []*traffic.Tenant
	epoch   time.Time
	// results has the steps that have begun, and starts when each did.
	results []StepResult
	starts  []time.Duration
}

// Run runs a drill. An error means that it has no result.
func Run(ctx context.Context, c Config) (Result, error) {
	d := &drill{Config: c}
	for _, target := range c.Targets {
		t, err := traffic.Connect(traffic.Config{
			Cluster: target.Name, Endpoints: target.Endpoints, TLS: target.TLS, Stock: true, Seed: 1,
			Writes: c.Writes, PreloadBytes: c.Data, ProbeEvery: traffic.ProbeEvery(len(c.Targets)),
		})
		if err != nil {
			return Result{}, err
		}
		defer t.Close()
		d.tenants = append(d.tenants, t)
	}
	if err := d.each(func(t *traffic.Tenant) error { return t.Prepare(ctx) }); err != nil {
		return Result{}, err
	}
	failure := d.exercise(ctx)
	if ctx.Err() != nil {
		return Result{}, context.Cause(ctx)
	}
	r := d.judge(ctx)
	if failure != nil {
		r.Problems = append(r.Problems, failure.Error())
	}
	return r, nil
}

func (d *drill) each(do func(*traffic.Tenant) error) error {
	var group errgroup.Group
	group.SetLimit(fanOut)
	for _, t := range d.tenants {
		group.Go(func() error { return do(t) })
	}
	return group.Wait()
}

func (d *drill) exercise(ctx context.Context) error {
	running, stop := context.WithCancel(ctx)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	d.epoch = time.Now()
	for _, t := range d.tenants {
		clients.Go(func() { t.Run(running, d.epoch) })
	}
	time.Sleep(calm)
	for _, step := range d.Steps {
		from := time.Since(d.epoch)
		fmt.Fprintf(d.Log, "%.0f s, at %s: %s\n", from.Seconds(), time.Now().Format(time.TimeOnly), step.Name)
		cmd := exec.CommandContext(ctx, "bash", "-c", step.Command)
		cmd.Stdout, cmd.Stderr, cmd.WaitDelay = d.Log, d.Log, time.Second
		d.starts, d.results = append(d.starts, from), append(d.results, StepResult{Name: step.Name, Fault: step.Fault, Failures: map[string]*Failures{}})
		done := traffic.StrikeAll(d.tenants)
		err := cmd.Run()
		ran := history.Window{From: from, To: time.Since(d.epoch)}
		done()
		if err != nil && !errors.Is(err, exec.ErrWaitDelay) {
			return fmt.Errorf("%s: %w", step.Name, err)
		}
		if err := d.awaitWritable(ctx, ran, &d.results[len(d.results)-1]); err != nil {
			return fmt.Errorf("after %s, %w", step.Name, err)
		}
	}
	return nil
}

// awaitWritable returns once no cluster's probe has failed for a while, and takes the step's figures from
// those same probes. So a late failure makes the step and its figure longer, and can't leave it without one.
func (d *drill) awaitWritable(ctx context.Context, ran history.Window, into *StepResult) error {
	hold := calm
	if into.Fault {
		hold += steady
	}
	for ; ctx.Err() == nil; time.Sleep(lookEvery) {
		var down fleet.ClusterName
		var times []time.Duration
		for _, t := range d.tenants {
			probes := t.Probes()
			if history.Total(history.Outages(probes, ran, hold)) == history.Never {
				down = t.Cluster
			}
			if into.Fault {
				times = append(times, history.Total(history.WithLate(history.Outages(probes, history.Pinpoint(probes, ran), steady), probes)))
			} else {
				times = append(times, history.LongestWait(probes, ran.From))
			}
		}
		into.Median, into.P99 = history.Quantile(times, 0.5), history.Quantile(times, 0.99)
		if down == "" {
			return nil
		} else if time.Since(d.epoch) > ran.To+d.Grace+hold {
			return fmt.Errorf("%s did not take writes for %s in a row within %s", down, hold, d.Grace)
		}
	}
	return nil
}

func (d *drill) judge(ctx context.Context) Result {
	r := Result{Steps: d.results, Problems: []string{}}
	var mu sync.Mutex
	_ = d.each(func(t *traffic.Tenant) error { // failures are problems
		final, unread := t.ReadFinal(ctx)
		h := t.History()
		h.Final = final
		verdict := history.Check(h, checkPatience)
		mu.Lock()
		defer mu.Unlock()
		r.Acknowledged, r.Lost = r.Acknowledged+verdict.Acknowledged, r.Lost+verdict.Lost
		if unread != nil {
			r.Problems = append(r.Problems, fmt.Sprintf("%s could not be read back: %v", t.Cluster, unread))
		}
		for _, f := range verdict.Findings {
			r.Problems = append(r.Problems, fmt.Sprintf("%s: %s, %d times, as in %s", t.Cluster, f.Breach, f.Count, f.Example))
		}
		for _, o := range h.Ops {
			// A request belongs to the step during which it ended, since that is what it may have met.
			if begun, _ := slices.BinarySearch(d.starts, o.End); begun > 0 && !o.Extra {
				r.Steps[begun-1].count(t.Cluster, o)
			}
		}
		return nil
	})
	return r
}
