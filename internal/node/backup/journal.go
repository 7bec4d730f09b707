package backup

import (
	"context"
	"fmt"
	"hash/crc32"
	"log/slog"
	"regexp"
	"strconv"
	"strings"

	"requorum/internal/core/fleet"
	"requorum/internal/core/journal"
)

// A cluster's journal lies beside its backups and not among them, so that it outlasts them. An entry's key is
// CLUSTER/UID.journal-NUMBER-VERSION-SUM.KIND. With the checksum there, two different entries never share a key.
//
// Until the fleet's version is 0.2, the store has one object of each kind instead, CLUSTER/UID.KIND, and each replaces
// the one before. Those are read as the entries with number zero, so nothing has to be converted.

const journalInfix = ".journal-"

var entryName = regexp.MustCompile(`^(?:\.journal-(\d{10})-(\d{1,19})-[0-9a-f]{8})?\.(?:(record|spec|deleting|deleted|kept)|(began|last-writes)-(\d{1,10}))$`)

func (c Cluster) entryKey(h journal.Heading, text []byte) string {
	suffix := "." + string(h.Kind)
	if h.Kind == journal.Began || h.Kind == journal.LastWrites {
		suffix += fmt.Sprintf("-%d", h.Generation)
	}
	if h.Number == 0 {
		return c.keyWith(suffix)
	}
	return c.keyWith(fmt.Sprintf("%s%010d-%d-%08x%s", journalInfix, h.Number, h.Version, crc32.ChecksumIEEE(text), suffix))
}

// parseHeading reads what follows the UID in a key.
func parseHeading(suffix string) (h journal.Heading, isEntry bool) {
	parts := entryName.FindStringSubmatch(suffix)
	if parts == nil {
		return h, false
	}
	number := func(digits string) int64 {
		n, _ := strconv.ParseInt(digits, 10, 64) // zero for a part that the name lacks
		return n
	}
	return journal.Heading{
		Number: journal.Number(number(parts[1])), Version: number(parts[2]),
		Kind: journal.Kind(parts[3] + parts[4]), Generation: fleet.Generation(number(parts[5])),
	}, true
}

// cutCopySuffix returns the UID in the name of an entry which shows that its cluster has existed.
func cutCopySuffix(name string) (uid string, isCopy bool) {
	uid, _, _ = strings.Cut(name, ".")
	h, _ := parseHeading(name[len(uid):])
	if h.Kind != journal.Record && h.Kind != journal.Deleted {
		return name, false
	}
	return uid, true
}

// entries returns a cluster's journal, unread.
func (l listing) entries(c Cluster) (all []journal.Entry) {
	prefix := c.keyWith("")
	for key, object := range l {
		if suffix, own := strings.CutPrefix(key, prefix); own {
			if h, isEntry := parseHeading(suffix); isEntry {
				all = append(all, journal.Entry{Heading: h, Key: key, At: object.ModTime})
			}
		}
	}
	return all
}

func (s *Store) listJournal(ctx context.Context, c Cluster) ([]journal.Entry, error) {
	objects, err := s.objects(ctx, c.keyWith("."))
	return objects.entries(c), err
}

// replay reads the journal that a listing shows. With ErrSomeUnread, the account has what the other entries say.
func (s *Store) replay(ctx context.Context, c Cluster, objects listing) (_ journal.Account, unread error) {
	standing := journal.Standing(objects.entries(c))
	for i := range standing {
		e := &standing[i]
		if !e.HasCopy() {
			continue
		}
		if e.Copy, e.Unread = readChecked(ctx, s, e.Key, fleet.ParseRecordCopy); e.Unread != nil {
			unread = fmt.Errorf("%w: %s: %w", ErrSomeUnread, e.Key, e.Unread)
		}
	}
	return journal.Replay(standing), unread
}

// PutRecordCopy keeps a copy of a cluster's record, for a ledger that has to be rebuilt.
func (s *Store) PutRecordCopy(ctx context.Context, c fleet.RecordCopy) error {
	return s.tell(ctx, journal.Heading{Kind: journal.Record}, c)
}

