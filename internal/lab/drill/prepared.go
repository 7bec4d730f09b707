package drill

import (
	"cmp"
	"context"
	"errors"

	"requorum/internal/lab/drill/history"
	"requorum/internal/lab/sim"
)

// canPrepare reports whether a step is a kill on one host whose victims can be found ahead of it.
// That takes a fixed time, and a fleet in which no earlier fault has set processes coming and going.
func (d *Drill) canPrepare(s Step) bool {
	fixed := s.When == "" && s.After == 0 && s.At-d.now() > outsideMargin
	return s.Do == Kill && !s.perCluster() && fixed && d.first.To == 0 && d.rival == nil && len(d.Fleet.Layout().Hosts) == 1
}

// killPrepared has the host search for its victims beforehand. The extra probes then begin with the fault,
// and not with a search that takes longer the more they load the host.
func (d *Drill) killPrepared(ctx context.Context, s Step) error {
	if err := sleep(ctx, s.At-outsideMargin-d.now()); err != nil {
		return err
	}
	running, err := d.running(ctx)
	if err != nil {
		return err
	}
	d.meter.begin(ctx, d.Fleet, running)
	due, paused := max(s.At, d.now()+outsideMargin/2), make(chan error, 1)
	go func() { paused <- d.Fleet.PauseAt(ctx, s.Target, untilKilled(s.Volumes), d.epoch.Add(due)) }()
	err = sleep(ctx, due-d.now())
	done := d.strike()
	d.note(due, s.String())
	err = errors.Join(err, <-paused)
	when := history.Window{From: max(due, d.Fleet.Struck(s.Target).Sub(d.epoch)), To: d.now()}
	done()
	if err == nil {
		err = d.Fleet.Kill(ctx, s.Target, cmp.Or(s.Volumes, sim.Keep))
	}
	d.injected(s, running, stopped(s, running, []string{s.Target}), when)
	return err
}
