package backup

import (
	"context"
	"fmt"

	"requorum/internal/core/fleet"
)

// An override may keep the members' history of a generation, while the store has another copy's. The note of that names
// no installation, since it is about what the store has, whoever reads it.

const partedInfix = ".parted-"

func (c Cluster) partedKey(g fleet.Generation) string {
	return c.keyWith(fmt.Sprint(partedInfix, uint64(g)))
}

// NoteParted says that the override which follows a generation does not go on from what the store has.
func (s *Store) NoteParted(ctx context.Context, c Cluster, g fleet.Generation) error {
	return s.writeIfMarked(ctx, c.partedKey(g), []byte("An override kept the members' history of this generation. The store may have another.\n"))
}

// Parted reports whether that has been said.
func (s *Store) Parted(ctx context.Context, c Cluster, g fleet.Generation) (bool, error) {
	notes, err := s.objects(ctx, c.partedKey(g))
	return notes[c.partedKey(g)] != nil, err
}

// OwnFrom returns the first revision from which the store has only the history that a cluster went on with. It is zero
// unless such an override has opened.
func (s *Store) OwnFrom(ctx context.Context, c Cluster) (from fleet.Revision, _ error) {
	notes, err := s.objects(ctx, c.keyWith(partedInfix))
	if err != nil || len(notes) == 0 {
		return 0, err
	}
	a, err := s.Account(ctx, c)
	for _, held := range a.Records {
		if r := held.Record; notes[c.partedKey(r.Origin.After)] != nil && BeginsHistory(r) && r.Origin.Backup == nil {
			from = max(from, r.History)
		}
	}
	return from, err
}
