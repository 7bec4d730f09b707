package scheduling

import (
	"time"

	"requorum/internal/core/fleet"
)

// A machine is passed over once so many calls in a row have failed, over so long a time. It gets
// another try passOverFor after the last.
const (
	failuresInARow          = 5
	failingFor, passOverFor = 2 * time.Second, 30 * time.Second
)

// Failures are the calls that have failed to give one machine a volume, since the last that did.
type Failures struct {
	count       int
	first, last time.Time
}

// After returns them as they are once a call has ended. A full queue is no fault of the machine's.
func (f Failures) After(call Call, err error, now time.Time) Failures {
	switch {
	case call.Verb == Detach || call.Verb == Delete || fleet.ReasonOf(err) == fleet.Busy:
		return f
	case err == nil:
		return Failures{}
	case f.count == 0 || now.Sub(f.last) > 4*passOverFor:
		return Failures{1, now, now}
	}
	return Failures{f.count + 1, f.first, now}
}

// Persist reports whether other machines should be tried first.
func (f Failures) Persist(now time.Time) bool {
	return f.count >= failuresInARow && f.last.Sub(f.first) >= failingFor && now.Sub(f.last) < passOverFor
}
