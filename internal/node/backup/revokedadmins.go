package backup

import (
	"context"
	"os"
	"slices"

	"requorum/internal/core/fleet"
)

// An operator that is cut off from the others may have missed a revocation, so the store has an object for each revoked admin.
// Its name is a tag that only operators can work out, since any machine may write here.

func revokedAdminsPrefix(id fleet.ID) string { return operatorsPrefix(id) + "revoked-admins/" }

// NoteRevokedAdmins adds the tags that the store lacks.
func (s *Store) NoteRevokedAdmins(ctx context.Context, id fleet.ID, tags []string) error {
	noted, err := s.objects(ctx, revokedAdminsPrefix(id))
	for _, tag := range tags {
		if key := revokedAdminsPrefix(id) + tag; err == nil && noted[key] == nil {
			err = s.writeIfMarked(ctx, key, []byte("An admin was revoked, and may not rebuild the ledger.\n"))
		}
	}
	return err
}

// HasRevokedAdmin needs no mark, since an empty store is claimed only after the ledger is rebuilt.
// But a directory must be there, and not be known for a missing mount.
func (s *Store) HasRevokedAdmin(ctx context.Context, id fleet.ID, tags ...string) (bool, error) {
	if s.dir != "" {
		_, err := watched(ctx, s, func(context.Context, *progress) (bool, error) {
			if _, err := os.Stat(s.dir); err != nil {
				return false, err
			}
			return s.dirShowsMark()
		})
		if err != nil {
			return false, err
		}
	}
	noted, err := s.objects(ctx, revokedAdminsPrefix(id))
	return slices.ContainsFunc(tags, func(tag string) bool { return noted[revokedAdminsPrefix(id)+tag] != nil }), err
}
