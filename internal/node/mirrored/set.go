// Package mirrored is a member's side of its mirrors: nothing that it saves counts until each has
// synced it (rule 12).
package mirrored

import (
	"context"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"requorum/internal/core/diskshare"
	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/core/mirror"
	"requorum/internal/wire/saves"
)

// window is how many saves may be on their way to a keeper. It covers a round trip of several syncs'
// length. A member whose keeper hangs soon has that many, and then stands still as if its disk hung.
const window = 8

// Log is the entries that Raft has in memory. It may lack those of the last save, and no others.
type Log interface {
	// Base is the index that they follow.
	Base() fleet.Index
	// Entries returns those that follow after, up to last: at least one, and then as many as fit in the bytes.
	Entries(after, last fleet.Index, bytes int64) ([]mirror.Entry, error)
	// Stored describes what the log's files have after from. Of those before needed, it leaves out what exceeds about so many bytes.
	Stored(from, needed fleet.Index, bytes int64) (fleet.Log, error)
	// ReadStored returns the first entries of a part of that: at least one, and about so many bytes.
	ReadStored(part fleet.Log, bytes int64) ([]mirror.Entry, error)
}

// Config is how a set reaches its member and its keepers.
type Config struct {
	Log    Log
	Volume Volume
	// Floor is the last entry that the member's earlier processes are known to have had on their mirrors.
	Floor fleet.Index
	// Dial opens a link to the keeper at an address.
	Dial func(ctx context.Context, address string, ref mirror.Ref) (io.ReadWriteCloser, error)
	// Prove syncs a write to the member's volume. A process whose volume was taken must not align a mirror.
	Prove func() error
	// BeforeAligning, if set, may hold a mirror back once it lacks only the save that aligns it.
	BeforeAligning func(context.Context)
	// Opened reports whether the member knows that its generation has opened.
	Opened func() bool
	// Changed is called, with no lock held, when Status has news.
	Changed func()
	// Answered, if set, is told how long a mirror took over each save, once it is aligned.
	Answered func(time.Duration)
	// Enough, if set, is the entry before which a mirror that a generation opens on needs none, whatever its keeper asks for.
	Enough func() fleet.Index
	// Shared, if set, is told the share of its disk that a keeper gives its mirror, with each answer.
	Shared func(diskshare.Rate)
}

// Mark numbers the saves of one process.
type Mark uint64

// Set follows every save of one member's process, with mirrors or without.
type Set struct {
	config Config

	mu sync.Mutex
	// moved wakes whoever waits for a save, an answer or a release.
	moved *sync.Cond
	state mirror.State
	// count numbers the newest save. Each of the last few is in recent, at its number modulo the window.
	count  Mark
	recent [window]mirror.Save
	of     fleet.Identity
	notes  fleet.MirrorNotes
	links  []*link
	waits  waits
	// from is as in BeginAfter.
	from fleet.Index
}

// New returns the set of a member that is about to start, with the state and the notes on its volume.
// The member must take no part in Raft until Aligned returns nil.
func New(c Config, of fleet.Identity, state mirror.State, notes fleet.MirrorNotes) *Set {
	s := &Set{config: c, state: state, of: of}
	s.moved = sync.NewCond(&s.mu)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.send(mirror.Save{After: state.Log.Last})
	s.note(notes, true)
	return s
}

// Note attaches and releases mirrors. The notes must be on the volume first. It never waits.
func (s *Set) Note(of fleet.Identity, notes fleet.MirrorNotes) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if of == s.of {
		s.note(notes, false)
	}
}

func (s *Set) note(notes fleet.MirrorNotes, starting bool) {
	s.notes = s.notes.Merge(notes)
	s.links = slices.DeleteFunc(s.links, func(l *link) bool {
		released := !s.notes.Names(l.ID)
		if released {
			s.endWait(l)
			l.stop()
		}
		return released
	})
	for _, noted := range s.notes.Waits {
		if i := slices.IndexFunc(s.links, func(l *link) bool { return l.ID == noted.ID }); i >= 0 {
			s.links[i].address = noted.Address
		} else {
			s.links = append(s.links, s.connect(noted, starting))
		}
	}
	s.moved.Broadcast()
}

