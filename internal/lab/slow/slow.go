// Package slow keeps costly tests out of `go test -short`, so that two cores can run the rest in a few minutes.
package slow

import (
	"os"
	"testing"
)

// Test skips the test under -short. Call it first in a test that takes over a second of CPU time, or that waits for
// over ten seconds and can't run in a bubble.
//
// If REQUORUM_SLOW_TESTS is set, the test runs all the same. That is for the race detector, which must see these
// tests, but is too slow for the fleets and large data that -short also leaves out.
func Test(t testing.TB) {
	t.Helper()
	if testing.Short() && os.Getenv("REQUORUM_SLOW_TESTS") == "" {
		t.Skip("too slow for -short")
	}
}
