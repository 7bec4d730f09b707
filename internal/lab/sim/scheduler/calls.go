package scheduler

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/lab/world"
	"requorum/internal/wire/rpc"
)

// maxPerVolume bounds the calls that have left the queue and wait for one volume.
const maxPerVolume = 64

const voidPoll = 50 * time.Millisecond

var volumeID = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,62}\.[0-9]{1,10}(-[0-9a-f]{8})?$`)

// do takes a call through its queue and its latency. It goes on if the caller gives up.
func (s *scheduler) do(ctx context.Context, call scheduling.Call, begun func()) (scheduling.Volume, error) {
	turn, err := s.admit(call)
	if err != nil {
		return scheduling.Volume{}, err
	}
	<-turn
	begun()
	ctx = context.WithoutCancel(ctx)
	// As in a storage driver, the calls on one volume run one after another. So a second copy of a
	// slow call can't overtake it.
	free, inLine := s.occupy(call.Volume, maxPerVolume)
	if !inLine {
		return scheduling.Volume{}, fmt.Errorf("%d calls are already waiting for %s", maxPerVolume, call.Volume)
	}
	defer free()
	if err = s.settle(ctx, call.Volume); err == nil {
		if due, applies := s.begin(call); applies {
			err = s.carryOut(ctx, call, due)
			s.finish(call, time.Since(due))
		}
	}
	if fleet.ReasonOf(err) == fleet.OutOfReach {
		err = nil // the call changed nothing, which the volume shows
	}
	return s.look(call.Volume).Volume, err
}

func (s *scheduler) finish(call scheduling.Call, overrun time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.destroying, call.Volume)
	if s.limits.Delays && overrun > 0 {
		s.counters.Overrun, s.counters.WorstOverrun = s.counters.Overrun+overrun, max(s.counters.WorstOverrun, overrun)
	}
}

// voidCalls gives every volume a new version, as a restart does, and waits for the deletions that have begun.
func (s *scheduler) voidCalls(ctx context.Context, _ rpc.None) (none rpc.None, _ error) {
	s.mu.Lock()
	for _, r := range s.journal.volumes {
		s.publish(r)
	}
	s.mu.Unlock()
	for s.destroysInReach() {
		select {
		case <-time.After(voidPoll):
		case <-ctx.Done():
			return none, ctx.Err()
		}
	}
	return none, nil
}

func (s *scheduler) destroysInReach() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id := range s.destroying {
		if s.recordOf(id).Status == scheduling.Available {
			return true
		}
	}
	return false
}

func (s *scheduler) admit(call scheduling.Call) (<-chan struct{}, error) {
	bucket := s.buckets[call.Verb]
	switch _, known := s.machines[call.Machine]; {
	case bucket == nil:
		return nil, fleet.Refuse(fleet.Invalid, "the scheduler has no call %.80q", call.Verb)
	case !volumeID.MatchString(string(call.Volume)):
		return nil, fleet.Refuse(fleet.Invalid, "%.80q is not a volume's ID", call.Volume)
	case call.Version == 0 && call.Verb != scheduling.Create:
		return nil, fleet.Refuse(fleet.Invalid, "a call to %s %s must name the version that it expects", call.Verb, call.Volume)
	case !known && call.Verb != scheduling.Delete:
		return nil, fleet.Refuse(fleet.Invalid, "there is no machine %.80q", call.Machine)
	}
	turn, admitted := bucket.Join()
	s.mu.Lock()
	defer s.mu.Unlock()
	if cluster := call.Volume.Cluster(); s.journal.meta.Enforced && s.counters.FirstCalls[cluster].IsZero() {
		if s.counters.FirstCalls == nil {
			s.counters.FirstCalls = map[fleet.ClusterName]time.Time{}
		}
		s.counters.FirstCalls[cluster] = time.Now()
	}
	s.counters.Calls[call.Verb]++
	if !admitted {
		s.counters.Refusals[call.Verb]++
		return nil, fleet.Refuse(fleet.Busy, "the %s queue is full; retry after 1 s", call.Verb)
	}
	return turn, nil
}

// occupy waits its turn to work on a volume, unless there are already that many in line, and
// returns the function that frees it.
func (s *scheduler) occupy(id fleet.VolumeID, most int) (free func(), inLine bool) {
	done := make(chan struct{})
	s.mu.Lock()
	ahead := s.busy[id]
	inLine = len(ahead) < most
	if inLine {
		s.busy[id] = append(ahead, done)
	}
	s.mu.Unlock()
	if inLine && len(ahead) > 0 {
		<-ahead[len(ahead)-1]
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.busy[id] = s.busy[id][1:]
		if len(s.busy[id]) == 0 {
			delete(s.busy, id)
		}
		close(done)
	}, inLine
}

// begin reports whether the volume is as the call expects, and if so when the call is due to end.
func (s *scheduler) begin(call scheduling.Call) (due time.Time, applies bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.recordOf(call.Volume)
	available, here := r.Status == scheduling.Available, r.Machine == call.Machine
	switch call.Verb {
	case scheduling.Create:
		applies = true
	case scheduling.Detach:
		applies = available && here && !s.local()
	case scheduling.Attach:
		applies = available && r.Machine == "" && (r.Zone == "" || string(r.Zone) == s.machines[call.Machine].Zone) && s.hasRoom(call.Machine) && s.keepsApart(call)
	case scheduling.Start:
		// One that has an address is placed again, since its machine may have lost that in a power cut.
		applies = available && here
	case scheduling.Delete:
		// One that is out of reach may still have a writer, so it can't be called Gone.
		applies = !r.Deleted && r.Status != scheduling.Unreachable
	}
	if !applies || !call.Expects(r.Volume) {
		return time.Time{}, false
	}
	s.journal.volumes[r.ID] = r
	if call.Verb == scheduling.Attach {
		s.arriving[r.ID] = call.Machine
	}
	if call.Verb == scheduling.Delete {
		s.destroying[r.ID] = true
	}
	due = time.Now()
	if s.limits.Delays {
		if r.Attempts == nil {
			r.Attempts = map[scheduling.Verb]int{}
		}
		due = due.Add(time.Duration(s.slowness * float64(world.Latency(s.File.Seed, r.ID, call.Verb, r.Attempts[call.Verb]))))
		r.Attempts[call.Verb]++
	}
	return due, true
}

func (s *scheduler) hasRoom(machine fleet.MachineID) bool {
	used := s.attached[machine]
	for id, to := range s.arriving {
		if to == machine && s.journal.volumes[id].Machine == "" {
			used++
		}
	}
	return used < s.File.Topology.VolumesPerMachine
}

func (s *scheduler) keepsApart(call scheduling.Call) bool {
	return !slices.ContainsFunc(call.Apart, func(id fleet.VolumeID) bool {
		r := s.journal.volumes[id]
		return r != nil && r.Machine == call.Machine || s.arriving[id] == call.Machine
	})
}

// recordOf returns the volume's record, or a new one that says it is Gone.
func (s *scheduler) recordOf(id fleet.VolumeID) *record {
	if r := s.journal.volumes[id]; r != nil {
		return r
	}
	return &record{Volume: scheduling.Volume{ID: id, Version: s.next(), Status: scheduling.Gone}, Deleted: true}
}

// look returns a copy of the volume's record, to read.
func (s *scheduler) look(id fleet.VolumeID) record {
	s.mu.Lock()
	defer s.mu.Unlock()
	return *s.recordOf(id)
}

// update changes a record, durably.
func (s *scheduler) update(id fleet.VolumeID, change func(*record)) error {
	s.mu.Lock()
	r := s.recordOf(id)
	before, wasDeleted := r.Volume, r.Deleted
	change(r)
	if r.Volume != before || r.Deleted != wasDeleted {
		s.publish(r)
	}
	s.journal.volumes[id] = r
	if r.Deleted && len(r.Strays) == 0 {
		delete(s.journal.volumes, id)
	}
	s.mu.Unlock()
	return s.journal.saveVolume(id)
}
