package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"time"

	"requorum/internal/core/fleet"
)

// A member's log shows whether the store's last entry is of its own history, but only if it reaches back that far. For
// one that does not, such as a new member's, the store keeps two reasons for doubt: that another member has found the
// entry to differ, and that none has found it the same since this installation took the store from another.
// The second does not hold for an entry that this installation stored itself.

// End returns the last entry in a cluster's newest snapshot or its archive, or zero.
func (s *Store) End(ctx context.Context, c Cluster) (fleet.Position, error) {
	base, segments, err := s.Latest(ctx, c)
	return EndOf(base, segments), err
}

// EndOf is End, for what Latest returned.
func EndOf(base fleet.Backup, segments []Segment) fleet.Position {
	if n := len(segments); n > 0 && segments[n-1].Last.Compare(base.Applied) > 0 {
		return segments[n-1].Last
	}
	return base.Applied
}

func (c Cluster) otherHistories() string { return c.prefix() + "other-history-" }

func (c Cluster) otherHistoryKey(end fleet.Position) string {
	return fmt.Sprintf("%s%x-%x.txt", c.otherHistories(), uint64(end.Term), uint64(end.Index))
}

// NoteOtherHistory says that the running cluster does not go on from the store's last entry.
func (s *Store) NoteOtherHistory(ctx context.Context, c Cluster, end fleet.Position) error {
	if noted, err := s.objects(ctx, c.otherHistoryKey(end)); err != nil || len(noted) > 0 {
		return err
	}
	return s.writeIfMarked(ctx, c.otherHistoryKey(end), []byte("The running cluster lacks the entry in this file's name. Nothing is added while that is the last one here.\n"))
}

// MayEndOtherHistory reports whether there is such a doubt about the store's last entry. A restore or an override in a
// later generation ends it, since a person has then said what the cluster goes on from.
func (s *Store) MayEndOtherHistory(ctx context.Context, c Cluster, end fleet.Position) (bool, error) {
	if err := s.checkOwner(ctx); err != nil { // a claim may be under way
		return false, err
	}
	noted, err := s.objects(ctx, c.otherHistoryKey(end))
	doubted := len(noted) > 0
	if err == nil && !doubted {
		var missing string
		missing, err = s.missingAgreement(ctx, c)
		doubted = missing != "" && !s.storedHere(ctx, c, end)
	}
	if err != nil || !doubted {
		return false, err
	}
	a, _ := s.Account(ctx, c) // what can't be read ends no doubt
	return !slices.ContainsFunc(a.Records, func(held fleet.RecordCopy) bool {
		return held.Record.Opened > end.Term.Generation() && BeginsHistory(held.Record)
	}), nil
}

// writersMark names the installation in what it stores. It is empty only for one that writes as none.
func (s *Store) writersMark(ctx context.Context) string {
	if s.writer == nil {
		return ""
	}
	return ownerPrefix + s.writer.installation(ctx)
}

// storedHere reports whether all that ends at the store's last entry has this installation's mark. What can't be read has none.
func (s *Store) storedHere(ctx context.Context, c Cluster, end fleet.Position) bool {
	base, segments, err := s.Latest(ctx, c)
	if err != nil || end.Index == 0 || EndOf(base, segments) != end {
		return false
	}
	own := s.writersMark(ctx)
	if base.Applied == end {
		if stored, err := s.recordOf(ctx, base); err != nil || stored.StoredBy != own {
			return false
		}
	}
	return !slices.ContainsFunc(segments, func(g Segment) bool {
		if g.Last != end {
			return false
		}
		contents, err := s.ReadSegment(ctx, c, g)
		return err != nil || contents.StoredBy != own
	})
}

// AwaitsAgreement reports whether the store was taken over, and no member has since found it to have the cluster's own history.
func (s *Store) AwaitsAgreement(ctx context.Context, c Cluster) (bool, error) {
	missing, err := s.missingAgreement(ctx, c)
	return missing != "", err
}

// NeverDoubted reports whether the store shows that it has no such doubt about any of a cluster's entries.
func (s *Store) NeverDoubted(ctx context.Context, c Cluster) bool {
	noted, unlisted := s.objects(ctx, c.otherHistories())
	awaits, err := s.AwaitsAgreement(ctx, c)
	return unlisted == nil && err == nil && len(noted) == 0 && !awaits
}

// NoteSameHistory says that the running cluster goes on from the store's last entry, if that is yet to be said.
func (s *Store) NoteSameHistory(ctx context.Context, c Cluster, end fleet.Position) error {
	key, err := s.missingAgreement(ctx, c)
	if key == "" {
		return err
	}
	if err := s.noteFork(ctx, c, end); err != nil {
		return err
	}
	takeover, err := time.Parse(claimName, key[len(key)-len(claimName):])
	if err != nil {
		return err
	}
	text, err := json.Marshal(agreement{By: s.writersMark(ctx), Takeover: takeover, End: end, AllMarked: true})
	if err != nil {
		return err
	}
	if err := s.writeIfMarked(ctx, key, text); err != nil {
		return err
	}
	return s.keepIfOwner(ctx, key)
}

const agreesInfix = ".agrees-"

// missingAgreement returns the key of that note, if the store was taken over and lacks it. The key names the
// installation, since the former owner can still write for a minute.
func (s *Store) missingAgreement(ctx context.Context, c Cluster) (string, error) {
	if s.writer == nil {
		return "", nil
	}
	takeover, err := s.newestTimed(ctx, s.writer.takeovers())
	if takeover == "" {
		return "", err
	}
	key := c.keyWith(agreesInfix + url.PathEscape(s.writer.installation(ctx)) + "-" + takeover)
	if noted, err := s.objects(ctx, key); err != nil || len(noted) > 0 {
		return "", err
	}
	return key, nil
}
