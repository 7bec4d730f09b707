package keystore

import (
	"context"
	"errors"
	"iter"

	"requorum/internal/core/fleet"
	"requorum/internal/core/rows"
	"requorum/internal/node/keystore/index"
	"requorum/internal/node/sums"
)

// Survey looks at a database together with its own index, even while a snapshot is being installed. The sweep of any
// compaction that comes after its start deletes no row until it has ended, so it should not linger.
type Survey struct{ t *readTxn }

// Survey begins one. The caller ends it.
func (s *Store) Survey() Survey { return Survey{s.readIndex()} }

// End must be called once.
func (s Survey) End() { s.t.End() }

// Database is the one that the index is of.
func (s Survey) Database() *sums.Backend { return s.t.db }

// Revision is the store's when the survey began.
func (s Survey) Revision() fleet.Revision { return s.t.revision }

// Keys yields the entry of each key as of a revision, for a range as Range takes it. Each is valid until the next. It reads no row.
// It yields nothing for a revision before the last compaction that has been swept.
func (s Survey) Keys(key, end []byte, at fleet.Revision) iter.Seq[*index.Entry] {
	return func(yield func(*index.Entry) bool) {
		t := s.t.txn
		t.view = t.index.View() // the revision may be newer than the survey
		defer t.view.Close()
		if at >= t.view.Swept() {
			t.each(key, end, at, yield)
		}
	}
}

// Left visits the rows before a revision that a compaction at it leaves. It visits none for a revision before the last
// compaction that has been swept.
func (s Survey) Left(at fleet.Revision, visit func(rows.Row)) {
	v := s.t.index.View() // the revision may be newer than the survey
	defer v.Close()
	if at >= v.Swept() {
		s.t.store.must(s.t.index, v.Left(at, visit))
	}
}

// Condemn ends the store because its index is wrong. The next start rebuilds that.
func (s *Store) Condemn(why error) { s.must(s.now().index, why) }

// ScrubIndex checks every block of the index, and tells pass of the bytes that it reads. It fails only if ctx ends.
func (s *Store) ScrubIndex(ctx context.Context, pass func(bytes int)) error {
	s.mu.Lock()
	x := s.index
	v := x.View() // which, unlike a read, holds up no sweep
	s.mu.Unlock()
	defer v.Close()
	err := v.Scrub(func(bytes int) error {
		pass(bytes)
		return ctx.Err()
	})
	if errors.Is(err, index.ErrDamaged) {
		s.must(x, err)
	}
	return err
}
