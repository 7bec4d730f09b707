package member

import (
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	bootProcs = 4
	// A smaller database has too small an index to repay the memory that huge pages waste.
	hurryAbove, maxHugeHeap = 64 << 20, 3 << 30
	// heapWarmers leave cores for bbolt's scan of the database, which comes before the index.
	heapWarmers = 2
	// The ballast is this part of the heap, and is kept for about as long as the largest boot takes.
	ballastPart, ballastLife = 12, time.Minute
)

// hurry prepares the runtime for etcd to rebuild a database's key index. That is one thread chasing
// pointers, so huge pages help it. The block is never touched, and costs nothing until the
// allocator, to which it returns, uses it.
func hurry(databaseBytes int64) {
	if databaseBytes < hurryAbove {
		return
	}
	runtime.GOMAXPROCS(min(bootProcs, runtime.NumCPU()))
	heap := min(databaseBytes/2, maxHugeHeap)
	// etcd copies every value and drops it. Live bytes that nobody touches space out the collections.
	ballast := make([]byte, heap/ballastPart)
	time.AfterFunc(ballastLife, func() { runtime.KeepAlive(ballast) })
	_ = unix.Madvise(make([]byte, heap), unix.MADV_HUGEPAGE) // a kernel without them only boots slower
	runtime.GC()
	go warmHeap(heap / 2)
}

// warmHeap takes the page faults of the heap's growth, which would otherwise stop the index's
// thread. Values of 1 KB need about this much, and the runtime gives back what larger ones don't.
func warmHeap(bytes int64) {
	var blocks [heapWarmers][]byte
	var all sync.WaitGroup
	for i := range blocks {
		all.Go(func() {
			blocks[i] = make([]byte, bytes/heapWarmers)
			for at := 0; at < len(blocks[i]); at += os.Getpagesize() {
				blocks[i][at] = 1
			}
		})
	}
	all.Wait()
	clear(blocks[:])
	runtime.GC()
}
