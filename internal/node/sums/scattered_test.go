package sums

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/lease"

	"requorum/internal/lab/known"
)

// bytesPerRead is the mean size of the reads that a copy makes.
func (s *store) bytesPerRead() int64 {
	c := s.backend.(*Backend).Copy()
	defer c.Close()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	count := func() (bytes, reads int64) {
		text, err := os.ReadFile("/proc/thread-self/io")
		require.NoError(s.t, err)
		_, err = fmt.Sscanf(string(text), "rchar: %d\nwchar: %d\nsyscr: %d", &bytes, new(int64), &reads)
		require.NoError(s.t, err)
		return bytes, reads
	}
	bytesBefore, readsBefore := count()
	require.NoError(s.t, c.Send(io.Discard))
	bytes, reads := count()
	return (bytes - bytesBefore) / (reads - readsBefore)
}

func TestAScatteredDatabaseIsCopiedInLargeReads(t *testing.T) {
	// A disk that does 3,000 reads a second needs this size for 125 MB/s.
	const keys, valueBytes, large = 20_000, 800, 40 << 10
	s := summed(t, newPath(t)).fill(keys, valueBytes)
	defer s.close()
	require.Greater(t, s.bytesPerRead(), int64(large), "its pages are still in order")

	// New rows go to the pages that compactions free.
	random, value := rand.New(rand.NewPCG(1, 0)), make([]byte, valueBytes)
	for range 8 {
		for range keys / 4 {
			s.Put(fmt.Appendf(nil, "key%07d", random.IntN(keys)), value, lease.NoLease)
		}
		<-s.compact(s.Rev())
	}
	var result error
	if each := s.bytesPerRead(); each < large {
		result = fmt.Errorf("it is read %d bytes at a time", each)
	}
	known.Bug{Name: "a-scattered-database-is-copied-in-small-reads", Symptom: "bytes at a time"}.Always(t, result)
}
