package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"requorum/internal/core/fleet"
)

// Some S3 servers ignore a write's condition, and some test it and then write, with no lock between. So it is tried, in a race.

const (
	// There are few racers, since a server may keep each that loses waiting for seconds.
	races, racers = 6, 3
	// verdictLasts is how long until the store is tried again, since its server may be replaced.
	verdictLasts = time.Hour
)

// ErrUnconditional is why a store can't break a tie.
var ErrUnconditional = errors.New("conditional writes don't work in the backup store")

// verdict is the outcome of a trial that reached one.
type verdict struct {
	fault error
	at    time.Time
}

// Conditional reports whether the last trial showed that conditional writes work. The error is what it showed if they
// don't. Before any trial has ended, it is false with no error.
func (s *Store) Conditional() (bool, error) {
	if last := s.conditions.Load(); last != nil {
		return last.fault == nil, last.fault
	}
	return false, nil
}

// CheckConditions fails with ErrUnconditional if conditional writes don't work. It tries them, unless it has lately.
func (s *Store) CheckConditions(ctx context.Context, id fleet.ID) error {
	if last := s.conditions.Load(); last != nil && time.Since(last.at) < verdictLasts {
		return last.fault
	}
	if err := s.marked(ctx); err != nil {
		return err
	} else if err := s.checkOwner(ctx); err != nil {
		return err
	}
	outcomes := make([]error, races)
	var racing sync.WaitGroup
	for i := range outcomes {
		racing.Go(func() { outcomes[i] = s.race(ctx, operatorsPrefix(id)+"trial-"+rand.Text()) })
	}
	racing.Wait()
	err := cmp.Or(outcomes...)
	if i := slices.IndexFunc(outcomes, func(err error) bool { return errors.Is(err, ErrUnconditional) }); i >= 0 {
		err = outcomes[i]
	}
	if err == nil || errors.Is(err, ErrUnconditional) {
		s.conditions.Store(&verdict{err, time.Now()})
	}
	return err
}

// race has several writers create one object at once, and one more after them.
func (s *Store) race(ctx context.Context, key string) error {
	defer func() { _ = s.removeObject(ctx, key) }() // nothing reads one that is left
	var winners atomic.Int32
	enter := func() error {
		outcome, err := s.create(ctx, key, []byte(rand.Text()))
		if outcome != existed {
			winners.Add(1)
		}
		return err
	}
	var writers errgroup.Group
	for range racers {
		writers.Go(enter)
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	first, err := s.readAll(ctx, key)
	if err != nil {
		return err
	} else if err := enter(); err != nil {
		return err
	}
	last, err := s.readAll(ctx, key)
	switch {
	case err != nil:
		return err
	case len(first) != len(rand.Text()) || len(last) != len(first): // something in front of the store answers for it
		return fmt.Errorf("the store took %s, and does not show it", key)
	case winners.Load() > 1 || string(first) != string(last):
		return fmt.Errorf("%w: it let a second writer replace an object that only one may create", ErrUnconditional)
	}
	return nil
}
