package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"requorum/internal/core/fleet"
)

// markKey names an object at the top of every store. It tells an empty store from a directory that
// is not mounted, or the wrong bucket. Only its name counts, so a person can make it with touch.
const markKey = "requorum-store.txt"

// maxProbes is how many clusters Mark looks for in one place.
const maxProbes = 32

// ID stands for a store's location, without showing it.
func ID(location string) string {
	location, _, _ = splitKey(location)
	sum := sha256.Sum256([]byte(location))
	return hex.EncodeToString(sum[:8])
}

// Mark makes this place a store. A fleet does so once: marking it again would make a store of
// whatever lies under a missing mount. known are the clusters that the fleet has already.
func (s *Store) Mark(ctx context.Context, known ...Cluster) error {
	return s.MarkIfHolding(ctx, nil, known)
}

// MarkIfUsed is Mark for a place that must have a backup or a record of a cluster, which a missing mount has not.
func (s *Store) MarkIfUsed(ctx context.Context) error {
	if s.marked(ctx) == nil {
		return nil
	}
	if _, err := s.Clusters(ctx); err != nil { // as it is for a place with neither a cluster nor a mark
		return err
	}
	return s.Mark(ctx)
}

// MarkIfHolding is Mark for a place that must have a backup of one of the clusters in due, if there are any.
func (s *Store) MarkIfHolding(ctx context.Context, due, known []Cluster) error {
	unmarked := s.marked(ctx)
	if unmarked == nil {
		return nil
	}
	if err := s.checkAbovePath(ctx, known[:min(len(known), maxProbes)]); err != nil {
		return err
	}
	if len(due) > 0 && !slices.ContainsFunc(due[:min(len(due), maxProbes)], func(c Cluster) bool {
		objects, err := s.objects(ctx, c.prefix())
		return err == nil && len(objects) > 0
	}) {
		return unmarked
	}
	return s.write(ctx, markKey, []byte("This is a Requorum backup store. Without this file, it is taken to be out of reach.\n"))
}

// checkAbovePath keeps backups from being overlooked that were written when a URL's path was ignored.
func (s *Store) checkAbovePath(ctx context.Context, known []Cluster) error {
	if s.abovePath == "" || len(known) == 0 {
		return nil
	}
	above, err := Open(ctx, s.abovePath)
	if err != nil {
		return err
	}
	defer above.Close()
	for _, c := range known {
		if objects, err := above.objects(ctx, c.prefix()); err != nil {
			return err
		} else if len(objects) > 0 {
			return fleet.Refuse(fleet.Invalid, "the backups of %s are at the top of the bucket, and not under the URL's path: move them there, or take the path out of the URL", c.Name)
		}
	}
	return nil
}

// marked fails unless the store shows its mark.
func (s *Store) marked(ctx context.Context) error {
	objects, err := s.objects(ctx, markKey)
	if err == nil && objects[markKey] == nil {
		return fmt.Errorf("%s has no %s, so it may not be mounted, or may be the wrong place. If it was emptied on purpose, make an empty file of that name there", s.name, markKey)
	}
	return err
}
