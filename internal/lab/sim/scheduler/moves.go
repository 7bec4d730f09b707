package scheduler

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/sim/wire"
	"requorum/internal/wire/rpc"
)

const (
	// moveTimeout bounds a host's work on one volume: enough to copy the largest.
	moveTimeout = time.Hour
	tidyEvery   = time.Second
	maxTidying  = 32
)

var errOutOfReach = fleet.Refuse(fleet.OutOfReach, "the volume or its machine is out of reach")

// carryOut makes a call take effect at the end of its latency. What can be prepared is done during it.
func (s *scheduler) carryOut(ctx context.Context, call scheduling.Call, due time.Time) error {
	switch call.Verb {
	case scheduling.Create:
		time.Sleep(time.Until(due))
		return s.update(call.Volume, func(r *record) {
			r.Status, r.Deleted, r.Zone, r.Local = scheduling.Available, false, "", s.local()
			if s.zonal() {
				r.Zone = fleet.Zone(s.machines[call.Machine].Zone)
			}
		})
	case scheduling.Attach:
		return s.attach(ctx, call, due)
	case scheduling.Start:
		time.Sleep(time.Until(due))
		return s.place(ctx, call)
	case scheduling.Detach:
		return s.detach(ctx, wire.Move{Volume: call.Volume}, due)
	}
	if err := s.detach(ctx, wire.Move{Volume: call.Volume, Discard: true, Owner: call.Owner}, due); err != nil {
		return err
	}
	return s.update(call.Volume, func(r *record) { r.vanish(); r.Deleted = true })
}

// ask has a host do its part of a move.
func ask[Reply any](ctx context.Context, s *scheduler, method rpc.Method[wire.Move, Reply], host string, move wire.Move) (Reply, error) {
	s.mu.Lock()
	move.Sequence, move.Limits = s.next(), s.limits
	lost := s.hosts[host].lost
	s.mu.Unlock()
	if lost {
		var none Reply
		return none, errOutOfReach
	}
	ctx, cancel := context.WithTimeout(ctx, moveTimeout)
	defer cancel()
	return method.Call(ctx, s.client, s.hosts[host].addr, move)
}

// moveWith makes a move to or from a machine when it is due, with the intent on record first.
func (s *scheduler) moveWith(ctx context.Context, method rpc.Method[wire.Move, rpc.None], move wire.Move, due time.Time, done func(*record)) error {
	if err := s.update(move.Volume, func(r *record) { r.Leaving = move.Machine }); err != nil {
		return err
	}
	time.Sleep(time.Until(due))
	var err error = errOutOfReach
	if s.look(move.Volume).Status == scheduling.Available {
		_, err = ask(ctx, s, method, s.machines[move.Machine].Host, move)
	}
	switch {
	case err == nil:
		return s.update(move.Volume, func(r *record) { r.Leaving = ""; done(r) })
	case fleet.ReasonOf(err) == fleet.Empty:
		return s.update(move.Volume, (*record).vanish)
	case fleet.ReasonOf(err) != "":
		return errors.Join(err, s.update(move.Volume, func(r *record) { r.Leaving = "" }))
	}
	return err
}

func (s *scheduler) detach(ctx context.Context, move wire.Move, due time.Time) error {
	move.Machine = s.look(move.Volume).Machine
	if move.Machine == "" {
		time.Sleep(time.Until(due))
		return nil
	}
	return s.moveWith(ctx, wire.Detach, move, due, (*record).detached)
}

func (s *scheduler) attach(ctx context.Context, call scheduling.Call, due time.Time) error {
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.arriving, call.Volume)
	}()
	r, host := s.look(call.Volume), s.machines[call.Machine].Host
	move := wire.Move{Volume: r.ID, Machine: call.Machine, From: r.Home, Former: r.Former, New: r.Home == ""}
	if !move.New && r.Home != host {
		if err := s.fetch(ctx, move, host, due); err != nil || s.look(r.ID).Home != host {
			time.Sleep(time.Until(due)) // an early answer would tell the caller that the machine is down
			return err
		}
	}
	return s.moveWith(ctx, wire.Attach, move, due, func(r *record) { r.Machine = call.Machine; r.moveHome(host) })
}

