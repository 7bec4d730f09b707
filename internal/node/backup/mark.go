package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
)

// markKey names an object at the top of every store. It tells an empty store from a directory that
// is not mounted, or the wrong bucket. Only its name counts, so a person can make it with touch.
const markKey = "requorum-store.txt"

// ErrUnmarked is what a place shows that can be read, and is no store.
var ErrUnmarked = errors.New("no " + markKey)

// ID stands for a store's location, without showing it.
func ID(location string) string {
	location, _, _ = splitKey(location)
	sum := sha256.Sum256([]byte(location))
	return hex.EncodeToString(sum[:8])
}

// Mark makes this place a store, whatever it is. So it is only for a fleet that has no backup yet, or on a person's word.
func (s *Store) Mark(ctx context.Context) error {
	if s.marked(ctx) == nil {
		return nil
	}
	return s.write(ctx, markKey, []byte("This is a Requorum backup store. Without this file, it is taken to be out of reach.\n"))
}

// marked fails unless the store shows its mark.
func (s *Store) marked(ctx context.Context) error {
	objects, err := s.objects(ctx, markKey)
	if err == nil && objects[markKey] == nil {
		return fmt.Errorf("%s has %w, so it may not be mounted, or may be the wrong place. If it is the right place, run `requorum store claim`", s.name, ErrUnmarked)
	}
	return err
}
