package backup

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"

	"requorum/internal/core/fleet"
)

// A fleet that succeeds a lost one may accept its clients' certificates. So the store lists those that were revoked, with an object for each.

// revokedClient begins the name of a client's key among the revoked identities.
const revokedClient = "key/"

func revokedPrefix(id fleet.ID) string { return operatorsPrefix(id) + "revoked/" }

// RevokedClients returns the identities of those that a fleet has noted.
func (s *Store) RevokedClients(ctx context.Context, id fleet.ID) (revoked []string, _ error) {
	objects, err := s.objects(ctx, revokedPrefix(id))
	for key := range objects {
		revoked = append(revoked, revokedClient+strings.TrimPrefix(key, revokedPrefix(id)))
	}
	return revoked, err
}

// NoteRevokedClients adds those among some identities that the store lacks.
func (s *Store) NoteRevokedClients(ctx context.Context, id fleet.ID, revoked []string) error {
	since, last := s.OwnedSince(), s.listsRevoked.Load()
	lists := last != nil && last.Equal(since)
	if len(revoked) == 0 && lists {
		return nil
	}
	noted, err := s.RevokedClients(ctx, id)
	for _, identity := range revoked {
		if key, isClient := strings.CutPrefix(identity, revokedClient); isClient && err == nil && !slices.Contains(noted, identity) {
			err = s.writeIfMarked(ctx, revokedPrefix(id)+key, []byte("The client's key of this name was revoked.\n"))
		}
	}
	if err == nil && !lists {
		err = s.writeIfMarked(ctx, RevokedKey(id), []byte("The folder revoked/ has each client's key that this fleet has revoked.\n"))
		if err == nil {
			s.listsRevoked.Store(&since)
		}
	}
	return err
}

// RevokedKey names the object which says that a fleet keeps that list. Release ddde32ba kept none. Only its name counts.
func RevokedKey(id fleet.ID) string { return operatorsPrefix(id) + "revoked.txt" }

// listingFloor begins the floor of an operator that keeps the list. Any release passes over that field.
const listingFloor = `{"listsRevoked":true,`

// ListsRevoked reports whether the list is whole. It may not be if the fleet has since gone back to release ddde32ba, which its floors show.
func (s *Store) ListsRevoked(ctx context.Context, id fleet.ID) (bool, error) {
	objects, err := s.objects(ctx, operatorsPrefix(id))
	kept := objects[RevokedKey(id)]
	if err != nil || kept == nil {
		return false, cmp.Or(err, s.marked(ctx))
	}
	for key, object := range objects {
		if strings.HasSuffix(key, floorSuffix) && object.ModTime.After(kept.ModTime) {
			if text, err := s.readAll(ctx, key); !bytes.HasPrefix(text, []byte(listingFloor)) {
				return false, err
			}
		}
	}
	return true, nil
}