// fetch makes another host the volume's home. The old copy is deleted only after that is on record.
func (s *scheduler) fetch(ctx context.Context, move wire.Move, host string, due time.Time) error {
	if err := s.update(move.Volume, func(r *record) { r.stray(host) }); err != nil {
		return err
	}
	began := time.Now()
	bytes, err := ask(ctx, s, wire.Fetch, host, move)
	if fleet.ReasonOf(err) == fleet.Empty {
		return s.update(move.Volume, (*record).vanish)
	} else if err != nil {
		return err
	}
	return s.update(move.Volume, func(r *record) {
		r.moveHome(host)
		s.counters.BytesMoved += bytes
		s.counters.MoveTime += time.Since(began)
		s.counters.MoveDelay += max(0, min(time.Since(due), time.Since(began)))
	})
}

func (s *scheduler) place(ctx context.Context, call scheduling.Call) error {
	stable, err := s.endpoint(ctx, call.Volume.Cluster())
	if err != nil {
		return err
	}
	address, err := ask(ctx, s, wire.Place, s.machines[call.Machine].Host, wire.Move{Volume: call.Volume, Machine: call.Machine, Stable: stable})
	if fleet.ReasonOf(err) == fleet.Empty { // a member may still have its files open, so it is cut off first
		return s.detach(ctx, wire.Move{Volume: call.Volume}, time.Now())
	} else if err != nil {
		return err
	}
	return s.update(call.Volume, func(r *record) {
		if r.Machine == call.Machine { // or else it was lost just now
			r.Address = address
		}
	})
}

// settle finishes a move whose outcome is not known, by detaching the volume.
func (s *scheduler) settle(ctx context.Context, id fleet.VolumeID) error {
	machine := s.look(id).Leaving
	if machine == "" {
		return nil
	}
	host := s.machines[machine].Host
	_, err := ask(ctx, s, wire.Detach, host, wire.Move{Volume: id, Machine: machine})
	missing := fleet.ReasonOf(err) == fleet.Empty
	if err != nil && !missing {
		return err
	}
	return s.update(id, func(r *record) {
		switch r.detached(); {
		case r.Home == "": // it has never had data
			r.stray(host)
		case missing:
			r.vanish()
		}
	})
}

// tidy settles the moves and deletes the copies that no call will.
func (s *scheduler) tidy(ctx context.Context) {
	var untidy []fleet.VolumeID
	s.mu.Lock()
	for id, r := range s.journal.volumes {
		if r.Leaving != "" || len(r.Strays) > 0 {
			untidy = append(untidy, id)
		}
	}
	s.mu.Unlock()
	var group errgroup.Group
	group.SetLimit(maxTidying)
	for _, id := range untidy {
		group.Go(func() error {
			free, idle := s.occupy(id, 1)
			if !idle {
				return nil
			}
			defer free()
			if err := s.settle(ctx, id); err != nil {
				return err
			}
			return s.dropStrays(ctx, id)
		})
	}
	if err := group.Wait(); err != nil && fleet.ReasonOf(err) != fleet.OutOfReach {
		slog.Warn("a move is not finished", "error", err)
	}
}

func (s *scheduler) dropStrays(ctx context.Context, id fleet.VolumeID) (failures error) {
	for _, host := range s.look(id).Strays {
		_, err := ask(ctx, s, wire.Drop, host, wire.Move{Volume: id})
		if err == nil {
			err = s.update(id, func(r *record) { r.unstray(host) })
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

func (r *record) detached() {
	if r.Machine != "" {
		r.Former = r.Machine
	}
	r.Machine, r.Address, r.Leaving = "", fleet.Address{}, ""
}

func (r *record) vanish() {
	r.detached()
	r.moveHome("")
	r.Status = scheduling.Gone
}

func (r *record) moveHome(host string) {
	r.stray(r.Home)
	r.unstray(host)
	r.Home = host
}

func (r *record) stray(host string) {
	if host != "" && !slices.Contains(r.Strays, host) {
		r.Strays = append(slices.Clip(r.Strays), host)
	}
}

func (r *record) unstray(host string) {
	r.Strays = slices.DeleteFunc(slices.Clone(r.Strays), func(h string) bool { return h == host })
}
