package agent_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"requorum/internal/core/fleet"
	"requorum/internal/core/mirror"
)

// BenchmarkKeeper measures an agent that keeps 40 mirrors, each at the fleet's 7.5 writes a second, and
// then the same beside one that saves as fast as it can.
func BenchmarkKeeper(b *testing.B) {
	const mirrors, every, lasts, entryBytes = 40, time.Second * 2 / 15, 15 * time.Second, 1 << 10
	for name, hotBytes := range map[string]int{"calm": 0, "beside-a-hot-one": 64 << 10} {
		b.Run(name, func(b *testing.B) {
			m := newSerialWorld(b).newMachine()
			links := make([]*standIn, mirrors+1)
			for i := range links {
				links[i] = m.link(mirror.Ref{ID: fleet.MirrorID(fmt.Sprint("m", i)), Of: identity(fleet.ClusterName(fmt.Sprint("c", i)), 1, 1)})
				assert.NoError(b, links[i].save(nil))
			}
			var savers sync.WaitGroup
			took, hot := make([][]time.Duration, mirrors), 0
			began, before := time.Now(), m.cpu()
			for i := range mirrors {
				savers.Go(func() {
					for time.Since(began) < lasts {
						time.Sleep(time.Duration(rand.ExpFloat64() * float64(every)))
						sent := time.Now()
						assert.NoError(b, links[i].save(make([]byte, entryBytes)))
						took[i] = append(took[i], time.Since(sent))
					}
				})
			}
			for ; hotBytes > 0 && time.Since(began) < lasts; hot++ {
				assert.NoError(b, links[mirrors].save(make([]byte, hotBytes)))
			}
			savers.Wait()
			all := slices.Sorted(slices.Values(slices.Concat(took...)))
			b.ReportMetric(100*(m.cpu()-before).Seconds()/time.Since(began).Seconds(), "%core")
			b.ReportMetric(m.megabytes("VmRSS"), "MB")
			b.ReportMetric(all[len(all)/2].Seconds()*1e3, "p50-ms")
			b.ReportMetric(all[len(all)*99/100].Seconds()*1e3, "p99-ms")
			b.ReportMetric(float64(hot)/lasts.Seconds(), "hot-saves/s")
			b.ReportMetric(0, "ns/op")
		})
	}
}
