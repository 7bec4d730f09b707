// Package longlock has the lock to use when its holder may wait for a timer, or for a call to another part.
//
// A goroutine that waits for a sync.Mutex counts as running to testing/synctest, so a test's simulated clock would
// stand still, and the holder would never wake.
package longlock

import "sync"

// Mutex is a lock that is handed out in the order of asking. Its zero value is unlocked.
type Mutex struct {
	once sync.Once
	held chan struct{}
}

func (m *Mutex) slot() chan struct{} {
	m.once.Do(func() { m.held = make(chan struct{}, 1) })
	return m.held
}

// Lock waits for the lock.
func (m *Mutex) Lock() { m.slot() <- struct{}{} }

// TryLock takes the lock if it is free, and reports whether it was.
func (m *Mutex) TryLock() bool {
	select {
	case m.slot() <- struct{}{}:
		return true
	default:
		return false
	}
}

// Unlock gives the lock back.
func (m *Mutex) Unlock() {
	select {
	case <-m.slot():
	default:
		panic("unlock of an unlocked mutex")
	}
}
