package fleet

import "time"

// Uptime is a reading of one machine's clock, which all its processes share and which never steps.
type Uptime time.Duration

// Add returns the reading d later.
func (u Uptime) Add(d time.Duration) Uptime { return u + Uptime(d) }

// Sub returns the time from v to u.
func (u Uptime) Sub(v Uptime) time.Duration { return time.Duration(u - v) }
