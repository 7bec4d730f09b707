// Package beat makes a process's periodic work fall together, because a wake-up costs a quiet process more than the work does.
package beat

import (
	"context"
	"hash/crc32"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

var (
	started = time.Now()
	// offset is how long before that every period began.
	offset atomic.Int64
)

// Share gives this process the beat of all on its host that give the same name.
func Share(name string) {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &uptime) // fails only for an unknown clock
	offset.Store(uptime.Nano() - int64(time.Since(started)) + int64(crc32.ChecksumIEEE([]byte(name))))
}

// Until is the time to the next beat of a period. That is also a beat of each period that divides it.
func Until(period time.Duration) time.Duration {
	return period - (time.Since(started)+time.Duration(offset.Load()))%period
}

// Next waits for that beat, and reports false if ctx has ended.
func Next(ctx context.Context, period time.Duration) bool {
	select {
	case <-time.After(Until(period)):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
