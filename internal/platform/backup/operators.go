package backup

import (
	"context"
	"net/url"
	"strings"

	"requorum/internal/core/fleet"
)

// What a fleet's operators keep in the store for themselves lies under ~operators/FLEET/.

const floorSuffix = ".floor"

func operatorsPrefix(id fleet.ID) string { return "~operators/" + url.PathEscape(string(id)) + "/" }

// PutLedgerFloor replaces one operator's floor of the ledger (rule 17). Each has its own, so that none lowers another's.
func (s *Store) PutLedgerFloor(ctx context.Context, by fleet.OperatorID, f fleet.LedgerFloor) error {
	text, err := f.Encode()
	if err != nil {
		return err
	}
	return s.writeIfMarked(ctx, operatorsPrefix(f.Fleet)+url.PathEscape(string(by))+floorSuffix, text)
}

// LedgerFloors returns every operator's floor that is not damaged.
func (s *Store) LedgerFloors(ctx context.Context, id fleet.ID) (floors []fleet.LedgerFloor, _ error) {
	objects, err := s.operatorsObjects(ctx, id)
	if err != nil {
		return nil, err
	}
	for key := range objects {
		if !strings.HasSuffix(key, floorSuffix) {
			continue
		}
		floor, err := readChecked(ctx, s, key, fleet.ParseLedgerFloor)
		if err != nil {
			return nil, err
		} else if floor != nil {
			floors = append(floors, *floor)
		}
	}
	return floors, nil
}

// CompleteKey names the object which says that the store has a trace of each of a fleet's clusters. Emptying the
// store takes it too. Only its name counts, so a person can make it again.
func CompleteKey(id fleet.ID) string { return operatorsPrefix(id) + "complete.txt" }

// MarkComplete is for a fleet none of whose clusters can have opened without leaving its record here.
func (s *Store) MarkComplete(ctx context.Context, id fleet.ID) error {
	return s.writeIfMarked(ctx, CompleteKey(id), []byte("This store has a record of each cluster of this fleet. If you delete any, delete this file too.\n"))
}

// IsComplete reports whether a name that the store lacks was never one of the fleet's.
func (s *Store) IsComplete(ctx context.Context, id fleet.ID) (bool, error) {
	objects, err := s.operatorsObjects(ctx, id)
	return objects[CompleteKey(id)] != nil, err
}

// operatorsObjects checks the mark first, since a store that is mounted in between would seem to have none.
func (s *Store) operatorsObjects(ctx context.Context, id fleet.ID) (listing, error) {
	if err := s.marked(ctx); err != nil {
		return nil, err
	}
	return s.objects(ctx, operatorsPrefix(id))
}
