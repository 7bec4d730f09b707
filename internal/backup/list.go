package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"gocloud.dev/blob"
	"gocloud.dev/gcerrors"

	"requorum/internal/fleet"
)

const (
	damagedSuffix = ".damaged"
	// A record's format is in its name, so that retention reads no object.
	recordSuffix   = ".v1.json"
	maxRecordBytes = 4 << 10

	// abandonedAfter is when an object that belongs to no backup is taken for a failed upload.
	abandonedAfter = 24 * time.Hour

	// maxListings bounds how often a listing is begun again because an object has left it. Whatever
	// took that object's place may be too new to be in it.
	maxListings = 8
)

var recordName = regexp.MustCompile(`\.v(\d+)\.json$`)

// snapshotSuffix ends a snapshot's key with its size, so that a listing shows one that was cut short.
func snapshotSuffix(size int64) string { return fmt.Sprintf("-%d.db", size) }

// listing is a cluster's objects, by key.
type listing map[string]*blob.ListObject

// List returns a cluster's backups, the freshest first. It leaves out those known to be damaged.
func (s *Store) List(ctx context.Context, c Cluster) ([]fleet.Backup, error) {
	return s.backups(ctx, c, math.MaxInt)
}

// Newest returns a cluster's freshest backup, or nil if it has none.
func (s *Store) Newest(ctx context.Context, c Cluster) (*fleet.Backup, error) {
	newest, err := s.backups(ctx, c, 1)
	if len(newest) == 0 {
		return nil, err
	}
	return &newest[0], err
}

// Prune deletes all but the freshest keep backups, and what failed uploads left. It always keeps one.
// It judges by names and sizes alone, so call it after a Put, when the freshest is known to be sound.
func (s *Store) Prune(ctx context.Context, c Cluster, keep int) error {
	objects, err := s.list(ctx, c)
	if err != nil {
		return err
	}
	keep, keys := max(keep, 1), objects.snapshots()
	var doomed []string
	for i, key := range keys {
		if i >= keep {
			doomed = append(doomed, key+recordSuffix, key)
		}
		delete(objects, key)
		delete(objects, key+recordSuffix)
	}
	// A damaged backup may be all that a cluster has, so those wait until there are enough others.
	for _, key := range slices.Sorted(maps.Keys(objects)) {
		if len(keys) >= keep && time.Since(objects[key].ModTime) > abandonedAfter {
			doomed = append(doomed, key)
		}
	}
	return s.remove(ctx, doomed...)
}

// Delete removes one backup, if it is there.
func (s *Store) Delete(ctx context.Context, b fleet.Backup) error {
	return s.remove(ctx, b.Key+recordSuffix, b.Key)
}

func (s *Store) remove(ctx context.Context, keys ...string) error {
	for _, key := range keys {
		if err := s.bucket.Delete(ctx, key); err != nil && gcerrors.Code(err) != gcerrors.NotFound {
			return err
		}
	}
	return nil
}

func (s *Store) list(ctx context.Context, c Cluster) (listing, error) {
	list := s.listBucket
	if s.dir != "" {
		list = s.listDir
	}
	objects, err := list(ctx, c.prefix())
	if err != nil {
		return nil, fmt.Errorf("list the backups of %s: %w", c.Name, err)
	}
	for key := range objects {
		if name := recordName.FindStringSubmatch(key); name != nil && name[0] != recordSuffix {
			return nil, fmt.Errorf("backup %s has format %s, which this program does not read: upgrade it", key, name[1])
		}
	}
	return objects, nil
}

func (s *Store) listBucket(ctx context.Context, prefix string) (listing, error) {
	objects := listing{}
	for list := s.bucket.List(&blob.ListOptions{Prefix: prefix}); ; {
		object, err := list.Next(ctx)
		if errors.Is(err, io.EOF) {
			return objects, nil
		} else if err != nil {
			return nil, err
		}
		objects[object.Key] = object
	}
}

// listDir does not use the driver, which lists a directory that it can't read as empty.
func (s *Store) listDir(_ context.Context, prefix string) (listing, error) {
	return untilCurrent(func() (listing, bool, error) { return s.readDir(prefix) })
}

// untilCurrent repeats a reading that went out of date while it was made.
func untilCurrent[T any](read func() (found T, outdated bool, _ error)) (T, error) {
	for try := 1; ; try++ {
		if found, outdated, err := read(); err != nil || !outdated || try == maxListings {
			return found, err
		}
	}
}

func (s *Store) readDir(prefix string) (_ listing, outdated bool, _ error) {
	entries, err := os.ReadDir(filepath.Join(s.dir, prefix))
	if errors.Is(err, fs.ErrNotExist) { // the cluster has none, if the store itself is there
		_, err = os.Stat(s.dir)
	}
	if err != nil {
		return nil, false, err
	}
	objects := listing{}
	for _, entry := range entries {
		info, err := entry.Info()
		switch key := prefix + entry.Name(); {
		case errors.Is(err, fs.ErrNotExist): // just pruned, or an upload that has got its name
			outdated = true
		case err != nil:
			return nil, false, err
		case !entry.IsDir():
			objects[key] = &blob.ListObject{Key: key, Size: info.Size(), ModTime: info.ModTime()}
		}
	}
	return objects, outdated, nil
}

// snapshots returns the keys of those that have their size, a record and no mark of damage, the freshest first.
func (l listing) snapshots() []string {
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(l)), func(key string) bool {
		return !strings.HasSuffix(key, snapshotSuffix(l[key].Size)) || l[key+recordSuffix] == nil || l[key+damagedSuffix] != nil
	})
	slices.Reverse(keys)
	return keys
}

func (s *Store) backups(ctx context.Context, c Cluster, limit int) ([]fleet.Backup, error) {
	return untilCurrent(func() ([]fleet.Backup, bool, error) { return s.readRecords(ctx, c, limit) })
}

// readRecords reads the freshest first, until it has found limit whole backups.
func (s *Store) readRecords(ctx context.Context, c Cluster, limit int) (found []fleet.Backup, outdated bool, _ error) {
	objects, err := s.list(ctx, c)
	if err != nil {
		return nil, false, err
	}
	for _, key := range objects.snapshots() {
		var text []byte
		if objects[key+recordSuffix].Size <= maxRecordBytes {
			if text, err = s.bucket.ReadAll(ctx, key+recordSuffix); gcerrors.Code(err) == gcerrors.NotFound {
				outdated = true // just pruned
				continue
			} else if err != nil {
				return nil, false, err
			}
		}
		var b fleet.Backup
		if json.Unmarshal(text, &b) != nil || b.Key != key || b.Bytes != objects[key].Size {
			slog.Warn("a backup does not match its record, and is left out", "key", key)
		} else if found = append(found, b); len(found) == limit {
			break
		}
	}
	return found, outdated, nil
}
