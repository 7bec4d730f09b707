package index

import (
	"bytes"
	"slices"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
)

// View reads the index. It is right for every revision from the last sweep's up to the newest when it was taken. It also
// has the entries that are added until the next cut, so a writer sees its own. Every error from it is ErrDamaged.
type View struct {
	runs       []*run
	recents    []*recent
	recentRows [][]rows.Row
	state      state
}

// Close must be called once.
func (v *View) Close() { release(v.runs) }

// Get returns the entry of a key that exists at the end of a revision. Its Key is the caller's.
func (v *View) Get(key []byte, revision fleet.Revision) (found Entry, exists bool, err error) {
	ask := func(c cursor) (answered bool) {
		var e *Entry
		if e, err = c.seek(key, endOf(revision)); e == nil || !bytes.Equal(e.Key, key) {
			return err != nil
		}
		found, exists = *e, !e.Deleted
		found.Key = key
		return true
	}
	for _, r := range slices.Backward(v.recents) {
		if ask(&recentCursor{of: r}) {
			return found, exists, err
		}
	}
	for _, r := range slices.Backward(v.runs) {
		if r.after >= revision {
			continue
		}
		c := newKeyCursor(r.content, r.keys)
		answered := ask(c)
		if c.close(); answered {
			break
		}
	}
	return found, exists, err
}

// Each visits the keys that exist at the end of a revision, in order, until visit returns false. It begins at key, and
// stops before end unless that is empty. An entry and its Key are valid only during the visit.
func (v *View) Each(key, end []byte, revision fleet.Revision, visit func(*Entry) bool) error {
	return each(mergedOf(v.runs, allKeys, v.recents), key, end, revision, visit)
}

// Leased visits the keys that now have a lease.
func (v *View) Leased(visit func(*Entry)) error {
	return each(mergedOf(v.runs, leasedKeys, v.recents), nil, nil, afterAll.Revision, func(e *Entry) bool {
		if e.Lease != 0 {
			visit(e)
		}
		return true
	})
}

func each(m *merged, key, end []byte, revision fleet.Revision, visit func(*Entry) bool) error {
	defer m.close()
	var current []byte
	e, err := m.seek(key, endOf(revision))
	for e != nil && (len(end) == 0 || bytes.Compare(e.Key, end) < 0) {
		current = append(current[:0], e.Key...)
		switch {
		case e.Revision > revision:
			e, err = m.skipTo(current, endOf(revision))
		case e.Deleted || visit(e):
			e, err = m.skipTo(current, beforeAll)
		default:
			return nil
		}
	}
	return err
}

// Changes returns the entries of a range of keys whose revisions lie from one through another, in no order and with no Key.
// The range is as for Each. It gives up if it would pass more than so many entries, and otherwise says how many it passed.
func (v *View) Changes(key, end []byte, from, through fleet.Revision, most int) (found []Entry, passed int, _ error) {
	runs := slices.DeleteFunc(slices.Clone(v.runs), func(r *run) bool { return r.state.through < from || r.after >= through })
	m := mergedOf(runs, allKeys, v.recents)
	defer m.close()
	var current []byte
	e, err := m.seek(key, endOf(through))
	for ; e != nil && (len(end) == 0 || bytes.Compare(e.Key, end) < 0); passed++ {
		current = append(current[:0], e.Key...)
		switch {
		case passed == most:
			return nil, most + 1, nil
		case e.Revision > through:
			e, err = m.skipTo(current, endOf(through))
		case e.Revision < from:
			e, err = m.skipTo(current, beforeAll)
		default:
			found = append(found, Entry{Place: e.Place, Deleted: e.Deleted})
			e, err = m.next()
		}
	}
	return found, passed, err
}

// Places visits the places of the rows from one onwards, in the database's order, until visit returns false.
// Some of those before the last sweep's revision may be of rows that have been deleted.
func (v *View) Places(from rows.Place, visit func(rows.Place) bool) error {
	for _, r := range v.runs {
		for c := r.rowsNear(from); r.state.through >= from.Revision; {
			it, err := c.next()
			if err != nil {
				return err
			} else if it == nil {
				break
			}
			if order(it.Place, from) >= 0 && !visit(it.Place) {
				return nil
			}
		}
	}
	for _, list := range v.recentRows {
		first, _ := slices.BinarySearchFunc(list, from, func(r rows.Row, p rows.Place) int { return order(r.Place, p) })
		for _, row := range list[first:] {
			if !visit(row.Place) {
				return nil
			}
		}
	}
	return nil
}

// Scrub checks every block. It tells pass of the bytes that it has read, and ends early with any error from that.
func (v *View) Scrub(pass func(bytes int) error) error {
	for _, r := range v.runs {
		if err := r.check(pass); err != nil {
			return err
		}
	}
	return nil
}

// Swept is the first revision that the view is right for.
func (v *View) Swept() fleet.Revision { return v.state.swept }