// PutBeginning keeps the record of a generation that is about to open a history on a snapshot or a bridge.
func (s *Store) PutBeginning(ctx context.Context, c fleet.RecordCopy) error {
	return s.tell(ctx, journal.Heading{Kind: journal.Began, Generation: c.Record.Opened}, c)
}

// PutSpec keeps a cluster's present spec, and any order to delete it.
func (s *Store) PutSpec(ctx context.Context, c fleet.RecordCopy) error {
	if c.Record.Deleting {
		return s.tell(ctx, journal.Heading{Kind: journal.Deleting}, c)
	}
	return s.tell(ctx, journal.Heading{Kind: journal.Spec}, c)
}

// NoteLastWrites says that a deletion has stored the last writes of the record's generation.
func (s *Store) NoteLastWrites(ctx context.Context, c fleet.RecordCopy) error {
	return s.tell(ctx, journal.Heading{Kind: journal.LastWrites, Generation: c.Record.Opened}, c)
}

// PutDeletion keeps the last record of a cluster that is gone.
func (s *Store) PutDeletion(ctx context.Context, c fleet.RecordCopy) error {
	return s.tell(ctx, journal.Heading{Kind: journal.Deleted}, c)
}

func clusterIn(c fleet.RecordCopy) Cluster { return Cluster{c.Record.Spec.Name, c.Record.UID} }

// isJournalled reports whether a copy goes into a journal. One that has begun shows that the fleet's version was
// raised, even to an operator that has yet to hear of that.
func isJournalled(c fleet.RecordCopy, entries []journal.Entry) bool {
	return c.FleetVersion >= fleet.Version02 || journal.Next(entries) > 1
}

// tell adds an entry to a cluster's journal.
func (s *Store) tell(ctx context.Context, h journal.Heading, told fleet.RecordCopy) error {
	c := clusterIn(told)
	if r := told.Record; r.Inherited && r.Deleting {
		return s.noteDeclined(ctx, told.Fleet, c)
	} else if r.Inherited { // that UID's objects are another fleet's
		return nil
	}
	text, err := told.Encode()
	if err != nil {
		return err
	}
	// The mark comes first, since a missing mount would list an empty journal.
	if err := s.marked(ctx); err != nil {
		return err
	}
	entries, err := s.listJournal(ctx, c)
	if err != nil {
		return err
	} else if !isJournalled(told, entries) {
		return s.tellAsRelease01(ctx, c, h, text)
	}
	h.Version = told.Version
	for _, e := range journal.Standing(entries) {
		if h.Number = e.Number; e.Number != 0 && e.Key == c.entryKey(h, text) {
			return s.write(ctx, e.Key, text) // it says nothing new, but the store's copy may have been damaged
		}
	}
	h.Number = journal.Next(entries)
	if err := s.addEntry(ctx, c.entryKey(h, text), text); err != nil {
		return err
	}
	s.trimJournal(ctx, entries)
	return nil
}

// addEntry takes the entry back if the store has been claimed, so that a former owner does not have the last word.
func (s *Store) addEntry(ctx context.Context, key string, text []byte) error {
	if err := s.write(ctx, key, text); err != nil {
		return err
	}
	return s.keepIfOwner(ctx, key)
}

func (s *Store) trimJournal(ctx context.Context, entries []journal.Entry) {
	const atOnce = 2 // more than were added, and too few to hold up an opening
	spent := journal.Spent(entries)
	for _, e := range spent[:min(len(spent), atOnce)] {
		if err := s.remove(ctx, e.Key); err != nil {
			slog.Debug("an old entry stays in a cluster's journal", "key", e.Key, "error", err)
			return
		}
	}
}

// tellAsRelease01 replaces the object of that kind. An order to delete is a note beside the spec, so that no late
// upload of an earlier spec can undo it.
func (s *Store) tellAsRelease01(ctx context.Context, c Cluster, h journal.Heading, text []byte) error {
	switch h.Kind {
	case journal.LastWrites: // it had no such object
		return nil
	case journal.Deleting:
		if err := s.write(ctx, c.entryKey(h, nil), []byte("Its deletion was ordered.\n")); err != nil {
			return err
		}
		h.Kind = journal.Spec
	}
	return s.write(ctx, c.entryKey(h, text), text)
}
