package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"requorum/internal/core/fleet"
)

// A member's log shows whether the store's last entry is of its own history, but only if it reaches back that far. For
// one that does not, such as a new member's, the store keeps two reasons for doubt: that another member has found the
// entry to differ, and that it was stored before this installation took the store from another.

func (c Cluster) otherHistoryKey(end fleet.Position) string {
	return fmt.Sprintf("%sother-history-%x-%x.txt", c.prefix(), uint64(end.Term), uint64(end.Index))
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
	noted, err := s.objects(ctx, c.otherHistoryKey(end))
	doubted := len(noted) > 0
	if err == nil && !doubted {
		doubted, err = s.storedByFormerOwner(ctx, c, end)
	}
	if err != nil || !doubted {
		return false, err
	}
	a, _ := s.Account(ctx, c) // what can't be read ends no doubt
	return !slices.ContainsFunc(a.Records, func(held fleet.RecordCopy) bool {
		return held.Record.Opened > end.Term.Generation() && BeginsHistory(held.Record)
	}), nil
}

func (s *Store) storedByFormerOwner(ctx context.Context, c Cluster, end fleet.Position) (bool, error) {
	taken, err := s.takenOverAt(ctx)
	if err != nil || taken.IsZero() {
		return false, err
	}
	var stored time.Time
	segment := c.archiveKeyAt(end)
	for _, prefix := range []string{segment, strings.TrimPrefix(segment, archiveTop)} {
		objects, err := s.objects(ctx, prefix)
		if err != nil {
			return false, err
		}
		for _, object := range objects {
			stored = slices.MaxFunc([]time.Time{stored, object.ModTime}, time.Time.Compare)
		}
	}
	return stored.Before(taken), nil
}
