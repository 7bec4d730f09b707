package keeper

import (
	"sync"
	"time"

	"requorum/internal/core/strain"
	"requorum/internal/wire/api"
)

// syncTimes has how long the saves of all mirrors have lately taken. On a machine with no member, nothing else shows a slow disk.
type syncTimes struct {
	mu    sync.Mutex
	waits strain.Waits
}

// endSince counts a save that ends now.
func (t *syncTimes) endSince(began api.Uptime) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waits.Add(began, api.Now())
}

// TypicalSync is how long a save has lately taken, or zero if there has been none.
func (k *Keeper) TypicalSync() time.Duration {
	k.syncs.mu.Lock()
	defer k.syncs.mu.Unlock()
	return k.syncs.waits.Typical(api.Now())
}
