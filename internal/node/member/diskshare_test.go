package member

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"requorum/internal/core/diskshare"
	"requorum/internal/core/fleet"
	"requorum/internal/durable/budget"
)

// jammedDisk makes a member's disk look as if a job took all of its 20 MB/s, and held up a quiet neighbour.
const jammedDisk = "TEST_JAMMED_DISK"

func feignJam() {
	job, neighbour := budget.Open(diskshare.Awaited), budget.Open(diskshare.Tenant)
	for last := time.Now(); ; {
		_ = neighbour.Sync(0, func() error { return nil }) // which shows how quick it can be
		_ = neighbour.Sync(0, func() error {
			time.Sleep(30 * time.Millisecond)
			passed := time.Since(last)
			last = last.Add(passed)
			job.Charge(diskshare.Cost(20e6 * passed.Seconds()))
			return nil
		})
	}
}

func TestALeaderHoldsWritesToTheirShareOfAFollowersDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	members := c.form(2)
	members = append(members, members[0].join(c.create(fleet.AsEmpty).runWith(jammedDisk)))
	serve(time.Hour, members...)
	time.Sleep(2 * time.Second) // for the jam to be measured before the test's own writes show what the disk can do
	value := strings.Repeat("x", 500_000)
	for _, through := range members[:2] {
		client := through.client()
		// The tenant has at most half of the disk, and writes each entry twice. Six puts of 0.5 MB then take over 0.4 s.
		// With no limit they take a tenth of that, but a busy machine can be slow, so several rounds in a row must show it.
		slowRounds := 0
		for tries := 0; slowRounds < 3; tries++ {
			require.Less(t, tries, 30, "its writes are not held back")
			began := time.Now()
			var puts errgroup.Group
			for range 6 {
				puts.Go(func() error {
					_, err := client.Put(c.context(), "bulk", value)
					return err
				})
			}
			require.NoError(t, puts.Wait())
			if slowRounds++; time.Since(began) < 400*time.Millisecond {
				slowRounds = 0
			}
		}
	}
}
