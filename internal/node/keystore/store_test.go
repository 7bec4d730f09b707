package keystore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
	"requorum/internal/lab/slow"
	"requorum/internal/node/keystore/index"
	"requorum/internal/node/sums"
)

// calm makes checkpoints only for compactions, or when it is asked to.
var calm = Pace{Rows: 1 << 30, Bytes: 1 << 40}

// filled has so many keys, in a saved index.
func filled(t *testing.T, keys int) *side {
	s := newSide(t, calm).start()
	for first := 0; first < keys; first += 100 {
		w := s.Write(nil)
		for n := first; n < min(first+100, keys); n++ {
			w.Put(fmt.Appendf(nil, "key%08x", uint32(n)*2654435761), fmt.Appendf(nil, "value%07d.", n), lease.NoLease)
		}
		w.End()
	}
	require.NoError(t, s.store().Checkpoint(t.Context()))
	return s
}

func edit(t *testing.T, path string, change func([]byte) []byte) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, change(content), 0o600))
}

// failure returns the damage that a call meets.
func failure(call func()) (damage error) {
	defer func() { damage, _ = recover().(error) }()
	call()
	return nil
}

// Every old value is damaged here, so whatever read one would fail.
func TestOnlyTheRowsThatAreAskedForAreRead(t *testing.T) {
	t.Parallel()
	s := filled(t, 1000)
	s.put("spacer 1", "") // a sweep also reads the two rows before each that it deletes
	s.put("spacer 2", "")
	s.put("hot", "1")
	s.put("hot", "2")
	s.stop()
	edit(t, s.path(), func(db []byte) []byte { return bytes.ReplaceAll(db, []byte("value0"), []byte("VALUE0")) })

	s.start()
	require.Len(t, s.read(s, []byte("key"), []byte("kez"), mvcc.RangeOptions{FastKeysOnly: true}), 1+1000)
	await(t, s.compact(s.put("hot", "3")))
	require.Len(t, s.read(s, []byte("hot"), nil, mvcc.RangeOptions{}), 1+1)

	damage := failure(func() { s.read(s, []byte("key"), []byte("kez"), mvcc.RangeOptions{Limit: 1}) })
	require.Equal(t, fleet.Damaged, fleet.ReasonOf(damage))
	require.Equal(t, fleet.Damaged, fleet.ReasonOf(sums.Scrub(s.path())))
}

func TestADamagedBlockOfTheIndexIsRebuiltByTheNextStart(t *testing.T) {
	t.Parallel()
	for name, read := range map[string]func(*side){
		"a count": func(s *side) { s.read(s, []byte{0}, []byte{}, mvcc.RangeOptions{CountOnly: true}) },
		"a scrub": func(s *side) { _ = s.store().ScrubIndex(t.Context(), func(int) {}) },
	} {
		s := filled(t, 20_000)
		s.stop()
		runs, _ := filepath.Glob(filepath.Join(s.indexDir(), "*"))
		require.Len(t, runs, 1)
		edit(t, runs[0], func(run []byte) []byte { run[5000]++; return run })
		require.False(t, s.start().db.Scanned())
		require.ErrorContains(t, failure(func() { read(s) }), "the index of keys is damaged", name)
		s.stop()
		require.True(t, s.start().db.Scanned())
		require.Equal(t, []string{"count 20000 at 201 <nil>"}, s.read(s, []byte{0}, []byte{}, mvcc.RangeOptions{CountOnly: true}))
	}
}

