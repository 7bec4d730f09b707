package operator

import (
	"context"
	"sync"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/plan"
	"requorum/internal/core/room"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/api"
)

// bookEvery is the pause between two counts of the copies under way. In a large storm it is bookRest times as long as the last took.
const bookEvery, bookRest = 250 * time.Millisecond, 100

// rooms has each machine's bytes, and how the scheduler's calls for it have lately ended. Both only steer placement.
type rooms struct {
	mu       sync.Mutex
	measured map[fleet.MachineID]room.Machine
	booked   plan.Bookings
	failures map[fleet.MachineID]scheduling.Failures
}

func newRooms() *rooms {
	return &rooms{measured: map[fleet.MachineID]room.Machine{}, failures: map[fleet.MachineID]scheduling.Failures{}}
}

// describe adds what is known of each machine.
func (r *rooms) describe(machines []plan.Machine) {
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range machines {
		m := &machines[i]
		m.Room, m.Failing = r.booked.Add(m.ID, r.measured[m.ID]), r.failures[m.ID].Persist(now)
	}
}

// bookings returns the latest count, which is never changed.
func (r *rooms) bookings() plan.Bookings {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.booked
}

func (r *rooms) replaceBookings(booked plan.Bookings) (earlier plan.Bookings) {
	r.mu.Lock()
	defer r.mu.Unlock()
	earlier, r.booked = r.booked, booked
	return earlier
}

// called notes how a call ended. While the scheduler itself is in doubt, that says nothing of a machine.
func (r *rooms) called(call scheduling.Call, err error, doubted bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if doubted {
		clear(r.failures)
	} else {
		r.failures[call.Machine] = r.failures[call.Machine].After(call, err, time.Now())
	}
}

// takeReport keeps the machine's bytes and its strain, if the report has them.
func (o *Operator) takeReport(from fleet.MachineID, report api.Report) api.ReportAck {
	if r := o.inventory.rooms; report.Room != (room.Machine{}) {
		r.mu.Lock()
		r.measured[from] = report.Room
		r.mu.Unlock()
	}
	if report.Measured {
		o.hints.strains.take(from, report.Strain)
	}
	return o.hints.receive(from, report)
}

// keepBooking counts the copies of every operator's clusters, from the records.
func (o *Operator) keepBooking(ctx context.Context) {
	var next time.Time
	every(ctx, bookEvery, func() {
		began := time.Now()
		if began.Before(next) {
			return
		}
		booked := plan.Bookings{}
		for r := range o.store.Each {
			if plan.Books(&r.Cluster) {
				booked.Count(&r.Cluster, func(v fleet.VolumeID) (fleet.MachineID, int64) {
					at := o.inventory.volume(v).Machine
					return at, o.hints.sighting(at, v).Bytes
				})
			}
		}
		earlier := o.inventory.rooms.replaceBookings(booked)
		next = began.Add(min(bookRest*time.Since(began), listSettled))
		for _, name := range booked.NewlySeated(earlier) {
			o.crew.wake(name)
		}
	})
}

// databaseBytes is the size of a cluster's largest copy, as last reported.
func (o *Operator) databaseBytes(c *fleet.Cluster) int64 {
	return plan.DatabaseBytes(c, func(m fleet.Member) int64 { return o.hints.sighting(m.Machine, m.Volume).Bytes })
}
