package index

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
	"requorum/internal/lab/slow"
)

// The store's tests compare the index with etcd's on small databases. These have ones that need files and several batches.

// history has entries in the database's order.
type history []Entry

// randomHistory has one hot key, whose entries fill many blocks.
func randomHistory(length int) (h history) {
	r, now := rand.New(rand.NewPCG(1, 0)), map[string]Entry{}
	for at := (rows.Place{Revision: 2}); len(h) < length; {
		key := fmt.Sprintf("/registry/%x", r.IntN(length/2)*r.IntN(2)*7919)
		e := Entry{Key: []byte(key), Place: at, Created: at.Revision, Version: 1, Lease: int64(r.IntN(10) / 8 * -r.IntN(9))}
		if was, exists := now[key]; exists && r.IntN(4) == 0 {
			e = Entry{Key: e.Key, Place: at, Deleted: true}
		} else if exists {
			e.Created, e.Version = was.Created, was.Version+1
		}
		if h, now[key] = append(h, e), e; e.Deleted {
			delete(now, key)
		}
		if at.Part++; r.IntN(3) > 0 {
			at = rows.Place{Revision: at.Revision + 1}
		}
	}
	return h
}

func (h history) last() fleet.Revision { return h[len(h)-1].Revision }

func (h history) asOf(revision fleet.Revision) (all []Entry) {
	now := map[string]Entry{}
	for _, e := range h {
		if e.Revision <= revision {
			now[string(e.Key)] = e
		}
	}
	for _, e := range now {
		if !e.Deleted {
			all = append(all, e)
		}
	}
	slices.SortFunc(all, func(a, b Entry) int { return bytes.Compare(a.Key, b.Key) })
	return all
}

func (h history) rows(yield func(rows.Row) bool) {
	for _, e := range h {
		if !yield(rows.Row{Place: e.Place, Sum: e.checksum()}) {
			return
		}
	}
}

// addTo gives the rows to a builder in no order.
func (h history) addTo(t testing.TB, b *Builder) {
	for _, i := range rand.Perm(len(h)) {
		e := h[i]
		value, err := proto.Marshal(&mvccpb.KeyValue{Key: e.Key, CreateRevision: int64(e.Created), Version: e.Version, Value: []byte("v"), Lease: e.Lease})
		require.NoError(t, err)
		b.Add(Name(e.Place, e.Deleted), value)
	}
}

func (h history) build(t testing.TB, dir string) *Index {
	b := NewBuilder(dir)
	h.addTo(t, b)
	x, err := b.Finish(h.rows)
	require.NoError(t, err)
	t.Cleanup(x.Close)
	return x
}

// grow adds the entries one by one, with a checkpoint after about every so many.
func (h history) grow(t testing.TB, dir string, every int) *Index {
	x := history{}.build(t, dir)
	for i, e := range h {
		if backlog, _ := x.Backlog(); backlog >= every && e.Part == 0 {
			x.Cut(h[i-1].Revision)
			require.NoError(t, x.Checkpoint(t.Context()))
		}
		x.Add(e, e.checksum(), 1)
	}
	return x
}

func (h history) expect(t *testing.T, x *Index, revisions ...fleet.Revision) {
	v := x.View()
	defer v.Close()
	var got []Entry
	keep := func(e *Entry) {
		got = append(got, *e)
		got[len(got)-1].Key = bytes.Clone(e.Key)
	}
	for _, revision := range revisions {
		want := h.asOf(revision)
		got = nil
		require.NoError(t, v.Each(nil, nil, revision, func(e *Entry) bool { keep(e); return true }))
		require.True(t, slices.EqualFunc(want, got, same), "the keys as of revision %d", revision)
		for i := 0; i < len(want); i += 7 {
			e, exists, err := v.Get(want[i].Key, revision)
			require.True(t, err == nil && exists && same(want[i], e), "%+v", want[i])
			_, exists, err = v.Get(append(e.Key[:len(e.Key):len(e.Key)], '!'), revision)
			require.False(t, exists || err != nil)
		}
	}
	got = nil
	require.NoError(t, v.Leased(keep))
	now := h.asOf(h.last())
	require.EqualValues(t, len(now), x.Keys())
	require.True(t, slices.EqualFunc(slices.DeleteFunc(now, func(e Entry) bool { return e.Lease == 0 }), got, same), "the leased keys")
}

func same(a, b Entry) bool { return bytes.Equal(a.Key, b.Key) && a.checksum() == b.checksum() }

