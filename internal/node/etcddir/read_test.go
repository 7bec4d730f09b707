package etcddir

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"

	"requorum/internal/core/fleet"
	"requorum/internal/lab/slow"
	"requorum/internal/node/walfile"
)

func edit(t testing.TB, path string, change func([]byte) []byte) {
	t.Helper()
	b, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, change(b), 0o600))
}

func occurrences(b []byte, text string) (at []int) {
	for from := 0; ; from = at[len(at)-1] + 1 {
		i := bytes.Index(b[from:], []byte(text))
		if i < 0 {
			return at
		}
		at = append(at, from+i)
	}
}

func segmentPaths(t testing.TB, dir string) []string {
	paths, err := filepath.Glob(filepath.Join(walfile.Locate(dir).WAL(), "*.wal"))
	require.NoError(t, err)
	return paths
}

// flip changes a bit of some text in the log.
func flip(t testing.TB, dir, text string) {
	for _, path := range segmentPaths(t, dir) {
		edit(t, path, func(b []byte) []byte {
			for _, at := range occurrences(b, text) {
				b[at] ^= 1
			}
			return b
		})
	}
}

// offsets returns where each frame of a segment begins, and then where the last one ends.
func offsets(t testing.TB, dir string, nth int) (at []int64) {
	names, err := walfile.Locate(dir).Segments()
	require.NoError(t, err)
	s, err := walfile.Locate(dir).OpenSegment(names[(nth+len(names))%len(names)], nil)
	require.NoError(t, err)
	defer walfile.Release(s.File)
	at = []int64{0}
	require.NoError(t, s.Each(func(walfile.Record) error { at = append(at, s.Offset); return nil }))
	return at
}

// written is a log from etcd's own writer: 40 synced entries of 4 KB, then three in one last write.
func written(t testing.TB) string {
	return synthetic(t, 5, func(w *script) {
		for i := range uint64(40) {
			w.save(1, i, w.entries(1, i+1, 1, 4000)...)
		}
		w.save(1, 40, w.entries(1, 41, 3, 4000)...)
	})
}

