package backup

import (
	"context"
	"slices"
	"strings"

	"requorum/internal/core/fleet"
)

// The list of overrides outlives its clusters, so no volume can keep it for a ledger that is lost. The store does.

const overrideSuffix = ".override"

func overridesPrefix(id fleet.ID) string { return operatorsPrefix(id) + "overrides/" }

// PutOverride keeps a copy of an override under a name.
func (s *Store) PutOverride(ctx context.Context, id fleet.ID, name string, o fleet.Override) error {
	text, err := o.Encode()
	if err != nil {
		return err
	}
	return s.writeIfMarked(ctx, overridesPrefix(id)+name+overrideSuffix, text)
}

// OverrideNames returns, in order, the names of the copies that begin with a prefix.
func (s *Store) OverrideNames(ctx context.Context, id fleet.ID, prefix string) (names []string, _ error) {
	objects, err := s.objects(ctx, overridesPrefix(id)+prefix)
	for key := range objects {
		if name, is := strings.CutSuffix(strings.TrimPrefix(key, overridesPrefix(id)), overrideSuffix); is {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, err
}

// Override reads a copy. It returns nil for one that is damaged.
func (s *Store) Override(ctx context.Context, id fleet.ID, name string) (*fleet.Override, error) {
	return readChecked(ctx, s, overridesPrefix(id)+name+overrideSuffix, fleet.ParseOverride)
}
