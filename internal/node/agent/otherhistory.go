package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// A cluster that was copied, or put back, uses terms and indexes again for other entries. The store may then have writes
// that the cluster lacks. Nothing is added to it, since a restore would splice the two histories, and retention would choose between them.

// clockSkew is how far two installations' clocks are taken to differ at most.
const clockSkew = 2 * time.Second

var (
	errUnwritten = errors.New("the log does not show the committed entry yet")
	errUnnoted   = errors.New("the log goes on from the store, which took no note of that")
)

// otherHistory is definite with Diverged. With Behind, the member may only be lagging, or too new to compare, or a clock may
// be wrong. RolledBack is for the last two in a store that was taken over, where the operators block the cluster for them too.
func otherHistory(reason fleet.Reason, c backup.Cluster, at fleet.Position) error {
	return fleet.Refuse(reason, "the backup store has entry %[1]s of %[2]s, and this member does not. If the cluster was copied or put back, it is not backed up until you choose: "+
		"`requorum restore %[2]s --latest` goes back to what the store has, and moving %[2]s/%[3]s/ and ~log/%[2]s/%[3]s/ out of the store keeps what the cluster has", at, c.Name, c.UID)
}

func isOtherHistory(err error) bool {
	return fleet.ReasonOf(err) == fleet.Behind || fleet.ReasonOf(err) == fleet.Diverged || fleet.ReasonOf(err) == fleet.RolledBack
}

// storeEnd is the store's newest snapshot, and its archive from there or from where that ends.
type storeEnd struct {
	base     fleet.Backup
	segments []backup.Segment
}

func (e storeEnd) lastSegment() (g backup.Segment) {
	if n := len(e.segments); n > 0 {
		return e.segments[n-1]
	}
	return g
}

func (e storeEnd) newest() fleet.Position { return backup.EndOf(e.base, e.segments) }

// readStoreEnd refuses if the log in dir does not go on from what the store has.
func readStoreEnd(ctx context.Context, store *backup.Store, c backup.Cluster, dir string) (end storeEnd, err error) {
	if end.base, end.segments, err = store.Latest(ctx, c); err != nil {
		return end, err
	}
	err = end.compare(ctx, store, c, dir)
	if fleet.ReasonOf(err) == fleet.Diverged {
		_ = store.NoteOtherHistory(ctx, c, end.newest()) // or in the next round
	} else if err == nil {
		if err = store.NoteSameHistory(ctx, c, end.newest()); err != nil { // before anything is added, so that it shows what came later
			err = fmt.Errorf("%w: %w", errUnnoted, err)
		}
	}
	return end, err
}

// compareUnarchived stands in for a round of the archive, which would compare the log with a store that was taken over.
func (a *agent) compareUnarchived(ctx context.Context, p *process) error {
	store, err := a.archiveStore()
	if err != nil {
		return nil //nolint:nilerr // the next snapshot compares them
	}
	c := backup.Cluster{Name: p.Identity().Volume.Cluster(), UID: p.Identity().UID}
	if awaits, _ := store.AwaitsAgreement(ctx, c); !awaits { // likewise after a failure
		return nil
	}
	if err = store.MayWrite(ctx); err == nil {
		_, err = readStoreEnd(ctx, store, c, volume.DataDir(p.Volume))
	}
	return err
}

// compareLog frees a blocked cluster, so unlike readStoreEnd it passes nothing that it can't compare.
func (a *agent) compareLog(ctx context.Context, req api.CompareLogRequest) (none rpc.None, _ error) {
	log, err := a.openVolumeLog(api.FillArchiveRequest{UID: req.UID, Volume: req.Volume})
	if err != nil {
		return none, err
	}
	store, err := a.archiveStore()
	if err != nil {
		return none, err
	}
	c, dir := backup.Cluster{Name: req.Volume.Cluster(), UID: req.UID}, volume.DataDir(a.Machine.Volume(req.Volume))
	if req.End.Index <= log.Base.Index || !log.Has(req.End) || !log.Has(req.Committed) {
		return none, otherHistory(fleet.Behind, c, req.End)
	}
	var end storeEnd
	if end.base, end.segments, err = store.Latest(ctx, c); err != nil {
		return none, err
	} else if end.newest() != req.End {
		return none, fleet.Refuse(fleet.Mismatch, "the backup store now ends at entry %s", end.newest())
	}
	if end.lastSegment().Last != req.End { // only its time can show that a snapshot's entry is the log's
		if at := timeOfEntry(dir, req.End); at.IsZero() || at.Sub(end.base.At) > clockSkew {
			return none, otherHistory(fleet.Behind, c, req.End)
		} else if err := agreesWithSnapshot(ctx, store, c, dir, end.base); err != nil {
			return none, err
		}
	}
	return none, log.agreesWith(ctx, store, c, end.lastSegment())
}