func TestAnIndexIsUsedOnlyWithTheRowsThatItIsOf(t *testing.T) {
	t.Parallel()
	base := func() *side {
		s := newSide(t, calm).start()
		for _, key := range strings.Fields("a b a c") {
			s.put(key, "")
		}
		return s
	}
	nothing := func(*side) {}
	for name, c := range map[string]struct {
		ofIndex, ofDatabase func(*side)
		fits                bool
	}{
		"another copy":      {nothing, nothing, true},
		"a later copy":      {nothing, func(s *side) { s.put("a", "") }, true},
		"an earlier copy":   {func(s *side) { s.put("a", "") }, nothing, false},
		"one that diverged": {func(s *side) { s.put("d", "") }, func(s *side) { s.put("e", "") }, false},
		"one with a compaction that the index lacks": {nothing, func(s *side) { await(t, s.compact(s.Rev())) }, false},
		"one that lacks the index's compaction": {func(s *side) {
			held := s.Read(mvcc.ConcurrentReadTxMode, nil) // which keeps the sweep from deleting
			t.Cleanup(held.End)
			s.compact(s.Rev())
			require.Eventually(t, func() bool { _, begun := s.store().index.Sweeps(); return begun > 0 }, patience, time.Millisecond)
		}, nothing, false},
	} {
		from, to := base(), base()
		c.ofIndex(from)
		require.NoError(t, from.store().Checkpoint(t.Context()))
		c.ofDatabase(to)
		want := to.contents()
		to.stop()
		filesIn(t, from.indexDir()).writeTo(t, to.indexDir())
		require.Equal(t, !c.fits, to.start().db.Scanned(), name)
		require.Equal(t, want, to.contents(), name)
	}
}

func TestASmallDatabaseGetsNoFiles(t *testing.T) {
	t.Parallel()
	s := newSide(t, DefaultPace).start()
	s.put("k", "1")
	await(t, s.compact(s.put("k", "2")))
	require.NoDirExists(t, s.indexDir())
}

func TestACompactionGoesOnIfTheIndexCanNotBeSaved(t *testing.T) {
	t.Parallel()
	s, reference := newSide(t, hasty), etcds(t)
	require.NoError(t, os.WriteFile(s.indexDir(), nil, 0o600))
	for _, s := range []*side{s.start(), reference} {
		for n := range 100 {
			s.put(fmt.Sprint(n%7), "")
		}
		s.compact(s.Rev() - 3)
	}
	require.Equal(t, reference.contents(), s.contents())
}

func TestAReadOutlastsACompactionAndHoldsUpNoWrite(t *testing.T) {
	t.Parallel()
	s := ours(t)
	s.put("k", "old")
	reading := s.Read(mvcc.ConcurrentReadTxMode, nil)
	end := sync.OnceFunc(reading.End)
	defer end()
	swept := s.compact(s.put("k", "new"))
	for range 200 {
		s.put("other", "")
	}
	require.Eventually(t, func() bool { _, begun := s.store().index.Sweeps(); return begun > 0 }, patience, time.Millisecond)
	require.Never(t, func() bool { return s.db.Heading().Swept > 0 }, 300*time.Millisecond, 10*time.Millisecond, "a row that is deleted can no longer be checked")
	require.Contains(t, s.read(reading, []byte("k"), nil, mvcc.RangeOptions{})[1], `"k"="old"`)
	end()
	await(t, swept)
}

// `etcdutl snapshot restore --bump-revision` leaves a row with no key, far beyond the others.
func TestADatabaseWhoseRevisionWasBumpedOpens(t *testing.T) {
	t.Parallel()
	const bumped = 1_000_000_000
	reference, s := etcds(t), ours(t)
	reference.put("k", "1")
	reference.put("k", "2")
	batch := reference.db.BatchTx()
	batch.LockOutsideApply()
	batch.UnsafeSeqPut(schema.Key, index.Name(rows.Place{Revision: bumped}, false), []byte{})
	mvcc.UnsafeSetScheduledCompact(batch, bumped)
	batch.Unlock()
	s.install(reference)
	reference.stop()
	reference.start()
	for _, c := range []call{everything, func(s *side) []string { return hash(s.put("k", "3"))(s) }} {
		require.Equal(t, c(reference), c(s))
	}
}