// Enter ends the generation's mirrors, and lets go of any save that waits for them. The member must be
// frozen, with Raft stepped past its term (rule 13). From now on only notes for next count; none do if it is zero.
func (s *Set) Enter(next fleet.Identity) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if next != s.of {
		s.of, s.notes, s.state.Certificate, s.from = next, fleet.MirrorNotes{}, nil, 0
		s.note(fleet.MirrorNotes{}, false)
	}
}

// Attest has every mirror of the generation that was just entered take a certificate with its alignment.
func (s *Set) Attest(certificate *fleet.Certificate) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state.Certificate = certificate
}

// BeginAfter spares the mirrors that the generation just entered opens on all entries up to one. A standby's keeper asks for what
// the ledger told it some seconds ago, and the first write would wait for all that the cluster has taken since.
func (s *Set) BeginAfter(from fleet.Index) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.from = from
}

// enough is the entry before which a mirror that a generation opens on needs none.
func (s *Set) enough() (from fleet.Index) {
	if s.config.Enough != nil {
		from = s.config.Enough()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(from, s.from)
}

// Save has local sync the save to the volume while the mirrors sync it too, and returns when all have.
// A mirror that can't be reached is a hung disk. One save runs at a time. Raft knows only the index
// that its entries follow, so save.After needs a term only with a snapshot, and is not read if there is neither.
func (s *Set) Save(save mirror.Save, local func() error) error { return s.save(save, local, false) }

// SaveAhead is like Save, but does not wait for the mirrors if the save only adds a leader's entries
// to a follower's log. The caller must let nothing that rests on it count until Await returns.
func (s *Set) SaveAhead(save mirror.Save, local func() error) error { return s.save(save, local, true) }

func (s *Set) save(save mirror.Save, local func() error, mayRunAhead bool) error {
	s.mu.Lock()
	if save.Config == nil {
		after, follows := s.state.Log.Last, true
		if len(save.Entries) > 0 {
			after, follows = s.state.Log.At(save.After.Index)
		}
		if !follows {
			defer s.mu.Unlock()
			return fleet.Refuse(fleet.Mismatch, "a save follows entry %d, and the log ends at %v", save.After.Index, s.state.Log.Last)
		}
		save.After = after
	}
	// As in Raft, a commit index alone is not worth a sync. The next save carries it.
	onlyEntries := save.Config == nil && save.Hard.Term == s.state.Hard.Term && save.Hard.Vote == s.state.Hard.Vote
	promises, unanswered := !onlyEntries || len(save.Entries) > 0, Mark(0)
	// A leader counts itself with no message, and only one that voted for itself can lead.
	if mayRunAhead && onlyEntries && len(save.Changes) == 0 && save.Hard.Vote != s.of.Member {
		unanswered = window - 1
	}
	s.state = s.state.Apply(save)
	s.state.Earlier = nil
	if promises {
		s.send(save)
	}
	s.waits.saving, s.waits.bytes = time.Now(), sizeOf(save)
	s.mu.Unlock()

	err := local()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waits.endSave()
	if err != nil || !promises {
		return err
	}
	for s.owed(s.count - min(unanswered, s.count)) {
		s.moved.Wait()
	}
	return nil
}

// Newest returns the mark of the newest save, and whether a mirror has yet to sync it.
func (s *Set) Newest() (_ Mark, owed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.count, s.owed(s.count)
}

// Await returns when each mirror has synced the saves up to a mark, or is no longer waited for. A
// freeze ends the wait too, so the caller must then check that its term or generation still stands.
func (s *Set) Await(ctx context.Context, mark Mark) error {
	defer context.AfterFunc(ctx, s.wake)()
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.owed(mark) && ctx.Err() == nil {
		s.moved.Wait()
	}
	return ctx.Err()
}

func (s *Set) send(save mirror.Save) {
	for _, l := range s.links {
		if l.synced == s.count {
			l.since = time.Now()
		}
	}
	s.count++
	s.recent[s.count%window] = save
	s.timeMirrors()
	s.moved.Broadcast()
}

// owed reports whether some mirror that binds lacks the save with that mark.
func (s *Set) owed(mark Mark) bool {
	return slices.ContainsFunc(s.links, func(l *link) bool { return l.binds && l.synced < mark })
}

// Aligned returns when every noted mirror has been aligned, after topping the volume up from any that
// had more. It is refused with fleet.Behind if that can't be done.
func (s *Set) Aligned(ctx context.Context) error { return s.aligned(ctx, false) }

// AlignedOrReleased is like Aligned, but waits for the release of a mirror that has more.
func (s *Set) AlignedOrReleased(ctx context.Context) error { return s.aligned(ctx, true) }

func (s *Set) aligned(ctx context.Context, patient bool) error {
	defer context.AfterFunc(ctx, s.wake)()
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; ctx.Err() == nil; s.moved.Wait() {
		if err := s.topUpFromAll(ctx); err != nil {
			return err
		}
		if i := slices.IndexFunc(s.links, func(l *link) bool { return l.ahead }); i >= 0 && !patient {
			return fleet.Refuse(fleet.Behind, "mirror %s has more than the volume", s.links[i].ID)
		} else if !slices.ContainsFunc(s.links, func(l *link) bool { return l.synced == 0 }) && !s.owed(s.count) {
			return nil
		}
	}
	return ctx.Err()
}

func (s *Set) wake() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.moved.Broadcast()
}

