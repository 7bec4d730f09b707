package keeper

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// oneLog is the layout that was not chosen: every mirror appends to one file, and each sync covers all
// that came during the last. It has only the write path, which flatters it.
type oneLog struct {
	file    *os.File
	syncing sync.Mutex
	size    int64

	mu             sync.Mutex
	waiting        []byte
	queued, synced int
}

func (l *oneLog) save(data []byte) error {
	l.mu.Lock()
	l.waiting, l.queued = append(l.waiting, data...), l.queued+1
	mine := l.queued
	l.mu.Unlock()
	l.syncing.Lock()
	defer l.syncing.Unlock()
	if l.synced >= mine {
		return nil
	}
	l.mu.Lock()
	batch := l.waiting
	l.waiting, l.synced = nil, l.queued
	l.mu.Unlock()
	l.size += int64(len(batch))
	return writeSynced(l.file, batch, l.size-int64(len(batch)), l.size)
}

// BenchmarkLayout times the saves of 40 mirrors, in a file each and in one log.
func BenchmarkLayout(b *testing.B) {
	const mirrors, lasts, entryBytes = 40, 8 * time.Second, 1 << 10
	for _, load := range []struct {
		name      string
		perSecond float64
		hotBytes  int
	}{{"fleet-rate", 7.5, 0}, {"ten-times", 75, 0}, {"beside-1MB-saves", 7.5, 1 << 20}} {
		for _, layout := range []string{"file-each", "one-log"} {
			b.Run(load.name+"/"+layout, func(b *testing.B) {
				dir, logs := b.TempDir(), make([]*oneLog, mirrors+1)
				for i := range logs {
					if logs[i] = logs[0]; i == 0 || layout == "file-each" {
						file, err := os.Create(filepath.Join(dir, fmt.Sprint(i)))
						require.NoError(b, err)
						defer file.Close()
						logs[i] = &oneLog{file: file}
					}
				}
				var savers sync.WaitGroup
				took, began, before := make([][]time.Duration, mirrors), time.Now(), cpuTime(b)
				for i := range mirrors {
					savers.Go(func() {
						for time.Since(began) < lasts {
							time.Sleep(time.Duration(rand.ExpFloat64() / load.perSecond * float64(time.Second)))
							sent := time.Now()
							assert.NoError(b, logs[i].save(make([]byte, entryBytes)))
							took[i] = append(took[i], time.Since(sent))
						}
					})
				}
				for ; load.hotBytes > 0 && time.Since(began) < lasts; time.Sleep(10 * time.Millisecond) {
					assert.NoError(b, logs[mirrors].save(make([]byte, load.hotBytes)))
				}
				savers.Wait()
				all := slices.Sorted(slices.Values(slices.Concat(took...)))
				b.ReportMetric(float64((cpuTime(b)-before).Microseconds())/float64(len(all)), "cpu-µs/save")
				b.ReportMetric(all[len(all)/2].Seconds()*1e3, "p50-ms")
				b.ReportMetric(all[len(all)*99/100].Seconds()*1e3, "p99-ms")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

func cpuTime(b *testing.B) time.Duration {
	var t unix.Timespec
	require.NoError(b, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &t))
	return time.Duration(t.Nano())
}