func TestAKeyThatNamesAMissingLeaseIsReported(t *testing.T) {
	t.Parallel()
	s := ours(t)
	_, err := s.leases.Grant(7, 60)
	require.NoError(t, err)
	s.Put([]byte("k"), nil, 7)
	batch := s.db.BatchTx()
	batch.LockOutsideApply()
	batch.UnsafeDelete(schema.Lease, []byte{0, 0, 0, 0, 0, 0, 0, 7})
	batch.Unlock()
	s.stop()
	require.Equal(t, []lease.LeaseID{7}, s.start().orphans)
}

func TestWorkRisesWithEachKeyOfALongEntry(t *testing.T) {
	t.Parallel()
	s := filled(t, 1000)
	before := s.store().Work()
	s.read(s, []byte{0}, []byte{}, mvcc.RangeOptions{})
	require.Equal(t, before, s.store().Work(), "a client's read was counted")
	s.DeleteRange([]byte{0}, []byte{})
	require.GreaterOrEqual(t, s.store().Work(), before+1000)
}

// Each revision moves an amount between two keys, so the keys add up to nothing at every revision.
func TestReadersSeeWholeRevisionsWhileAllElseGoesOn(t *testing.T) {
	slow.Test(t)
	slow.Test(t)
	t.Parallel()
	const keys, writes = 40, 3000
	s, donor := ours(t), etcds(t)
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	check := func(o mvcc.RangeOptions) {
		found, err := s.Range(context.Background(), []byte{0}, []byte{}, o)
		var sum int
		for _, kv := range found.KVs {
			n, _ := strconv.Atoi(string(kv.Value))
			sum += n
		}
		if sum != 0 || err != nil && (o.Rev == 0 || !errors.Is(err, mvcc.ErrCompacted)) {
			t.Errorf("the keys add up to %d at revision %d: %v", sum, found.Rev, err)
		}
	}
	stream := s.NewWatchStream()
	defer stream.Close()
	for _, read := range []func(){
		func() { check(mvcc.RangeOptions{}) },
		func() { check(mvcc.RangeOptions{Rev: s.FirstRev()}) },
		func() { _, _, _ = s.HashStorage().HashByRev(0) },
		func() {
			id, _ := stream.Watch(ctx, 0, []byte{0}, []byte{}, max(s.FirstRev(), 1))
			for _, r := range queued(stream) {
				if check(mvcc.RangeOptions{Rev: r.Revision}); len(r.Events)%2 != 0 {
					t.Error("a response has half of a revision")
				}
			}
			_ = stream.Cancel(id - 3)
		},
	} {
		readers.Go(func() {
			for ctx.Err() == nil {
				read()
			}
		})
	}
	var amounts [keys]int
	for n := range writes {
		from, to := n%keys, (n%keys+1+n%7)%keys
		amounts[from], amounts[to] = amounts[from]-n, amounts[to]+n
		for _, s := range []*side{s, donor} {
			w := s.Write(traceutil.TODO())
			w.Put(fmt.Append(nil, from), fmt.Append(nil, amounts[from]), lease.NoLease)
			w.Put(fmt.Append(nil, to), fmt.Append(nil, amounts[to]), lease.NoLease)
			if w.End(); n%100 == 99 {
				s.compact(s.Rev() - int64(n%3*20))
			}
		}
		if n%700 == 699 {
			s.install(donor)
		}
	}
	require.Equal(t, donor.contents(), s.contents())
}

