package member

import "requorum/internal/node/threads"

const maxProcs = 16

// cores grow early, since 64 writers got a seventh fewer puts when they grew at half.
var cores = threads.Cores{Most: maxProcs, Busy: 0.2}
