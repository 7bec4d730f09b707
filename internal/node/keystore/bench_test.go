package keystore

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// BenchmarkCalls times both stores on a database that is in memory, with no sync.
func BenchmarkCalls(b *testing.B) {
	for _, keys := range []int{1000, 300_000} {
		key := func(n int) []byte { return fmt.Appendf(nil, "/registry/%016x", uint64(n)*0x9e3779b97f4a7c15) }
		value := make([]byte, 256)
		for name, pace := range map[string]Pace{"etcd": {}, "ours": DefaultPace} {
			s := newSide(b, pace)
			s.batchLimit = 1000
			s.start()
			for n := range keys {
				s.Put(key(n), value, lease.NoLease)
			}
			read := func(key, end []byte, o mvcc.RangeOptions) {
				if _, err := s.Range(b.Context(), key, end, o); err != nil {
					b.Fatal(err)
				}
			}
			for _, c := range []struct {
				name string
				call func()
			}{
				{"get", func() { read(key(rand.IntN(keys)), nil, mvcc.RangeOptions{}) }},
				{"list500", func() { read(key(rand.IntN(keys)), []byte{}, mvcc.RangeOptions{Limit: 500}) }},
				{"count", func() { read([]byte{0}, []byte{}, mvcc.RangeOptions{CountOnly: true}) }},
				{"put", func() { s.Put(key(rand.IntN(keys)), value, lease.NoLease) }},
			} {
				b.Run(fmt.Sprint(keys, "/", c.name, "/", name), func(b *testing.B) {
					for b.Loop() {
						c.call()
					}
				})
			}
			s.stop()
		}
	}
}
