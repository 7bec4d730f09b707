package ledger

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/bubble"
	"requorum/internal/lab/slow"
	"requorum/internal/node/etcddir"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// alter changes every copy of some text in a file, and leaves it well formed.
func alter(t testing.TB, path, from, to string) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Contains(text, []byte(from)), "%s lacks %s", path, from)
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(text, []byte(from), []byte(to)), 0o600))
}

// putMarked writes the record that alterRecord changes, and waits until every replica has applied it.
func (b *bed) putMarked() {
	r := newRecord("a")
	r.Spec.Priority = 71717
	_, err := b.stores[0].Put(b.t.Context(), r, nil)
	require.NoError(b.t, err)
	b.holds("a")
}

func (b *bed) alterRecord(i int) {
	alter(b.t, etcddir.DatabasePath(directory(b.configs[i].Dir).data()), `"priority":71717`, `"priority":71718`)
}

func (b *bed) holdsMarked() {
	for _, s := range b.stores {
		r, err := s.Get(b.t.Context(), "a")
		require.NoError(b.t, err)
		require.Equal(b.t, 71717, r.Spec.Priority)
	}
}

func TestAReplicaWithOneAlteredByteIsReplaced(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*bed){
		"in a record":     func(b *bed) { b.alterRecord(2) },
		"in its manifest": func(b *bed) { alter(b.t, directory(b.configs[2].Dir).manifest(), `"starts":1`, `"starts":9`) },
	} {
		t.Run(name, bubble.Subtest(func(t *testing.T) {
			b := running(t, 3)
			b.putMarked()
			before := b.member(2)
			b.stop(2)
			spoil(b)
			b.start(2)
			b.whole()
			require.Greater(t, b.member(2), before)
			b.holdsMarked()
		}))
	}
}

func TestAlteredRecordsAreNeitherRescuedNorRebuiltFrom(t *testing.T) {
	bubble.Parallel(t, testAlteredRecordsAreNeitherRescuedNorRebuiltFrom)
}

func testAlteredRecordsAreNeitherRescuedNorRebuiltFrom(t *testing.T) {
	b, rebuild := rebuildable(t)
	b.putMarked()
	b.stop(2)
	b.put(0, "later") // so that the sound disk is not the freshest
	b.stop(0, 1)
	b.alterRecord(0)
	b.alterRecord(1)
	_, err := Rescue(b.dirs(0, 1, 2), "")
	require.Equal(t, fleet.OutOfReach, fleet.ReasonOf(err))

	b.start(0, 1, 2)
	b.says(0, "damaged")
	b.says(1, "damaged")
	rebuilt, err := rebuild(pki.Admin, RebuildRequest{Reason: "two bad disks"})
	require.NoError(t, err)
	require.EqualValues(t, "op2", rebuilt.Operator)
	b.whole()
	b.holdsMarked()
}

func TestTheOnlyReplicaIsRebuiltWithoutItsAlteredRecords(t *testing.T) {
	bubble.Parallel(t, testTheOnlyReplicaIsRebuiltWithoutItsAlteredRecords)
}

func testTheOnlyReplicaIsRebuiltWithoutItsAlteredRecords(t *testing.T) {
	b := newBed(t, 1)
	b.configs[0].Scheduler, b.configs[0].Lease = noVolumes{}, time.Second
	b.start(0)
	b.putMarked()
	b.stop(0)
	b.alterRecord(0)
	b.start(0)
	b.says(0, "damaged")
	remote := Remote{rpc.NewClient(b.credentials(pki.Admin, "ada"), pki.Operator), []string{b.configs[0].Peers["op0"]}}
	rebuilt, err := remote.Rebuild(t.Context(), RebuildRequest{Reason: "a bad disk"})
	require.NoError(t, err)
	require.Zero(t, rebuilt.From)
	_, err = b.stores[0].Get(t.Context(), "a")
	require.Equal(t, fleet.NotFound, fleet.ReasonOf(err))
}

func smallLedger(t *testing.T) *bed {
	b := newBed(t, 3)
	for i := range b.configs {
		b.configs[i].quota = 4 << 20
	}
	b.start(0, 1, 2)
	b.ready(0, 1, 2)
	return b
}

func TestALedgerThatReplacedValuesHaveFilledMakesRoom(t *testing.T) {
	slow.Test(t)
	bubble.Parallel(t, testALedgerThatReplacedValuesHaveFilledMakesRoom)
}

func testALedgerThatReplacedValuesHaveFilledMakesRoom(t *testing.T) {
	b := smallLedger(t)
	b.put(0, "a")
	// Three times the quota, in less time than history is kept.
	for i := range 24 {
		require.Eventually(t, func() bool {
			return b.stores[0].UpdateSettings(t.Context(), func(s *fleet.Settings) { s.Revoked = []string{fmt.Sprint(i, strings.Repeat("x", 512<<10))} }) == nil
		}, patience, 10*time.Millisecond)
	}
	b.holds("a")
}

// This runs in real time. The file grows only at a timed commit, and in a bubble any number of writes come before one.
func TestALedgerThatIsTrulyFullSaysSoAndIsStillRead(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	b := smallLedger(t)
	b.put(0, "a")
	saysFull := func() bool {
		s, _ := b.stores[0].replica.status(t.Context(), rpc.None{})
		return strings.Contains(s.Why, "at its quota of 4 MiB")
	}
	for i, revision, grew := 0, int64(0), time.Now(); i <= 10 || !saysFull(); i++ {
		require.Less(t, time.Since(grew), patience, "it takes no write, and does not say why")
		r := newRecord(fmt.Sprint("large-", i))
		r.Dispute = strings.Repeat("x", 512<<10)
		_, _ = b.stores[0].Put(t.Context(), r, nil) // the write that passes the quota is made, and fails
		if now := b.stores[0].cache.version(); now > revision {
			revision, grew = now, time.Now()
		}
		require.Less(t, revision, int64(50), "it grows past its quota")
	}
	b.stop(0, 1, 2)
	b.start(0, 1, 2)
	b.ready(0, 1, 2)
	b.holds("a")
}
