package hosts

import (
	"context"
	"time"

	"requorum/internal/core/fleet"
)

// leaveRow has when a machine said that it was leaving, or zero once it is back. It is apart from the
// machine's own row, in which release 0.1 would refuse a new field.
const leaveRow = "leave/"

// shareLeaves keeps planned shutdowns on record, for an operator that starts while the machine is off.
func (d *Driver) shareLeaves(ctx context.Context) error {
	for id, recorded := range d.times(leaveRow) {
		if left, news := d.squareLeave(id, recorded.value); news {
			if err := d.put(ctx, leaveRow+string(id), recorded.version, left.UTC()); err != nil && fleet.ReasonOf(err) != fleet.Mismatch {
				return err
			}
		}
	}
	return nil
}

// times returns every machine's row of a kind that holds a time, which is zero where there is none.
func (r *registry) times(kind string) map[fleet.MachineID]versioned[time.Time] {
	r.mu.RLock()
	defer r.mu.RUnlock()
	all := make(map[fleet.MachineID]versioned[time.Time], len(r.machines))
	for id := range r.machines {
		var at time.Time
		row, found := r.rows[kind+string(id)]
		if found {
			_ = at.UnmarshalJSON(row.Value) // no safety rests on such a time
		}
		all[id] = versioned[time.Time]{at, row.Version}
	}
	return all
}

// squareLeave takes the record's word for a machine that has not been heard, and returns what the record lacks of one that has.
// The margin of silentAfter is for operators that heard the same announcement, or one just before it, a moment apart.
func (d *Driver) squareLeave(id fleet.MachineID, recorded time.Time) (left time.Time, news bool) {
	d.seen.Lock()
	defer d.seen.Unlock()
	heard := d.heard[id]
	if heard.at.IsZero() && time.Since(recorded).Abs() < leaveOfAbsence && d.readWithin(silentAfter) {
		d.heard[id] = hearing{at: recorded, leaving: true}
	}
	later := heard.at.After(recorded.Add(silentAfter))
	if heard.leaving { // an old word may be that of a machine which the others have heard return
		return heard.at, later && time.Since(heard.at) < callTimeout
	}
	return time.Time{}, later && !recorded.IsZero()
}
