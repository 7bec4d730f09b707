package backup

import (
	"context"
	"encoding/json"
	"time"

	"requorum/internal/core/fleet"
)

// TimedEntry is the last entry of a snapshot that bears a time. Two copies of a cluster use the same terms and indexes
// for other entries, but not the same microsecond, so it tells them apart where no archive does.
type TimedEntry struct {
	Index fleet.Index `json:"index"`
	At    time.Time   `json:"at"`
}

// TimeEntriesBy has each snapshot stored with what find gives for its last entry. Call it before any upload.
func (s *Store) TimeEntriesBy(find func(fleet.Position) TimedEntry) { s.lastTimed = find }

// LastTimed returns what a snapshot was stored with. It is zero for one of an earlier release.
func (s *Store) LastTimed(ctx context.Context, b fleet.Backup) (TimedEntry, error) {
	stored, err := s.recordOf(ctx, b)
	return stored.LastTimed, err
}

func (s *Store) recordOf(ctx context.Context, b fleet.Backup) (stored record, _ error) {
	text, err := s.readAll(ctx, b.Key+recordSuffix)
	if err == nil {
		err = json.Unmarshal(text, &stored)
	}
	return stored, err
}
