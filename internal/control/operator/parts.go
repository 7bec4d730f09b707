package operator

import (
	"runtime"
	"slices"
	"sync"
)

// smallestPart is how many clusters it takes to repay the waking of a core.
const smallestPart = 64

// inParts shares work on the whole fleet among the cores, and returns each part's result.
func inParts[T, R any](all []T, work func([]T) R) []R {
	parts := slices.Collect(slices.Chunk(all, max(smallestPart, 1+len(all)/runtime.GOMAXPROCS(0))))
	results := make([]R, len(parts))
	var others sync.WaitGroup
	for i, part := range slices.Backward(parts) {
		if i > 0 {
			others.Go(func() { results[i] = work(part) })
		} else {
			results[i] = work(part)
		}
	}
	others.Wait()
	return results
}
