package backup

import (
	"context"
	"fmt"
	"strings"

	"requorum/internal/core/fleet"
)

func rebuildPrefix(id fleet.ID) string { return operatorsPrefix(id) + "rebuild-" }

// NumberRebuild returns the number that the store has given to a rebuild of the ledger, and first gives it one if need be: above
// every other's, and at least least. With ErrNotOwner it returns the number that it would have given.
func (s *Store) NumberRebuild(ctx context.Context, id fleet.ID, rebuild string, least fleet.Rebuilds) (fleet.Rebuilds, error) {
	keys, err := s.operatorsKeys(ctx, id)
	if err != nil {
		return 0, err
	}
	var given, last fleet.Rebuilds
	for _, key := range keys {
		name, numbered := strings.CutPrefix(key, rebuildPrefix(id))
		digits, whose, _ := strings.Cut(name, "-")
		if n := fleet.ParseRebuilds(digits); numbered && whose == rebuild+".txt" {
			given = max(given, n)
		} else if numbered {
			last = max(last, n)
		}
	}
	if given >= max(least, 1) {
		return given, nil
	}
	n := max(least, last+1)
	return n, s.write(ctx, fmt.Sprintf("%s%d-%s.txt", rebuildPrefix(id), n, rebuild), []byte("The ledger was rebuilt. This file keeps a later rebuild from using the same generations.\n"))
}
