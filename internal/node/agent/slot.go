package agent

import (
	"context"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/heir"
	"requorum/internal/core/message"
)

const (
	// diskPatience is how long a caller waits for a volume before it is told Unchecked.
	diskPatience = 10 * time.Second
	// turnPatience is the least that a caller waits for its turn behind work that seems stuck.
	turnPatience = time.Second
	// maxGlances bounds the goroutines that looks can leave stuck on one volume.
	maxGlances = 4
)

// slot is the agent's knowledge of one volume, whether or not it is mounted.
type slot struct {
	id  fleet.VolumeID
	dir string
	// turn is held by the one piece of work that may read or change the volume's data.
	turn    chan struct{}
	glances chan struct{}
	check   signal
	end     context.CancelFunc
	// prefetched is the api.Uptime at which the volume was last read ahead.
	prefetched atomic.Int64
	askers     askers

	// The rest is guarded by agent.mu.
	users     int
	turnSince time.Time
	// readTook is how long the last full read took.
	readTook time.Duration
	view     view
	// glancing is when the periodic look that is now under way began.
	glancing time.Time
	proc     *process
	// watch is set from a start until the member may no longer be restarted without a new permit.
	watch   *message.Permit
	crashes int
	fault   *fault
	// promised is the highest promise that an operator has brought.
	promised message.Promised
	// doubted is set from a failure that a bad page could explain, until a scrub finds none.
	doubted   bool
	scrubbed  scrubbed
	longScrub longScrub
	// opened is the member whose generation an operator last said to be open.
	opened fleet.Identity
	// unknown is the cluster that an operator has since said it has no record of.
	unknown fleet.ClusterUID
	// copying is set while a copy of the record is being written.
	copying context.Context
	service service
	// wills is what the agent remembers for the volume's present tenure. inheriting is the latest recovery under one.
	wills      heir.Memory
	shown      *shownWill
	inheriting *heirRun
}

// fault is a refused start, with what it takes to check it again.
type fault struct {
	refusal *fleet.Refusal
	permit  message.Permit
	at      time.Time
}

// validID reports whether the ID can name a directory of its own.
func validID(id fleet.VolumeID) bool {
	const maxLength = 200
	return id.Cluster() != "" && len(id) <= maxLength && filepath.Base(string(id)) == string(id) && !strings.ContainsAny(string(id), "/\x00")
}

// use returns a volume's slot, which stays the same until release is called.
func (a *agent) use(id fleet.VolumeID) (s *slot, release func(), err error) {
	if !validID(id) {
		return nil, nil, fleet.Refuse(fleet.Invalid, "%q is not a volume ID", id)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	s = a.slotLocked(id)
	s.users++
	return s, func() { a.locked(func() { s.users-- }) }, nil
}

func (a *agent) slotLocked(id fleet.VolumeID) *slot {
	s := a.slots[id]
	if s == nil {
		ctx, end := context.WithCancel(a.life)
		s = &slot{
			id: id, dir: a.Machine.Volume(id), end: end, check: newSignal(),
			turn: make(chan struct{}, 1), glances: make(chan struct{}, maxGlances),
		}
		a.slots[id] = s
		s.check.raise()
		go a.tend(ctx, s)
	}
	return s
}

func (a *agent) locked(f func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	f()
}

// identity is the member that runs on the volume or, if none does, the one in its manifest.
func (s *slot) identity() fleet.Identity {
	if s.proc != nil {
		return s.proc.Identity()
	}
	return s.view.manifest.Identity
}

// inTurn does work when no other is being done on the volume. Once begun, the work is finished even
// if the caller leaves. With impatient set, the caller is told Unchecked if the volume seems to hang.
func inTurn[T any](ctx context.Context, a *agent, s *slot, impatient bool, work func() (T, error)) (none T, _ error) {
	var patience, busy time.Duration
	a.locked(func() {
		// A volume that is merely slow earns more time with each read that it finishes.
		patience = diskPatience + 2*s.readTook
		if !s.turnSince.IsZero() {
			busy = time.Since(s.turnSince)
		}
	})
	after := func(d time.Duration) <-chan time.Time {
		if !impatient {
			return nil
		}
		return time.After(d)
	}
	select {
	case s.turn <- struct{}{}:
	case <-after(max(patience-busy, turnPatience)):
		return none, fleet.Refuse(fleet.Unchecked, "earlier work on volume %s has not finished in %s", s.id, max(patience, busy).Round(time.Second))
	case <-ctx.Done():
		return none, ctx.Err()
	}
	a.locked(func() { s.users, s.turnSince = s.users+1, time.Now() })
	var result T
	done := make(chan error, 1)
	go func() {
		addCores(1)
		defer addCores(-1)
		var err error
		result, err = work()
		a.locked(func() { s.users, s.turnSince = s.users-1, time.Time{} })
		<-s.turn
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-after(patience):
		return none, fleet.Refuse(fleet.Unchecked, "volume %s did not answer in %s", s.id, patience.Round(time.Second))
	case <-ctx.Done():
		return none, ctx.Err()
	}
}