// Status describes each noted mirror.
func (s *Set) Status() (all []message.MirrorStatus) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.links {
		status := message.MirrorStatus{ID: l.ID, Aligned: l.synced > 0, Ahead: l.ahead, Sealed: l.sealed, Lost: l.lost, Base: l.base, Full: l.full, Problem: l.problem}
		if l.synced < s.count {
			status.Waited, status.Stalls, status.Sending = time.Since(l.since), l.binds, s.onItsWay(l)
			status.Overdue = l.overdue
		}
		all = append(all, status)
	}
	return all
}

// State is the member's, from the first entry that it has in memory. It includes a save in flight.
func (s *Set) State() mirror.State {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.trimmed()
}

func (s *Set) trimmed() mirror.State {
	s.state = s.state.Trim(s.config.Log.Base())
	return s.state
}

// entries returns those that follow an index, up to the end.
func (s *Set) entries(after fleet.Index) ([]mirror.Entry, error) {
	last := s.recent[s.count%window]
	if settled := last.After.Index; after < settled {
		older, err := s.config.Log.Entries(after, settled, math.MaxInt64)
		return slices.Concat(older, last.Entries), err
	}
	return last.Entries[after-last.After.Index:], nil
}

// AwaitEntryAfter returns once the save of an entry with a later term has begun, or ctx has ended.
func (s *Set) AwaitEntryAfter(ctx context.Context, term fleet.Term) {
	defer context.AfterFunc(ctx, s.wake)()
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.state.Log.Last.Term <= term && ctx.Err() == nil {
		s.moved.Wait()
	}
}

// ReadTail writes the entries that follow after, up to last, as saves.WriteTail does.
func (s *Set) ReadTail(after, last fleet.Position, w io.Writer) error {
	s.mu.Lock()
	if !s.trimmed().Has(after, last) {
		s.mu.Unlock()
		return fleet.Refuse(fleet.Mismatch, "the member lacks the entries from %v to %v", after, last)
	}
	entries, err := s.entries(after.Index)
	s.mu.Unlock()
	if err != nil {
		return err
	}
	return saves.WriteTail(w, after, entries[:last.Index-after.Index])
}
