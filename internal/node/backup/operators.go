package backup

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"requorum/internal/core/fleet"
)

// What a fleet's operators keep in the store for themselves lies under ~operators/FLEET/.

const operatorsTop, floorSuffix = "~operators/", ".floor"

func operatorsPrefix(id fleet.ID) string { return operatorsTop + url.PathEscape(string(id)) + "/" }

func floorKey(id fleet.ID, by fleet.OperatorID) string {
	return operatorsPrefix(id) + url.PathEscape(string(by)) + floorSuffix
}

// PutLedgerFloor replaces one operator's floor of the ledger (rule 17). Each has its own, so that none lowers another's.
func (s *Store) PutLedgerFloor(ctx context.Context, by fleet.OperatorID, f fleet.LedgerFloor) error {
	text, err := f.Encode()
	if err != nil {
		return err
	}
	return s.writeIfMarked(ctx, floorKey(f.Fleet, by), append([]byte(listingFloor), text[1:]...))
}

// LedgerFloorOwners lists the operators that have a floor here.
func (s *Store) LedgerFloorOwners(ctx context.Context, id fleet.ID) (owners []fleet.OperatorID, _ error) {
	keys, err := s.operatorsKeys(ctx, id)
	for _, key := range keys {
		name, _ := url.PathUnescape(strings.TrimSuffix(strings.TrimPrefix(key, operatorsPrefix(id)), floorSuffix))
		if by := fleet.OperatorID(name); floorKey(id, by) == key {
			owners = append(owners, by)
		}
	}
	return owners, err
}

// LedgerFloor reads one operator's floor. One that is damaged is the zero floor, which refutes nothing.
func (s *Store) LedgerFloor(ctx context.Context, id fleet.ID, by fleet.OperatorID) (fleet.LedgerFloor, error) {
	floor, err := readChecked(ctx, s, floorKey(id, by), fleet.ParseLedgerFloor)
	if floor == nil {
		return fleet.LedgerFloor{}, err
	}
	return *floor, nil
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
	keys, err := s.operatorsKeys(ctx, id)
	return slices.Contains(keys, CompleteKey(id)), err
}

// operatorsKeys checks the mark first, since a store that is mounted in between would seem to have none.
// In a directory it reads only the names, so that a file which fails or hangs hides no other.
func (s *Store) operatorsKeys(ctx context.Context, id fleet.ID) ([]string, error) {
	if err := s.marked(ctx); err != nil {
		return nil, err
	}
	if s.dir == "" {
		objects, err := s.objects(ctx, operatorsPrefix(id))
		return slices.Collect(maps.Keys(objects)), err
	}
	return watched(ctx, s, func(context.Context, *progress) (keys []string, _ error) {
		entries, err := os.ReadDir(filepath.Join(s.dir, operatorsPrefix(id)))
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
		for _, entry := range entries {
			keys = append(keys, operatorsPrefix(id)+entry.Name())
		}
		return keys, err
	})
}

func lostFleetKey(id fleet.ID) string { return operatorsPrefix(id) + "succeeds.json" }

// PutLostFleet keeps whose clients a fleet accepts, for a ledger that has to be rebuilt.
func (s *Store) PutLostFleet(ctx context.Context, id fleet.ID, text []byte) error {
	return s.writeIfMarked(ctx, lostFleetKey(id), text)
}

// LostFleet returns that text, or nil if there is none.
func (s *Store) LostFleet(ctx context.Context, id fleet.ID) ([]byte, error) {
	if found, err := s.objects(ctx, lostFleetKey(id)); found[lostFleetKey(id)] == nil {
		return nil, err
	}
	return s.readAll(ctx, lostFleetKey(id))
}