// The metrics are the process's, so this runs before the other tests.
func TestTheMetricsMoveAsEtcdsDo(t *testing.T) {
	scrape := func() map[string]float64 {
		families, err := prometheus.DefaultGatherer.Gather()
		require.NoError(t, err)
		all := map[string]float64{}
		for _, f := range families {
			if m := f.Metric[0]; strings.Contains(f.GetName(), "_mvcc_") {
				all[f.GetName()] = m.GetCounter().GetValue() + m.GetGauge().GetValue() + float64(m.GetHistogram().GetSampleCount())
			}
		}
		return all
	}
	moves := func(s *side) map[string]float64 {
		defer s.stop()
		before, c, stream := scrape(), newCaller(1), s.NewWatchStream()
		defer stream.Close()
		_, err := stream.Watch(t.Context(), 0, []byte("k1"), nil, 0)
		require.NoError(t, err)
		for n := range 50 {
			w := s.Write(traceutil.TODO())
			for range 1 + n%2 {
				w.Put(c.key(), []byte("value"), lease.NoLease)
			}
			w.End()
			s.DeleteRange(c.key(), nil)
			s.read(s, c.key(), nil, mvcc.RangeOptions{})
		}
		await(t, s.compact(s.put("last", "")))
		_, _, err1 := s.HashStorage().Hash()
		_, _, err2 := s.HashStorage().HashByRev(0)
		require.NoError(t, errors.Join(err1, err2))
		after := scrape()
		for name := range after {
			after[name] -= before[name]
		}
		// These depend on the time and on the layout of the file.
		require.Positive(t, scrape()["etcd_debugging_mvcc_db_compaction_last"])
		require.EqualValues(t, s.db.Size(), scrape()["etcd_mvcc_db_total_size_in_bytes"])
		require.EqualValues(t, s.db.SizeInUse(), scrape()["etcd_mvcc_db_total_size_in_use_in_bytes"])
		for _, name := range []string{"debugging_mvcc_db_compaction_last", "mvcc_db_total_size_in_bytes", "mvcc_db_total_size_in_use_in_bytes", "mvcc_db_open_read_transactions"} {
			delete(after, "etcd_"+name)
		}
		return after
	}
	want := moves(etcds(t))
	require.Len(t, want, 19)
	require.Equal(t, want, moves(newSide(t, calm).start()))
}

func TestAWatchFromFarBackIsSentWholeRevisionsInSmallResponses(t *testing.T) {
	t.Parallel()
	const revisions, puts = 12, 7
	s, value := ours(t), make([]byte, windowBytes/10)
	for range revisions {
		w := s.Write(nil)
		for n := range puts {
			w.Put(fmt.Append(nil, n), value, lease.NoLease)
		}
		w.End()
	}
	stream := s.NewWatchStream()
	defer stream.Close()
	_, err := stream.Watch(t.Context(), 0, []byte{0}, []byte{}, 1)
	require.NoError(t, err)
	for range revisions / 2 {
		require.Len(t, await(t, stream.Chan()).Events, 2*puts)
	}
}

// Every row that the watches don't want is damaged, so the store would panic if it read one.
func TestAWatchOfAFewKeysFromFarBackReadsOnlyTheirRows(t *testing.T) {
	t.Parallel()
	s := newSide(t, Pace{Rows: 700, Bytes: 1 << 20}).start()
	var want []int64
	for i := range 3000 {
		switch s.put(fmt.Sprint("other", i), "unwanted"); i % 400 {
		case 0:
			want = append(want, s.put("key", "v"))
		case 100:
			want = append(want, s.put(fmt.Sprint("prefix/", i), "v"))
		case 200:
			_, revision := s.DeleteRange([]byte("key"), nil)
			want = append(want, revision)
		}
	}
	require.NoError(t, s.store().Checkpoint(t.Context()))
	s.stop()
	content, err := os.ReadFile(s.path())
	require.NoError(t, err)
	spoilt := bytes.ReplaceAll(content, []byte("unwanted"), []byte("UNWANTED"))
	require.NoError(t, os.WriteFile(s.path(), spoilt, 0o600))

	stream := s.start().NewWatchStream()
	defer stream.Close()
	_, err = stream.Watch(t.Context(), 0, []byte("key"), nil, 1)
	require.NoError(t, err)
	_, err = stream.Watch(t.Context(), 0, []byte("prefix/"), []byte("prefix0"), 1)
	require.NoError(t, err)
	var got []int64
	for len(got) < len(want) {
		for _, e := range await(t, stream.Chan()).Events {
			got = append(got, e.Kv.ModRevision)
		}
	}
	require.ElementsMatch(t, want, got)
}
