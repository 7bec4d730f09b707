package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/sim/host"
	"requorum/internal/lab/sim/layout"
	"requorum/internal/lab/sim/proc"
	"requorum/internal/wire/fleetfile"
)

// Options say what Up starts.
type Options struct {
	// File is needed for a new fleet. For one that exists, only its clusters, Rebalance, Mirror and SuspectAfter may differ.
	File *fleetfile.File
	// Binary is the requorum executable; this process's own by default.
	Binary string
	// OperatorFlags and AgentFlags are added to those parts' command lines, and kept with a new fleet.
	OperatorFlags, AgentFlags []string
	// Bare starts only the world, for a caller that runs members itself: no operators, agents or clusters.
	Bare bool
	// Progress is called a few times a second while Up waits.
	Progress func(healthy, total int)
}

// Up starts the fleet in dir, making it if there is none, and returns when its clusters are healthy and mirrored.
// The fleet outlives the caller. If Up fails it stops what it started, with one exception: an
// existing fleet whose clusters won't all heal is left running, since it takes a running fleet to
// mend them, and Up returns it together with a refusal.
func Up(ctx context.Context, dir string, o Options) (*Fleet, error) {
	path := layout.Resolve(dir)
	var (
		fresh *layout.Layout
		claim io.Closer
	)
	site, err := layout.Open(dir)
	if fleet.ReasonOf(err) == fleet.NotFound && o.File != nil {
		if fresh, claim, err = claimBlock(*o.File); err == nil {
			defer claim.Close()
			fresh.Bare, fresh.OperatorFlags, fresh.AgentFlags = o.Bare, o.OperatorFlags, o.AgentFlags
			err = os.MkdirAll(string(path), 0o700)
		}
	} else if err == nil {
		err = unchanged(site.Layout, o)
	}
	if err != nil {
		return nil, err
	}
	lock := flock.New(string(path), flock.SetFlag(os.O_RDONLY))
	if mine, err := lock.TryLock(); err != nil || !mine {
		return nil, cmp.Or[error](err, fleet.Refuse(fleet.Busy, "another `requorum up` is starting the fleet in %s", dir))
	}
	defer lock.Close()
	running, err := proc.Scan(path)
	if err != nil {
		return nil, err
	}
	if fresh != nil && len(running) > 0 {
		return nil, fleet.Refuse(fleet.Busy, "a fleet that was moved or removed still runs under the name %s: `requorum down` stops it", path)
	} else if fresh != nil {
		if err := create(path, fresh); err != nil {
			return nil, err
		}
	}
	f, err := Open(dir)
	if err != nil {
		return nil, err
	}
	if len(running) == 0 {
		err = f.settle(fresh != nil)
	}
	if err == nil && len(running) == 0 && fresh == nil && len(f.site.Hosts) == 1 {
		err = f.renew()
	}
	if err == nil {
		err = f.StartHost(ctx, o.Binary)
	}
	if err == nil {
		err = f.await(ctx, o)
	}
	if err == nil || errors.Is(err, errAiling) {
		return f, err
	}
	if len(running) == 0 {
		err = errors.Join(err, host.Shutdown(path))
	}
	return nil, err
}

// unchanged refuses options that would change more of a fleet than its operators can.
func unchanged(l *layout.Layout, o Options) error {
	if flags := slices.Concat(o.OperatorFlags, o.AgentFlags); len(flags) > 0 && !slices.Equal(flags, slices.Concat(l.OperatorFlags, l.AgentFlags)) {
		return fleet.Refuse(fleet.Invalid, "the fleet in this directory was made with other flags, which can't change: use another --dir for a new fleet")
	}
	if differences, _ := cmp.Or(o.File, &l.File).Fixed().Against(l.File.Fixed()); len(differences) > 0 {
		return fleet.Refuse(fleet.Invalid, "in this directory's fleet %s, which can't change: use another --dir for a new fleet", strings.Join(differences, "; "))
	}
	return nil
}

// settle refuses to start beside what still runs under another name, or from a copy that would harm its original.
func (f *Fleet) settle(isNew bool) error {
	if former, renamed := f.site.Dir.FormerName(); renamed {
		if left, _ := proc.Scan(former); len(left) > 0 {
			return fleet.Refuse(fleet.Busy, "the fleet still runs under its former name, %s: `requorum down` stops it", former)
		}
	}
	if err := f.site.CheckNoTwin(); err != nil {
		return err
	}
	if err := f.site.MarkOwnStore(isNew); err != nil { // a fleet starts without its store
		slog.Warn("the backup store could not be marked", "error", err)
	}
	return f.site.Settle()
}

// renew replaces certificates that may have run out while the fleet was down.
func (f *Fleet) renew() error {
	authority, err := f.Authority()
	if err != nil {
		return err
	}
	return certify(f.site, authority)
}

// StartHost starts this host's share in the background, unless it runs, and waits until it answers.
func (f *Fleet) StartHost(ctx context.Context, binary string) (err error) {
	if f.host, err = host.Start(f.site.Dir, binary); err != nil {
		return err
	}
	return f.until(ctx, func() error { return nil })
}

// Attend stays with a fleet that Up returned until someone else stops it, or stops it when ctx ends.
func (f *Fleet) Attend(ctx context.Context) error {
	for tick, watched := time.Tick(awaitEvery), f.host; ; {
		select {
		case <-ctx.Done():
			return f.Down(ctx)
		case <-tick:
		}
		if !watched.Alive() {
			left, err := proc.Scan(f.site.Dir)
			if len(left) == 0 {
				return err
			}
			watched = left[0]
		}
	}
}

// lastWords returns an error with the end of a log.
func (f *Fleet) lastWords(name, what string) error {
	const tailBytes = 1000
	var tail []byte
	if log, err := os.Open(f.site.Dir.Log(name)); err == nil {
		_, _ = log.Seek(-tailBytes, io.SeekEnd) // a shorter log is read whole
		tail, _ = io.ReadAll(log)
		_ = log.Close()
	}
	return fmt.Errorf("%s %s; %s ends with:\n%s", name, what, f.site.Dir.Log(name), tail)
}

// OperatorZones returns where the fleet's operators are.
func (f *Fleet) OperatorZones() fleet.OperatorZones {
	zones := fleet.OperatorZones{}
	for _, o := range f.site.Operators {
		zones[o.ID] = o.Zone
	}
	return zones
}
