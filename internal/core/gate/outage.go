package gate

import "time"

const (
	// lateBeat is when the process is taken to have been paused.
	lateBeat = 250 * time.Millisecond
	// After a gate has been shut or a process paused for longOutage, clients may have to connect again.
	longOutage = 1500 * time.Millisecond
)

// Beat is what a leader found at one of its regular looks.
type Beat struct {
	// Since is the time from the last one, and Late how much of that came after this one was due.
	Since, Late time.Duration
	// Open is set if a gate of its cluster takes calls.
	Open bool
	// Applied is set if it has applied an entry since the last.
	Applied bool
	// Waiting is set if it had an entry to apply at the last, or hears no majority now.
	Waiting bool
}

// Outage is a time in which tenants could not renew their leases (rule 6). Its zero value is none.
type Outage struct {
	// lost is all of it. In away, clients were refused or not heard, and not only kept waiting.
	lost, away time.Duration
}

// After returns the outage after a beat, and whether tenants are being served.
func (o Outage) After(b Beat) (_ Outage, serving bool) {
	if !b.Open || b.Late >= lateBeat {
		o.away += b.Since
	}
	serving = b.Open && (b.Applied || !b.Waiting)
	if !serving {
		o.lost += b.Since
	} else if b.Late >= lateBeat { // not the whole beat, or a leader that is short of CPU would end no lease
		o.lost += b.Late
	}
	return o, serving
}

// Left is the time left on a lease once the outage has ended. It gets back what it lost, up to its
// TTL. Only an outage that drove clients away starts it afresh, or a busy cluster would end none.
func (o Outage) Left(left, ttl, afresh time.Duration) time.Duration {
	repaid := min(left+o.lost, ttl)
	if o.away >= longOutage || o.lost >= RoundTimeout {
		repaid = max(repaid, afresh)
	}
	return max(left, repaid)
}