func TestDamageIsFoundAndATearIsNot(t *testing.T) {
	t.Parallel()
	original := written(t)
	at := offsets(t, original, -1)
	// The newest segment has three header records, then pairs of an entry and a hard state.
	middle, lastWrite, end := at[5], at[len(at)-5], at[len(at)-1]
	sector := func(b []byte, from int64) { clear(b[from : from|(walfile.SectorBytes-1)+1]) }
	newest := func(change func([]byte)) func(string) {
		return func(dir string) {
			paths := segmentPaths(t, dir)
			edit(t, paths[len(paths)-1], func(b []byte) []byte { change(b); return b })
		}
	}
	remove := func(nth int) func(string) {
		return func(dir string) { require.NoError(t, os.Remove(segmentPaths(t, dir)[nth])) }
	}
	database := func(change func([]byte) []byte) func(string) {
		return func(dir string) { edit(t, walfile.Locate(dir).DB(), change) }
	}
	names, err := walfile.Locate(original).Segments()
	require.NoError(t, err)
	require.Len(t, names, 3)
	second, third := names[1].First, names[2].First
	const nothing = 0
	for name, c := range map[string]struct {
		spoil  func(dir string)
		reason fleet.Reason
		last   fleet.Index
	}{
		"intact":                      {func(string) {}, "", 43},
		"last write cut short":        {newest(func(b []byte) { clear(b[(lastWrite+6000)&^511:]) }), "", 41},
		"last write lacks its start":  {newest(func(b []byte) { sector(b, lastWrite) }), "", 40},
		"last write lacks its middle": {newest(func(b []byte) { sector(b, (lastWrite+6000)&^511) }), "", 41},
		"last write flipped":          {newest(func(b []byte) { b[lastWrite+6000]++ }), fleet.Damaged, 41},
		"last length flipped":         {newest(func(b []byte) { b[at[len(at)-2]+1] ^= 0x10 }), fleet.Damaged, 43},
		"garbage after the end":       {newest(func(b []byte) { copy(b[end:], strings.Repeat("garbage", 200)) }), fleet.Damaged, 43},
		"header zeroed":               {newest(func(b []byte) { clear(b[middle:][:8]) }), fleet.Damaged, third},
		"header's sector zeroed":      {newest(func(b []byte) { sector(b, middle) }), fleet.Damaged, third},
		"payload's sector zeroed":     {newest(func(b []byte) { sector(b, (middle+2000)&^511) }), fleet.Damaged, third},
		"length past the end":         {newest(func(b []byte) { b[middle+4]++ }), fleet.Damaged, third},
		"segment zeroed":              {newest(func(b []byte) { clear(b) }), fleet.Damaged, third - 1},
		"segment missing":             {remove(1), fleet.Damaged, second - 1},
		"purged past the database":    {remove(0), fleet.Damaged, 5},
		"damage that was applied":     {func(dir string) { flip(t, dir, "key2.") }, fleet.Damaged, 43},
		"log missing":                 {func(dir string) { require.NoError(t, os.RemoveAll(walfile.Locate(dir).WAL())) }, fleet.Damaged, 5},
		"database missing":            {func(dir string) { require.NoError(t, os.Remove(walfile.Locate(dir).DB())) }, fleet.Damaged, nothing},
		"database empty":              {database(func([]byte) []byte { return nil }), fleet.Damaged, nothing},
		"database cut":                {database(func(b []byte) []byte { return b[:8192] }), fleet.Damaged, nothing},
		"database's pages zeroed":     {database(func(b []byte) []byte { clear(b[8192:]); return b }), fleet.Damaged, nothing},
		"directory missing":           {func(dir string) { require.NoError(t, os.RemoveAll(dir)) }, fleet.Empty, nothing},
	} {
		t.Run(name, func(t *testing.T) {
			dir := clone(t, original)
			c.spoil(dir)
			d, err := Read(dir)
			require.Equal(t, c.reason, fleet.ReasonOf(err), "%v", err)
			if c.last == nothing {
				require.Nil(t, d)
				return
			}
			require.Equal(t, c.last, d.Log.Last.Index)
			if c.reason == "" {
				require.NoError(t, err)
				require.Equal(t, c.last, fleet.Index(readByEtcd(t, dir)))
			}
		})
	}
}

func TestDamageBeforeTheDatabaseLeavesTheLaterSegmentsUsable(t *testing.T) {
	t.Parallel()
	dir := written(t)
	writeDatabase(t, walfile.Locate(dir).DB(), 1, 30)
	flip(t, dir, "key2.")
	d, err := Read(dir)
	require.Equal(t, fleet.Damaged, fleet.ReasonOf(err))
	require.Equal(t, []fleet.Index{3, 43}, []fleet.Index{d.Log.Base.Index, d.Log.Last.Index})
}

func TestNoFlippedBitChangesTheLogUnnoticed(t *testing.T) {
	t.Parallel()
	dir := synthetic(t, 1, func(w *script) {
		for i := range uint64(4) {
			w.save(1, i, w.entries(1, i+1, 1, 3)...)
		}
	})
	want, err := Read(dir)
	require.NoError(t, err)
	at := offsets(t, dir, 0)
	f, err := os.OpenFile(segmentPaths(t, dir)[0], os.O_RDWR, 0)
	require.NoError(t, err)
	defer walfile.Release(f)
	for bit := range at[len(at)-1] * 8 {
		toggle := func() {
			b := []byte{0}
			_, err := f.ReadAt(b, bit/8)
			require.NoError(t, err)
			_, err = f.WriteAt([]byte{b[0] ^ 1<<(bit%8)}, bit/8)
			require.NoError(t, err)
		}
		toggle()
		if got, err := Read(dir); !fleet.IsDamage(err) {
			require.NoError(t, err)
			require.Equal(t, want.Log, got.Log, "byte %d, bit %d", bit/8, bit%8)
		}
		toggle()
	}
}

