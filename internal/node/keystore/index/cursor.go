package index

import "requorum/internal/core/rows"

// cursor gives entries in their order, and nil at the end or with an error. Each is valid until the next call.
type cursor interface {
	// seek moves to the first entry that is not before a key and place.
	seek(key []byte, at rows.Place) (*Entry, error)
	next() (*Entry, error)
}

// merged is a cursor over several others.
type merged struct {
	all []cursor
	// heads is a heap of the cursors that have not ended, with the first entry on top.
	heads []head
}

type head struct {
	cursor
	entry *Entry
}

// mergedOf is over one section of each run, and over the recent entries. The caller closes it.
func mergedOf(runs []*run, section func(*run) []fence, recents []*recent) *merged {
	m := &merged{all: make([]cursor, 0, len(runs)+len(recents)), heads: make([]head, 0, len(runs)+len(recents))}
	for _, r := range runs {
		m.all = append(m.all, newKeyCursor(r.content, section(r)))
	}
	for _, r := range recents {
		m.all = append(m.all, &recentCursor{of: r})
	}
	return m
}

func allKeys(r *run) []fence    { return r.keys }
func leasedKeys(r *run) []fence { return r.leased }

func (m *merged) close() {
	for _, c := range m.all {
		if c, pooled := c.(*keyCursor); pooled {
			c.close()
		}
	}
}

func (m *merged) seek(key []byte, at rows.Place) (*Entry, error) {
	m.heads = m.heads[:0]
	for _, c := range m.all {
		if e, err := c.seek(key, at); err != nil {
			return nil, err
		} else if e != nil {
			m.heads = append(m.heads, head{c, e})
		}
	}
	for i := len(m.heads)/2 - 1; i >= 0; i-- {
		m.sink(i)
	}
	return m.top(), nil
}

func (m *merged) next() (*Entry, error) { return m.moved(m.heads[0].next()) }

// skipTo is seek for a later place that is usually close. It searches only past a long history of one key.
// The key must not be a part of an entry that the cursor gave.
func (m *merged) skipTo(key []byte, at rows.Place) (e *Entry, err error) {
	const stepsBeforeSearch = 8
	e = m.top()
	for steps := 0; e != nil && e.compare(key, at) < 0; steps++ {
		if steps < stepsBeforeSearch {
			e, err = m.next()
		} else {
			e, err = m.moved(m.heads[0].seek(key, at))
		}
	}
	return e, err
}

// moved takes the new entry of the cursor on top.
func (m *merged) moved(e *Entry, err error) (*Entry, error) {
	if err != nil {
		return nil, err
	}
	if m.heads[0].entry = e; e == nil {
		last := len(m.heads) - 1
		m.heads[0], m.heads = m.heads[last], m.heads[:last]
	}
	m.sink(0)
	return m.top(), nil
}

func (m *merged) top() *Entry {
	if len(m.heads) == 0 {
		return nil
	}
	return m.heads[0].entry
}

func (m *merged) sink(i int) {
	before := func(a, b int) bool { return m.heads[a].entry.compare(m.heads[b].entry.Key, m.heads[b].entry.Place) < 0 }
	for child := 2*i + 1; child < len(m.heads); i, child = child, 2*child+1 {
		if child+1 < len(m.heads) && before(child+1, child) {
			child++
		}
		if !before(child, i) {
			return
		}
		m.heads[i], m.heads[child] = m.heads[child], m.heads[i]
	}
}
