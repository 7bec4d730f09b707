package fleettest

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/lab/sim"
)

var barred = regexp.MustCompile(`(is out|has stopped) until .*`)

// accusations returns the reasons for which a replica has been out, but for takeovers. Those change every replica's ID, so only the log can tell.
func (p person) accusations(operator string) []string {
	log, err := os.ReadFile(filepath.Join(p.Fleet.Dir, "logs", "operator-"+operator+".log"))
	require.NoError(p.t, err)
	return slices.DeleteFunc(barred.FindAllString(string(log), -1), regexp.MustCompile(`generation \d+ of the ledger has ended`).MatchString)
}

// A false accusation would cost a replica its vote, or stop the whole ledger.
func TestCrashesAccuseNoHonestDiskAndLoseNoDecision(t *testing.T) {
	const rounds = 15
	seed := rand.Uint64()
	t.Logf("the crashes' seed is %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	pass(t, by(t, func(p person) {
		p.await(3, votes)
		writing, stop := context.WithCancel(p.ctx)
		var writer sync.WaitGroup
		var acknowledged int
		var writes atomic.Int64
		writer.Go(func() {
			for priority := 1; writing.Err() == nil; priority++ {
				if p.run(nil, "prioritize", "kept", strconv.Itoa(priority)) == 0 {
					acknowledged = priority
					writes.Add(1)
				}
			}
		})
		defer writer.Wait()
		defer stop()
		// A slow machine gets fewer writes in between, and so more rounds.
		for round := 0; round < rounds || writes.Load() <= rounds && round < 5*rounds; round++ {
			var victims []string
			for _, i := range random.Perm(3)[:1+random.IntN(3)] {
				victims = append(victims, everyOperator[i])
			}
			p.kill(sim.Keep, victims...)
			for _, victim := range victims {
				time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
				p.revive(victim)
			}
			time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
		}
		p.await(3, votes)
		stop()
		writer.Wait()
		require.Greater(t, writes.Load(), int64(rounds))
		t.Logf("%d writes were acknowledged", writes.Load())

		p.kill(sim.Keep, everyOperator...)
		p.revive("op0", "op2")
		p.await(2, votes)
		require.GreaterOrEqual(t, p.record("kept").Spec.Priority, acknowledged)
		p.revive("op1")
		p.await(3, votes)
		for _, operator := range everyOperator {
			require.Empty(t, p.accusations(operator), operator)
		}
		p.kill(sim.Lose, "op1")
		p.revive("op1")
		p.await(3, votes)
		require.NotEmpty(t, p.accusations("op1"), "a true one must show")
	}), loseQuorum)
}
