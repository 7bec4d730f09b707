package proc

import (
	"slices"
	"sync"
	"sync/atomic"

	"requorum/internal/lab/sim/layout"
)

// Lister lets callers that arrive together share one List. A drill's step asks once for each cluster,
// and that many passes over /proc would take the CPU from its traffic.
type Lister struct {
	begun atomic.Uint64
	mu    sync.Mutex
	all   []Process
	err   error
}

// List returns the result of a List that began after the call.
func (l *Lister) List(site layout.Site) ([]Process, error) {
	before := l.begun.Load()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.begun.CompareAndSwap(before, before+1) {
		l.all, l.err = List(site)
	}
	return slices.Clone(l.all), l.err
}
