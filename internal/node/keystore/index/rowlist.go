package index

import (
	"container/heap"
	"encoding/binary"
	"sort"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
)

// listBlockBytes is large, since lists are mostly read from end to end.
const listBlockBytes = 16 << 10

// item is a row in one of a run's two lists, which are in the database's order. The list of rows has only the sum,
// in five bytes a row, and the list of deaths has only the other two.
type item struct {
	rows.Row
	// dies is the first revision at which a compaction deletes the row, and deleted is as in Entry.
	dies    fleet.Revision
	deleted bool
}

// deathOf returns the item of a row that another one has replaced at a revision. A deletion replaces itself.
// A compaction keeps all rows of its own revision, since a watch may still begin there.
func deathOf(e *Entry, replaced fleet.Revision) item {
	if e.Deleted {
		replaced = e.Revision
	}
	return item{Row: rows.Row{Place: e.Place}, dies: max(replaced, e.Revision+1), deleted: e.Deleted}
}

// listWriter makes a list from items in their order.
type listWriter struct {
	out    *content
	deaths bool

	fences []fence
	items  int64
	block  []byte
	last   rows.Place
}

func (w *listWriter) add(it item) {
	if len(w.block) == 0 {
		w.fences, w.last = append(w.fences, fence{place: it.Place}), it.Place
	}
	w.block = w.last.AppendStep(w.block, it.Place)
	if w.deaths {
		w.block = appendNumbers(w.block, uint64(it.dies-it.Revision)<<1|bit(it.deleted))
	} else {
		w.block = binary.BigEndian.AppendUint32(w.block, it.Sum)
	}
	w.last, w.items = it.Place, w.items+1
	if len(w.block) >= listBlockBytes {
		w.end()
	}
}

// end ends the block that is being filled.
func (w *listWriter) end() []fence {
	if len(w.block) > 0 {
		w.out.appendBlock(&w.fences[len(w.fences)-1], w.block)
		w.block = w.block[:0]
	}
	return w.fences
}

// listCursor reads a list once.
type listCursor struct {
	from   *content
	fences []fence
	deaths bool

	unread decoder
	buffer []byte
	at     item
}

// rowsNear returns a cursor that begins no later than a place.
func (r *run) rowsNear(at rows.Place) *listCursor {
	later := sort.Search(len(r.rows), func(i int) bool { return order(r.rows[i].place, at) > 0 })
	return &listCursor{from: r.content, fences: r.rows[max(later-1, 0):]}
}

// next returns nil at the end. The item is valid until the next call.
func (c *listCursor) next() (*item, error) {
	if len(c.unread) == 0 {
		if len(c.fences) == 0 {
			return nil, nil
		}
		block, err := c.from.block(&c.fences[0], &c.buffer)
		if err != nil {
			return nil, err
		}
		c.unread, c.at.Place, c.fences = block, c.fences[0].place, c.fences[1:]
	}
	c.at.Place, c.unread = c.at.Step(c.unread)
	if c.deaths {
		n := c.unread.number()
		c.at.dies, c.at.deleted = c.at.Revision+fleet.Revision(n>>1), n&1 != 0
	} else {
		c.at.Sum, c.unread = binary.BigEndian.Uint32(c.unread), c.unread[4:]
	}
	return &c.at, nil
}

// lists reads several lists as one.
type lists struct {
	// open is a heap of the cursors that have not ended. The first has given its item, if given is set.
	open  []*listCursor
	given bool
}

func deathsOf(runs []*run) (*lists, error) {
	l := new(lists)
	for _, r := range runs {
		if err := l.add(&listCursor{from: r.content, fences: r.deaths, deaths: true}); err != nil {
			return nil, err
		}
	}
	return l, nil
}

// add must come before next.
func (l *lists) add(c *listCursor) error {
	it, err := c.next()
	if it != nil {
		heap.Push(l, c)
	}
	return err
}

func (l *lists) next() (*item, error) {
	if l.given {
		if it, err := l.open[0].next(); err != nil {
			return nil, err
		} else if it == nil {
			heap.Pop(l)
		} else {
			heap.Fix(l, 0)
		}
	}
	if l.given = len(l.open) > 0; !l.given {
		return nil, nil
	}
	return &l.open[0].at, nil
}

func (l *lists) Len() int           { return len(l.open) }
func (l *lists) Less(i, j int) bool { return order(l.open[i].at.Place, l.open[j].at.Place) < 0 }
func (l *lists) Swap(i, j int)      { l.open[i], l.open[j] = l.open[j], l.open[i] }
func (l *lists) Push(c any)         { l.open = append(l.open, c.(*listCursor)) }

func (l *lists) Pop() any {
	l.open = l.open[:len(l.open)-1]
	return nil
}

// survivors visits the rows of some runs, but not those whose deaths gone says have come. It asks gone in the database's order.
func survivors(runs []*run, gone func(*item) bool, visit func(rows.Row)) error {
	all, err := deathsOf(runs)
	if err != nil {
		return err
	}
	death, err := all.next()
	if err != nil {
		return err
	}
	for _, r := range runs {
		for c := r.rowsNear(beforeAll); ; {
			row, err := c.next()
			if err != nil {
				return err
			} else if row == nil {
				break
			}
			left := true
			for death != nil && order(death.Place, row.Place) <= 0 {
				left = left && (death.Place != row.Place || !gone(death))
				if death, err = all.next(); err != nil {
					return err
				}
			}
			if left {
				visit(row.Row)
			}
		}
	}
	return nil
}