func TestABuiltIndexIsTheSameAsOneThatGrew(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	h := randomHistory(2*batchEntries + 1000)
	var doomed [][][]byte
	for _, x := range []*Index{h.build(t, t.TempDir()), h.grow(t, t.TempDir(), 3000)} {
		h.expect(t, x, 2, h.last()/3, h.last())
		require.LessOrEqual(t, len(x.runs), 4)

		x.BeginSweep(h.last() / 2)
		x.Cut(h.last())
		require.NoError(t, x.Checkpoint(t.Context()))
		var names [][]byte
		require.NoError(t, x.Doomed(func(name []byte) bool { names = append(names, name); return true }))
		x.EndSweep(int64(len(names)))
		require.NoError(t, x.Checkpoint(t.Context()))
		require.NoError(t, x.Save(t.Context()))
		require.EqualValues(t, len(h)-len(names), x.runs[0].entries, "swept entries were kept")
		doomed = append(doomed, names)

		opened, err := Open(x.dir)
		require.NoError(t, err)
		defer opened.Close()
		var left []rows.Row
		require.NoError(t, opened.Fit(Database{int64(len(h) - len(names)), h.last(), h.last() / 2, h.last() / 2}, func(r rows.Row) { left = append(left, r) }))
		require.True(t, slices.Equal(left, slices.Collect(slices.DeleteFunc(slices.Clone(h), func(e Entry) bool {
			_, found := slices.BinarySearchFunc(names, Name(e.Place, e.Deleted), bytes.Compare)
			return found
		}).rows)))
		h.expect(t, opened, h.last()/2, h.last())
	}
	require.True(t, slices.EqualFunc(doomed[0], doomed[1], bytes.Equal))
}

func TestAnIndexWorksOnADiskThatTakesNothing(t *testing.T) {
	t.Parallel()
	parent := filepath.Join(t.TempDir(), "missing")
	h := randomHistory(batchEntries)
	x := h.build(t, filepath.Join(parent, "index"))
	require.Error(t, x.Save(t.Context()))
	require.False(t, x.Saved())
	h.expect(t, x, h.last())

	require.NoError(t, os.Mkdir(parent, 0o700))
	require.NoError(t, x.Save(t.Context()))
	require.True(t, x.Saved() && Exists(x.dir))
	h.expect(t, x, h.last())
}

func TestAViewOutlastsTheFilesThatItReads(t *testing.T) {
	t.Parallel()
	h := randomHistory(batchEntries)
	x := h.build(t, t.TempDir())
	require.NoError(t, x.Save(t.Context()))
	v, file := x.View(), x.runs[0].content.file
	x.Close()
	require.NoError(t, Discard(x.dir))
	require.NoError(t, v.Scrub(func(int) error { return nil }))
	v.Close()
	require.ErrorIs(t, file.Close(), os.ErrClosed)
}

func TestEveryChangedByteOfAFileIsFound(t *testing.T) {
	t.Parallel()
	h := randomHistory(batchEntries / 2)
	x := h.build(t, t.TempDir())
	require.NoError(t, x.Save(t.Context()))
	file, err := os.OpenFile(filepath.Join(x.dir, x.runs[0].name()), os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	size := x.runs[0].content.size()
	require.Greater(t, size, int64(heldBytes))
	flip := func(at int64) {
		var b [1]byte
		_, err := file.ReadAt(b[:], at)
		require.NoError(t, err)
		b[0] ^= 1 << (at % 8)
		_, err = file.WriteAt(b[:], at)
		require.NoError(t, err)
	}
	for back := int64(1); back <= size; back += min(back/20+1, keyBlockBytes-1) {
		flip(size - back)
		opened, err := Open(x.dir)
		if err == nil {
			v := opened.View()
			err = v.Scrub(func(int) error { return nil })
			v.Close()
			opened.Close()
		}
		require.ErrorIs(t, err, ErrDamaged, "byte %d", size-back)
		flip(size - back)
	}
}

func TestAnEntryThatChangesInMemoryGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	h := randomHistory(200)
	x, want := h.grow(t, t.TempDir(), len(h)), h.asOf(h.last())
	v := x.View()
	defer v.Close()
	for n := x.recents[0].heads[0].Load(); n != nil; n = n.next[0].Load() {
		for _, flip := range []func(){func() { n.Key[1] ^= 4 }, func() { n.Key[len(n.Key)-1] ^= 1 }, func() { n.Revision ^= 64 }, func() { n.Deleted = !n.Deleted }} {
			flip()
			for _, w := range want {
				if e, exists, err := v.Get(w.Key, h.last()); err == nil && (!exists || !same(w, e)) {
					t.Fatalf("%q was read wrongly", w.Key)
				}
			}
			flip()
		}
	}
	x.recents[0].heads[0].Load().Version++
	x.Cut(h.last())
	require.ErrorIs(t, x.Checkpoint(t.Context()), ErrDamaged, "it would have been saved")
}

// An agent kills a member that has a deleted file open for writing, since that is how it knows that a volume has been taken away.
func TestNoDeletedFileIsOpenForWriting(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	expectNone := func() {
		links, _ := filepath.Glob("/proc/self/fd/*")
		for _, link := range links {
			mode, err := os.Lstat(link) // a link's permissions are the mode that its file was opened in
			if path, _ := os.Readlink(link); err == nil && strings.HasPrefix(path, dir) && mode.Mode()&0o200 != 0 {
				require.NotContains(t, path, "(deleted)")
			}
		}
	}
	h := randomHistory(batchEntries + 1)
	b := NewBuilder(dir)
	h.addTo(t, b)
	require.NotNil(t, b.scratch.file)
	expectNone()
	x, err := b.Finish(h.rows)
	require.NoError(t, err)
	defer x.Close()
	require.NotNil(t, x.runs[0].content.file)
	expectNone()
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, left, "an index that is never used would leave them behind")
}
