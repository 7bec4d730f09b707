package drilltest_test

import (
	"crypto/rand"
	"runtime"
	"testing"
	"time"

	"requorum/internal/lab/drill/drilltest"
)

func TestATestWithTwoFleetsNeedsOnePlace(t *testing.T) {
	t.Setenv("REQUORUM_TEST_RUN", rand.Text())
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // so there is one
	drilltest.Bound(t, 2*time.Minute)
	drilltest.AwaitRoom(t)
	drilltest.AwaitRoom(t)
}
