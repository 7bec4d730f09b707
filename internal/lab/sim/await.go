package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/lab/sim/proc"
	"requorum/internal/lab/sim/wire"
	"requorum/internal/wire/access"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

const (
	awaitEvery = 200 * time.Millisecond
	// Up gives up after patience with no progress, or once a part has exited maxExits times.
	patience, maxExits = 3 * time.Minute, 3
	// Up stops waiting for clusters that have waited for a person for blockedFor.
	blockedFor = 15 * time.Second
	// pausesEvery is how often Up asks what is paused.
	pausesEvery = 3 * time.Second
	maxNamed    = 5
)

// errProgress is returned by a step that is not done, and has come closer.
var errProgress = errors.New("not done yet")

// errAiling is why Up stops waiting for an existing fleet, and leaves it running.
var errAiling = fleet.Refuse(fleet.OutOfReach, "the fleet is running, but not all of it has healed")

// until repeats a step until it succeeds or never will, while this host and its parts stay up.
func (f *Fleet) until(ctx context.Context, step func() error) error {
	var before map[string]int
	for deadline := time.Now().Add(patience); ; time.Sleep(awaitEvery) {
		state, err := ask(ctx, f, wire.Poll, f.site.HostAddr(f.site.Self), nil)
		if err == nil && state.Dir != "" && layout.Resolve(state.Dir) != f.site.Dir {
			return fleet.Refuse(fleet.Duplicate, "the fleet in %s has the addresses of this one, as a copy does: stop it first", state.Dir)
		}
		if err == nil {
			if before == nil {
				before = map[string]int{}
				maps.Copy(before, state.Exits)
			}
			for name, exits := range state.Exits {
				if exits-before[name] >= maxExits {
					return f.lastWords(name, "keeps exiting")
				}
			}
			err = step()
		}
		switch reason := fleet.ReasonOf(err); {
		case err == nil, reason == fleet.Invalid, reason == fleet.Denied, errors.Is(err, errAiling):
			return err
		case ctx.Err() != nil:
			return fmt.Errorf("interrupted before the fleet was up: %w", context.Cause(ctx))
		case !f.host.Alive():
			return f.lastWords(proc.Host, "has ended")
		case errors.Is(err, errProgress):
			deadline = time.Now().Add(patience)
		case time.Now().After(deadline):
			return fmt.Errorf("no progress for %s (the logs are in %s): %s", patience, f.site.Dir.Path("logs"), err.Error())
		}
	}
}

// await creates the clusters and waits for them. The world's limits come on only after that, so
// that creating a fleet is quick and teaches the operator nothing about them.
func (f *Fleet) await(ctx context.Context, o Options) error {
	var scheduler wire.SchedulerState
	err := f.until(ctx, func() (err error) {
		if _, err = f.Counters(ctx); err == nil {
			scheduler, err = ask(ctx, f, wire.Count, f.site.Scheduler.Addr(), rpc.None{})
		}
		return err
	})
	if err != nil || f.site.Bare {
		return err
	}
	operators, err := access.Open(f.Dir)
	if err != nil {
		return err
	}
	defer operators.Close()
	if o.File != nil {
		err = f.applyFile(ctx, operators, o.File)
	} else if !scheduler.Enforced {
		err = f.finishFirstFile(ctx, operators)
	}
	if err != nil {
		return err
	}
	c := census{progress: o.Progress, fresh: !scheduler.Enforced}
	asked := time.Now()
	err = f.until(ctx, func() error {
		// An overview may be old. A dry run of nothing reads the ledger linearizably, and names every cluster.
		recorded, err := operators.Apply(ctx, api.ApplyRequest{DryRun: true})
		if err != nil {
			return err
		}
		overview, err := operators.Overview(ctx)
		if err != nil {
			return err
		}
		if !c.fresh && time.Since(asked) > pausesEvery {
			status, err := operators.Status(ctx, api.StatusRequest{})
			if err != nil {
				return err
			}
			c.fleetPaused, c.paused, asked = status.Pause != nil, status.Paused, time.Now()
		}
		return c.take(recorded.Unlisted, overview.Clusters, time.Now())
	})
	if err != nil || scheduler.Enforced {
		return err
	}
	return f.until(ctx, func() error { return f.Enforce(ctx) })
}

// A census follows the clusters on their way to health.
type census struct {
	progress func(healthy, total int)
	fresh    bool

	fleetPaused bool
	paused      map[fleet.ClusterName]fleet.Pause

	best                int
	improved, unsettled time.Time
}

// pauseOf says what keeps the operators from healing a cluster, or is empty.
func (c *census) pauseOf(name fleet.ClusterName) string {
	if c.fleetPaused {
		return " (the fleet is paused, which `requorum resume --fleet` ends)"
	} else if _, paused := c.paused[name]; paused {
		return fmt.Sprintf(" (it is paused, which `requorum resume %s` ends)", name)
	}
	return ""
}

func (c *census) take(names []fleet.ClusterName, view []message.Summary, now time.Time) error {
	rows := make(map[fleet.ClusterName]message.Summary, len(view))
	for _, row := range view {
		rows[row.Name] = row
	}
	var ailing []string
	score, blocked := 0, 0
	for _, name := range names {
		row, seen := rows[name]
		if !seen {
			row = message.Summary{Name: name, State: message.Unknown}
		}
		pause := c.pauseOf(name)
		if score += row.Voters + row.Mirrors; row.State != message.Healthy && row.State != message.Full {
			ailing = append(ailing, fmt.Sprintf("%s is %s%s", row.Name, row.State, pause))
		} else if row.MirrorsDue {
			ailing = append(ailing, fmt.Sprintf("%s waits for its mirrors%s", row.Name, pause))
		} else {
			continue
		}
		if row.State == message.Blocked || row.State == message.Disputed || pause != "" { // each waits for a person
			blocked++
		}
	}
	healthy, total := len(names)-len(ailing), len(names)
	if c.progress != nil {
		c.progress(healthy, total)
	}
	if healthy == total {
		return nil
	}
	if healthy+blocked < total || c.unsettled.IsZero() {
		c.unsettled = now
	}
	if score += healthy; score > c.best || c.improved.IsZero() {
		c.best, c.improved = score, now
		return errProgress
	}
	news := fmt.Sprintf("%d of %d clusters are healthy: %s", healthy, total, strings.Join(ailing[:min(len(ailing), maxNamed)], ", "))
	if !c.fresh && (now.Sub(c.unsettled) > blockedFor || now.Sub(c.improved) > patience-blockedFor) {
		return fmt.Errorf("%w; %s; `requorum status` says why", errAiling, news)
	}
	return errors.New(news)
}