func (e storeEnd) compare(ctx context.Context, store *backup.Store, c backup.Cluster, dir string) error {
	last, newest := e.lastSegment(), e.newest()
	log, err := logAround(dir, newest)
	switch {
	case err != nil || log.Last.Index == 0:
		return cmp.Or(err, errUnwritten)
	case newest.Compare(log.Last) > 0:
		return otherHistory(fleet.Behind, c, newest)
	case newest.Compare(log.Base) > 0 && !log.Has(newest):
		return otherHistory(fleet.Diverged, c, newest)
	case len(e.segments) == 0 && writtenSince(dir, e.base):
		_ = store.NoteOtherHistory(ctx, c, newest) // or in the next round
		return perhapsOtherHistory(ctx, store, c, newest)
	case newest.Index == 0:
		return nil
	}
	if last.Last != newest {
		if err := agreesWithSnapshot(ctx, store, c, dir, e.base); err != nil {
			return err
		}
	}
	from := newest.Index - 1
	if len(e.segments) > 0 {
		from = min(from, last.After.Index)
	}
	own, err := volumeLog(dir, from)
	if err != nil {
		return err
	} else if newest.Compare(own.Base) > 0 {
		return own.agreesWith(ctx, store, c, last)
	}
	doubted, err := store.MayEndOtherHistory(ctx, c, newest)
	if doubted {
		return perhapsOtherHistory(ctx, store, c, newest)
	}
	return err
}

func perhapsOtherHistory(ctx context.Context, store *backup.Store, c backup.Cluster, at fleet.Position) error {
	if takenOver, _ := store.AwaitsAgreement(ctx, c); takenOver { // a failure only leaves the cluster serving until the next round
		return otherHistory(fleet.RolledBack, c, at)
	}
	return otherHistory(fleet.Behind, c, at)
}

// writtenSince reports whether a log's entry at a snapshot's term and index is younger than the snapshot. Retention leaves an idle
// cluster no segment to compare, and its own last entry is then far older than any two clocks differ.
func writtenSince(dir string, b fleet.Backup) bool {
	return b.Applied.Index != 0 && timeOfEntry(dir, b.Applied).Sub(b.At) > clockSkew
}

// agreesWithSnapshot refuses if a store that was taken over ends at another installation's snapshot, unless a log has that one's
// last timed entry. A term and an index show nothing, so one that names no such entry, as an earlier release's, is refused too.
func agreesWithSnapshot(ctx context.Context, store *backup.Store, c backup.Cluster, dir string, b fleet.Backup) error {
	if awaits, err := store.AwaitsAgreement(ctx, c); !awaits {
		return err
	}
	theirs, err := store.LastTimed(ctx, b)
	if err != nil {
		return err
	}
	if own := lastTimed(dir, b.Applied); own.Index != 0 && theirs.Index != 0 {
		if own.Index != theirs.Index || !own.At.Equal(theirs.At) {
			return otherHistory(fleet.Diverged, c, b.Applied)
		}
		return nil
	}
	if strictly, err := store.WasTakenOverStrictly(ctx); !strictly {
		return err
	}
	doubted, err := store.MayEndOtherHistory(ctx, c, b.Applied)
	if doubted {
		return otherHistory(fleet.RolledBack, c, b.Applied)
	}
	return err
}

// lastTimed returns a log's last entry that bears a time, among the few that end at a position. Elections and changes of members bear none.
func lastTimed(dir string, last fleet.Position) (found backup.TimedEntry) {
	const few = 16
	log, err := volumeLog(dir, last.Index-min(last.Index, few))
	if err != nil || !log.Has(last) || log.Base == last {
		return found
	}
	if log.each(log.Base, last, func(x etcddir.Excerpt) error {
		for index, at := range x.Times() {
			if found = (backup.TimedEntry{}); !at.IsZero() { // no earlier entry can speak for a write that bears none
				found = backup.TimedEntry{Index: index, At: at}
			}
		}
		return nil
	}) != nil {
		return backup.TimedEntry{}
	}
	return found
}

// timeOfEntry is zero if the log lacks the entry, or that has no time.
func timeOfEntry(dir string, p fleet.Position) (none time.Time) {
	log, _ := etcddir.LogFrom(dir, p.Index-1)
	x, _ := etcddir.ReadExcerpt(dir, log.Base, p, segmentBytes)
	for _, at := range x.Times() {
		return at
	}
	return none
}

// logAround describes a log from an entry on, or all of it if it lacks that entry.
func logAround(dir string, at fleet.Position) (fleet.Log, error) {
	log, err := etcddir.LogFrom(dir, at.Index)
	if err != nil || log.Has(at) || log.Base.Index > at.Index {
		return log, err
	}
	return etcddir.LogFrom(dir, 0)
}

// agreesWith refuses if the copy has a segment's last term and index, and other entries than the segment. The time in
// the segment's key nearly always shows that they are the same, which takes neither a download nor the backup key.
func (l logCopy) agreesWith(ctx context.Context, store *backup.Store, c backup.Cluster, g backup.Segment) error {
	from := l.After(g.After.Index).Base
	if !l.Has(g.Last) || from == g.Last {
		return nil
	}
	own := etcddir.Excerpt{After: from, Last: g.Last}
	err := l.each(from, g.Last, func(x etcddir.Excerpt) error {
		own.Entries = append(own.Entries, x.Entries...)
		return nil
	})
	if err != nil {
		return err
	}
	if marks := marksOf(own, g.At); marks[len(marks)-1].At.Equal(g.At) && (from.Index != g.After.Index || from == g.After) {
		return nil
	}
	stored, err := store.ReadSegment(ctx, c, g)
	if err == nil && !own.Ends(stored.Entries) {
		return otherHistory(fleet.Diverged, c, g.Last)
	}
	return err
}