func TestTheLogAndTheDatabaseAreJoined(t *testing.T) {
	t.Parallel()
	at := func(term, index uint64) fleet.Position {
		return fleet.Position{Term: fleet.Term(term), Index: fleet.Index(index)}
	}
	offer := func(w *script) { w.snapshot(3, 50) }
	install := func(w *script) { offer(w); w.save(3, 50, w.entries(3, 51, 1, 1)...) }
	for name, c := range map[string]struct {
		then               func(*script)
		applied, incoming  fleet.Position
		base, last, commit fleet.Position
		reason             fleet.Reason
	}{
		"overwritten":                 {then: func(w *script) { w.save(2, 5, w.entries(2, 7, 1, 1)...) }, applied: at(1, 3), last: at(2, 7), commit: at(1, 5)},
		"applied above the commit":    {applied: at(1, 8), last: at(1, 10), commit: at(1, 8)},
		"database ahead":              {applied: at(2, 12), base: at(2, 12), last: at(2, 12), commit: at(2, 12)},
		"stale tail":                  {applied: at(2, 7), base: at(2, 7), last: at(2, 7), commit: at(2, 7)},
		"snapshot only offered":       {then: offer, applied: at(1, 3), incoming: at(3, 50), last: at(1, 10), commit: at(1, 5)},
		"snapshot not yet moved in":   {then: install, applied: at(1, 3), incoming: at(3, 50), base: at(3, 50), last: at(3, 51), commit: at(3, 50)},
		"snapshot installed":          {then: install, applied: at(3, 50), base: at(3, 50), last: at(3, 51), commit: at(3, 50)},
		"snapshot lost":               {then: install, applied: at(1, 3), base: at(1, 3), last: at(1, 3), commit: at(1, 3), reason: fleet.Damaged},
		"older than its own snapshot": {then: func(w *script) { w.snapshot(1, 5) }, applied: at(1, 3), last: at(1, 10), commit: at(1, 5), reason: fleet.Damaged},
		"another history":             {applied: at(2, 4), reason: fleet.Damaged},
		"a later generation":          {applied: at(1<<32, 20), reason: fleet.Damaged},
	} {
		t.Run(name, func(t *testing.T) {
			dir := synthetic(t, 0, func(w *script) {
				if w.save(1, 5, w.entries(1, 1, 10, 1)...); c.then != nil {
					c.then(w)
				}
			})
			writeDatabase(t, walfile.Locate(dir).DB(), uint64(c.applied.Term), uint64(c.applied.Index))
			if c.incoming.Index != 0 {
				writeDatabase(t, walfile.Locate(dir).Incoming(c.incoming.Index), uint64(c.incoming.Term), uint64(c.incoming.Index))
			}
			d, err := Read(dir)
			require.Equal(t, c.reason, fleet.ReasonOf(err), "%v", err)
			if c.last.Index == 0 {
				require.Nil(t, d)
				return
			}
			require.Equal(t, []fleet.Position{c.base, c.last, c.commit}, []fleet.Position{d.Log.Base, d.Log.Last, d.Commit})
			if c.reason != "" {
				return
			}
			// A rewrite must keep just that, and no snapshot that etcd could take for a later one.
			n := newNode(t, "a")
			n.dir = dir
			rewritten := n.become(n.target("source", 1, 2, d.Log)).read()
			require.Equal(t, []any{d.Log.Base, d.Applied, true}, []any{rewritten.Log.Base, rewritten.Applied, rewritten.Log.Holds(c.last)})
			require.NoFileExists(t, walfile.Locate(dir).Incoming(c.incoming.Index))
		})
	}
}

func TestAnotherTenantsDatabaseIsDamage(t *testing.T) {
	t.Parallel()
	a, b := alone(t, "a.1"), alone(t, "b.1") // with the same member ID and terms
	a.stop()
	b.stop()
	require.NoError(t, os.Rename(walfile.Locate(b.dir).DB(), walfile.Locate(a.dir).DB()))
	d, err := Read(a.dir)
	require.Nil(t, d)
	require.ErrorContains(t, err, "the database is not this log's")
}

func TestAFileThatCannotBeReadIsNoFinding(t *testing.T) {
	t.Parallel()
	dir := written(t)
	for _, path := range []string{segmentPaths(t, dir)[0], walfile.Locate(dir).DB()} {
		require.NoError(t, os.Remove(path))
		require.NoError(t, syscall.Mkfifo(path, 0o600))
		_, err := Read(dir)
		require.ErrorContains(t, err, "not a regular file")
		require.Empty(t, fleet.ReasonOf(err))
	}
}

