package sums

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/lease"
	"golang.org/x/sys/unix"

	"requorum/internal/core/diskshare"
	"requorum/internal/lab/slow"
)

// aged has had each key written twice more, on average. New rows go to the pages that compactions free.
func aged(t *testing.T, path string) *store {
	const keys, valueBytes = 20_000, 800
	s := summed(t, path).fill(keys, valueBytes)
	random, value := rand.New(rand.NewPCG(1, 0)), make([]byte, valueBytes)
	for range 8 {
		for range keys / 4 {
			s.Put(fmt.Appendf(nil, "key%07d", random.IntN(keys)), value, lease.NoLease)
		}
		<-s.compact(s.Rev())
	}
	return s
}

// bytesPerRead is the mean size of the process's reads meanwhile, so its test can't run beside another.
func bytesPerRead(t *testing.T, do func() error) int64 {
	count := func() (bytes, reads int64) {
		text, err := os.ReadFile("/proc/self/io")
		require.NoError(t, err)
		_, err = fmt.Sscanf(string(text), "rchar: %d\nwchar: %d\nsyscr: %d", &bytes, new(int64), &reads)
		require.NoError(t, err)
		return bytes, reads
	}
	bytesBefore, readsBefore := count()
	require.NoError(t, do())
	bytes, reads := count()
	return (bytes - bytesBefore) / (reads - readsBefore)
}

func TestAScatteredDatabaseIsReadInLargeReads(t *testing.T) {
	slow.Test(t)
	// A disk that does 3,000 reads a second needs this size for 125 MB/s.
	const large = 40 << 10
	path := newPath(t)
	s := aged(t, path)
	defer s.close()
	b := s.backend.(*Backend)
	c := b.Copy()
	defer c.Close()
	require.Less(t, bytesPerRead(t, func() error { return c.Send(io.Discard, Order{}, diskshare.Urgent) }), int64(large), "its pages are not scattered")
	for name, read := range map[string]func() error{
		"a copy":            func() error { return c.Send(io.Discard, Order{Swept: b.Heading().Swept}, diskshare.Urgent) },
		"a scrub":           func() error { return b.Scrub(t.Context()) },
		"a scrub of a file": func() error { return Scrub(path) },
		"a boot":            func() error { _, err := Read(path); return err },
	} {
		require.Greater(t, bytesPerRead(t, read), int64(large), name)
	}
}

func TestOnlyAScatteredDatabaseThatIsNotInMemoryIsCopiedInTheFilesOrder(t *testing.T) {
	orderOf := func(s *store, evicted bool) Order {
		c := s.backend.(*Backend).Copy()
		defer c.Close()
		if evicted {
			c.of.pages = evictedTwin(t, c.of.pages)
		}
		return c.BestOrder()
	}
	s := summed(t, newPath(t)).fill(2000, 800)
	defer s.close()
	require.Zero(t, orderOf(s, true))
	<-s.compact(s.Rev())
	require.Zero(t, orderOf(s, false))
	require.EqualValues(t, s.Rev(), orderOf(s, true).Swept)
}

// evictedTwin is as long as a file, and has no page in memory. Pages that bbolt has mapped can't be evicted.
func evictedTwin(t *testing.T, of *os.File) *os.File {
	var info unix.Stat_t
	require.NoError(t, unix.Fstat(int(of.Fd()), &info))
	twin, err := os.CreateTemp(t.TempDir(), "")
	require.NoError(t, err)
	t.Cleanup(func() { twin.Close() })
	require.NoError(t, twin.Truncate(info.Size))
	return twin
}
