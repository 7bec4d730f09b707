package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"requorum/internal/wire/storeurl"
)

// markKey names an object at the top of every store. It tells an empty store from a directory that
// is not mounted, or the wrong bucket. Only its name counts, so a person can make it with touch.
const markKey = "requorum-store.txt"

// ErrUnmarked is what a place shows that can be read, and is no store.
var ErrUnmarked = errors.New("no " + markKey)

// ID stands for a store's location, without showing it.
func ID(location string) string {
	location, _, _ = storeurl.SplitKey(location)
	sum := sha256.Sum256([]byte(location))
	return hex.EncodeToString(sum[:8])
}

type foundingKey struct{}

// founding is for the writes that make a place a store. They come before its mark.
func founding(ctx context.Context) context.Context {
	return context.WithValue(ctx, foundingKey{}, true)
}

// Founds reports whether a write is to make its place a store.
func Founds(ctx context.Context) bool { return ctx.Value(foundingKey{}) != nil }

// Mark makes this place a store, whatever it is. So it is only for a fleet that has no backup yet, or on a person's word.
func (s *Store) Mark(ctx context.Context) error {
	if s.marked(ctx) == nil {
		return nil
	}
	return s.write(founding(ctx), markKey, []byte("This is a Requorum backup store. Without this file, it is taken to be out of reach.\n"))
}

// marked fails unless the store shows its mark.
func (s *Store) marked(ctx context.Context) error { return s.unlessMarked(s.showsMark(ctx)) }

func (s *Store) unlessMarked(found bool, err error) error {
	if errors.Is(err, ErrUnmounted) {
		return fmt.Errorf("%s has %w: %w", s.name, ErrUnmarked, err)
	}
	if err == nil && !found && s.foreign {
		return fmt.Errorf("%s has %w, so it may not be mounted, or may be the wrong place", s.name, ErrUnmarked)
	} else if err == nil && !found {
		return fmt.Errorf("%s has %w, so it may not be mounted, or may be the wrong place. If it is the right place, run `requorum store claim`", s.name, ErrUnmarked)
	}
	return err
}

// showsMark lists a bucket, since a blank reply would pass for an object. A directory's top has thousands of names.
func (s *Store) showsMark(ctx context.Context) (bool, error) {
	if s.dir == "" {
		objects, err := s.objects(ctx, markKey)
		return objects[markKey] != nil, err
	}
	return watched(ctx, s, func(context.Context, *progress) (bool, error) { return s.dirShowsMark() })
}

func (s *Store) dirShowsMark() (bool, error) {
	info, err := os.Stat(filepath.Join(s.dir, markKey))
	if errors.Is(err, fs.ErrNotExist) {
		return false, checkMounts(s.dir)
	}
	return err == nil && !info.IsDir(), err
}
