package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"requorum/internal/core/fleet"
)

// Erase removes all of a cluster's objects, with their versions and unfinished uploads, and counts them.
// That takes in its seeds, but none that a living cluster's record names.
// It refuses with NotFound if it has none. It fails unless the store then shows that nothing is left.
func (s *Store) Erase(ctx context.Context, c Cluster, living ...fleet.Cluster) (int, error) {
	keys, err := s.allKeys(ctx, c)
	if err != nil {
		return 0, err
	}
	// What can be removed is, even if the rest is refused.
	var aborted int
	var aborting error
	for _, prefix := range c.prefixes() {
		n, err := s.abortUploads(ctx, prefix, 0)
		aborted, aborting = aborted+n, cmp.Or(aborting, err)
	}
	versions, purging := s.allVersions(ctx, c)
	purging = cmp.Or(purging, s.removeVersions(ctx, versions))
	seeds, unseeding := s.eraseSeeds(ctx, c, living)
	keys = append(keys, seeds...)
	if err := errors.Join(cmp.Or(purging, unseeding), s.removeListed(ctx, c), aborting); err != nil {
		return 0, fmt.Errorf("%s is not fully erased: %w", c.prefix(), err)
	}
	for _, prefix := range c.prefixes() {
		if err := s.checkAzureErased(ctx, prefix, anyKey); err != nil {
			return 0, fmt.Errorf("%s is not fully erased: %w", c.prefix(), err)
		}
	}
	for _, v := range versions {
		keys = append(keys, v.key)
	}
	slices.Sort(keys)
	erased := len(slices.Compact(keys)) + aborted
	if erased == 0 {
		return 0, fleet.Refuse(fleet.NotFound, "the backup store has nothing under %s", c.prefix())
	}
	return erased, s.checkErased(ctx, c)
}

// NoteErased keeps a cluster that was erased, and never deleted, from being taken for one whose backups are lost.
func (s *Store) NoteErased(ctx context.Context, c Cluster) error {
	return s.writeIfMarked(ctx, c.keyWith(erasedSuffix), []byte("Its backups were erased.\n"))
}

func (s *Store) removeListed(ctx context.Context, c Cluster) error {
	keys, err := s.allKeys(ctx, c)
	if err != nil {
		return err
	}
	isSegment := func(key string) bool { return strings.HasPrefix(key, archiveTop) }
	if err := s.removeMany(ctx, slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !isSegment(key) })); err != nil {
		return err
	}
	keys = slices.DeleteFunc(keys, isSegment)
	slices.Reverse(keys) // each record before its snapshot, so that half a backup is never offered
	return s.remove(ctx, keys...)
}

// checkErased is needed because a deletion takes any 404 for gone, and something in front of the store can give one.
func (s *Store) checkErased(ctx context.Context, c Cluster) error {
	left, err := s.allKeys(ctx, c)
	if err != nil {
		return err
	} else if len(left) > 0 {
		return fmt.Errorf("the backup store still lists %d of the objects, such as %s: erase them again", len(left), left[0])
	}
	versions, err := s.allVersions(ctx, c)
	if len(versions) > 0 {
		return fmt.Errorf("the backup store still lists %d versions, such as one of %s: erase them again", len(versions), versions[0].key)
	}
	return err
}

// prefixes are those of a cluster's backups, its archive and its kept copies.
func (c Cluster) prefixes() []string { return []string{c.prefix(), c.archivePrefix(), c.keptPrefix()} }

// allKeys lists all of a cluster's objects, in order.
func (s *Store) allKeys(ctx context.Context, c Cluster) ([]string, error) {
	objects, err := s.list(ctx, c)
	if err != nil {
		return nil, err
	}
	for _, prefix := range c.prefixes()[1:] {
		more, err := s.objects(ctx, prefix)
		if err != nil {
			return nil, err
		}
		maps.Copy(objects, more)
	}
	return slices.Sorted(maps.Keys(objects)), nil
}

func (s *Store) allVersions(ctx context.Context, c Cluster) (all []version, _ error) {
	for _, prefix := range c.prefixes() {
		found, err := s.versions(ctx, span{prefix: prefix}, anyKey)
		if err != nil {
			return all, err
		}
		all = append(all, found...)
	}
	return all, nil
}
