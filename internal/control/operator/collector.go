package operator

import (
	"context"
	"runtime/debug"
	"sync"
)

// hurriedGCPercent leaves room for all that a zone's recoveries allocate. One collection goes through the whole
// fleet's records, and takes a fifth of the recoveries' CPU. The process's memory limit still applies.
const hurriedGCPercent = 300

// spacing is held while the process's setting is changed.
var spacing sync.Mutex

// spaceCollections has Go collect garbage less often while repairs are held back.
func (t *turns) spaceCollections(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.hurried:
		}
		spacing.Lock()
		usual := debug.SetGCPercent(hurriedGCPercent)
		if usual >= 0 && usual < hurriedGCPercent {
			t.yield(ctx)
		}
		debug.SetGCPercent(usual)
		spacing.Unlock()
		t.yield(ctx)
	}
}
