package index

import (
	"bytes"
	"context"
	"iter"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
)

// runWriter makes a run. Each list is written in one piece, so that a start reads it in few requests.
type runWriter struct {
	out          *content
	keys, leased keyWriter
	rows, deaths listWriter
}

func newRunWriter(dir string) *runWriter {
	out := newContent(dir)
	return &runWriter{
		out:  out,
		keys: keyWriter{out: out, blockBytes: keyBlockBytes}, leased: keyWriter{out: out, blockBytes: leasedBlockBytes},
		rows: listWriter{out: out}, deaths: listWriter{out: out, deaths: true},
	}
}

func (w *runWriter) end(of span, after fleet.Revision, s state) *run {
	h := heading{of, after, s, w.keys.entries, w.rows.items, w.keys.end(), w.leased.end(), w.rows.end(), w.deaths.end()}
	w.out.append(h.footer())
	w.out.finish()
	return &run{heading: h, content: w.out}
}

// keepCopy makes e a copy of another entry that outlasts its cursor's next step.
func (e *Entry) keepCopy(of *Entry) {
	room := e.Key[:0]
	*e = *of
	e.Key = room
	e.Key = append(e.Key, of.Key...)
}

// writeNew fills a run with entries that no run has yet, and their rows. It finds the rows that they replace among
// themselves and in the earlier runs, which spares each write and each start that work. It returns how many more keys exist.
func (w *runWriter) writeNew(entries *merged, list iter.Seq[rows.Row], earlier *View) (keys int64, _ error) {
	defer entries.close()
	dying := newSorter(w.out.dir, true)
	defer dying.close()
	var newest, oldest Entry
	e, err := entries.seek(nil, afterAll)
	for e != nil {
		newest.keepCopy(e)
		for first := true; e != nil && bytes.Equal(e.Key, newest.Key); e, err = entries.next() {
			if e.Deleted || !first {
				dying.add(deathOf(e, oldest.Revision))
			}
			w.keys.add(e)
			oldest, first = *e, false
		}
		var was Entry
		var existed bool
		if err == nil && oldest.mayReplace() {
			was, existed, err = earlier.Get(newest.Key, afterAll.Revision)
		}
		if err != nil {
			break
		}
		if existed {
			dying.add(deathOf(&was, oldest.Revision))
		}
		if newest.Lease != 0 || was.Lease != 0 {
			w.leased.add(&newest)
		}
		keys += int64(bit(!newest.Deleted)) - int64(bit(existed))
	}
	for row := range list {
		w.rows.add(item{Row: row})
	}
	if err != nil {
		return keys, err
	}
	return keys, dying.each(w.deaths.add)
}

// merge is the joining of an index's newest runs. It leaves out what has been swept.
type merge struct {
	*runWriter
	runs  []*run
	swept fleet.Revision
}

// whole reports whether no run is older. If one is, then the result must still hide that run's entries.
func (m merge) whole() bool { return m.runs[0].first == 1 }

func (m merge) write(ctx context.Context) error {
	err := m.copyEntries(ctx, allKeys, &m.keys, func(e, newer *Entry) bool {
		return e.Revision >= m.swept || (newer == nil || newer.Revision > m.swept) && (!e.Deleted || !m.whole())
	})
	if err != nil {
		return err
	}
	err = m.copyEntries(ctx, leasedKeys, &m.leased, func(e, newer *Entry) bool { return newer == nil && (e.Lease != 0 || !m.whole()) })
	if err != nil {
		return err
	}
	err = survivors(m.runs, func(it *item) bool { return it.dies <= m.swept }, func(row rows.Row) { m.rows.add(item{Row: row}) })
	if err != nil {
		return err
	}
	all, err := deathsOf(m.runs)
	for err == nil {
		var it *item
		if it, err = all.next(); it == nil {
			break
		} else if it.dies > m.swept || it.Revision <= m.runs[0].after {
			m.deaths.add(*it)
		}
	}
	return err
}

// copyEntries copies those of a section that keep chooses. newer is the key's next newer entry, if it has one.
func (m merge) copyEntries(ctx context.Context, section func(*run) []fence, to *keyWriter, keep func(e, newer *Entry) bool) error {
	const entriesPerLook = 4096
	entries := mergedOf(m.runs, section, nil)
	defer entries.close()
	var last Entry
	e, err := entries.seek(nil, afterAll)
	for n := 0; e != nil; n++ {
		if n%entriesPerLook == 0 && ctx.Err() != nil {
			return ctx.Err()
		}
		var newer *Entry
		if n > 0 && bytes.Equal(e.Key, last.Key) {
			newer = &last
		}
		if keep(e, newer) {
			to.add(e)
		}
		last.keepCopy(e)
		e, err = entries.next()
	}
	return err
}
