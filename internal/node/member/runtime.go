package member

import (
	"requorum/internal/node/threads"
)

// cores grow early, since 64 writers got a seventh fewer puts when they grew at half.
var cores = threads.Cores{Most: threads.MemberCores, Busy: 0.2}