func TestARunningMemberIsReadAndFollowedUnderLoad(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	a, b, _ := firstGeneration(t, func(c *embed.Config) { c.SnapshotCount, c.BackendBatchInterval = 50, 10*time.Millisecond })
	ctx, cancel := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer cancel()
	for w := range 8 {
		load.Go(func() {
			for ctx.Err() == nil {
				_, _ = a.etcd.Server.Put(ctx, &pb.PutRequest{Key: fmt.Append(nil, w), Value: bytes.Repeat([]byte("v"), 3000)})
			}
		})
	}
	follower, idle := walfile.Follow(b.dir), walfile.Follow(b.dir)
	_, err := idle.Sync()
	require.NoError(t, err)
	var before walfile.Durable
	for reads := 0; reads < 200 || before.Commit.Index < 1000; reads++ {
		now, err := follower.Sync()
		require.NoError(t, err)
		require.GreaterOrEqual(t, now.Commit.Index, before.Commit.Index)
		d := b.read()
		require.True(t, d.Log.Holds(now.Commit) && d.Written.Index >= now.Commit.Index, "%+v lacks %v", d, now.Commit)
		before = now
		// etcd's purge, which runs only every 30 s, also takes the oldest that it has unlocked.
		if names, _ := walfile.Locate(b.dir).Segments(); len(names) > 3 && names[2].First+200 < d.Applied.Index {
			require.NoError(t, os.Remove(segmentPaths(t, b.dir)[0]))
		}
	}
	cancel()
	b.stop()
	for _, f := range []*walfile.Follower{follower, idle, walfile.Follow(b.dir)} {
		end, err := f.Sync()
		require.NoError(t, err)
		require.Equal(t, b.read().Written, end.Last)
		require.GreaterOrEqual(t, end.Commit.Index, before.Commit.Index)
		require.NoError(t, f.Close())
	}
	unchanged := fingerprint(t, b.dir)
	require.NoError(t, Prefetch(b.dir))
	b.read()
	require.Equal(t, unchanged, fingerprint(t, b.dir))
}

func TestSalvageGivesWhatAnotherHistoryLacks(t *testing.T) {
	t.Parallel()
	n := alone(t, "a")
	n.put("kept", 300, 300)
	n.stop()
	kept := n.read()
	n.start().ready().put("lost", 2, 1)
	_, err := n.client.Put(t.Context(), "\xff", "\xfe")
	require.NoError(t, err)
	_, err = n.client.Delete(t.Context(), "kept0")
	require.NoError(t, err)
	n.stop()
	d := n.appendTail(asEntry(&pb.InternalRaftRequest{Txn: &pb.TxnRequest{
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("tail")}}}},
	}}), asEntry(&pb.InternalRaftRequest{LeaseRevoke: &pb.LeaseRevokeRequest{ID: 7}}))
	salvage := func() (lines []string) {
		var out bytes.Buffer
		require.NoError(t, Salvage(n.dir, fleet.Loss{Kept: fleet.LogAt(kept.Log.Last), KeptRevision: kept.Revision}, &out))
		for line := range bytes.Lines(out.Bytes()) {
			var w Write
			require.NoError(t, json.Unmarshal(line, &w))
			lines = append(lines, fmt.Sprintf("%s %s %s%x=%s%x %d", w.From, w.Op, w.Key, w.KeyBase64, w.Value, w.ValueBase64, len(w.Then)))
		}
		return lines
	}
	want := func(from string) []string {
		return []string{from + " put lost0=v 0", from + " put lost1=v 0", from + " put ff=fe 0", from + " delete kept0= 0", "log txn = 1", "log other = 0"}
	}
	require.Equal(t, want("log"), salvage())
	joiner := n.target("warm", 2, 2, d.Log)
	joiner.KeepFrom = d.Applied.Index
	n.become(joiner)
	require.Equal(t, want("database"), salvage())
}
