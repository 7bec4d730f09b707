package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"gocloud.dev/blob"
	"gocloud.dev/gcerrors"

	"requorum/internal/fleet"
)

const (
	// formatVersion is the newest format of a record that this program knows.
	formatVersion  = 1
	maxRecordBytes = 4 << 10

	snapshotSuffix = ".db"
	recordSuffix   = ".json"
	damagedSuffix  = ".damaged"

	// abandonedAfter is when an object that belongs to no backup is taken for a failed upload.
	abandonedAfter = 24 * time.Hour
)

type record struct {
	Version int `json:"version"`
	fleet.Backup
}

// List returns a cluster's backups, the freshest first. It leaves out those known to be damaged.
func (s *Store) List(ctx context.Context, c Cluster) ([]fleet.Backup, error) {
	objects, err := s.objects(ctx, c)
	if err != nil {
		return nil, err
	}
	return s.backups(ctx, objects, len(objects))
}

// Newest returns a cluster's freshest backup, or nil if it has none.
func (s *Store) Newest(ctx context.Context, c Cluster) (*fleet.Backup, error) {
	objects, err := s.objects(ctx, c)
	if err != nil {
		return nil, err
	}
	newest, err := s.backups(ctx, objects, 1)
	if len(newest) == 0 {
		return nil, err
	}
	return &newest[0], err
}

// Prune deletes all but the freshest keep backups, and what failed uploads left. It always keeps one.
func (s *Store) Prune(ctx context.Context, c Cluster, keep int) error {
	objects, err := s.objects(ctx, c)
	if err != nil {
		return err
	}
	backups, err := s.backups(ctx, objects, len(objects))
	if err != nil {
		return err
	}
	var doomed []string
	for i, b := range backups {
		if i >= max(keep, 1) {
			doomed = append(doomed, b.Key+recordSuffix, b.Key)
		}
		delete(objects, b.Key)
		delete(objects, b.Key+recordSuffix)
	}
	// A damaged backup may be all that a cluster has, so those wait until there are enough sound ones.
	for _, key := range slices.Sorted(maps.Keys(objects)) {
		if len(backups) >= max(keep, 1) && time.Since(objects[key].ModTime) > abandonedAfter {
			doomed = append(doomed, key)
		}
	}
	for _, key := range doomed {
		if err := s.bucket.Delete(ctx, key); err != nil && gcerrors.Code(err) != gcerrors.NotFound {
			return err
		}
	}
	return nil
}

func (s *Store) objects(ctx context.Context, c Cluster) (map[string]*blob.ListObject, error) {
	objects := map[string]*blob.ListObject{}
	for list := s.bucket.List(&blob.ListOptions{Prefix: c.prefix()}); ; {
		object, err := list.Next(ctx)
		if errors.Is(err, io.EOF) {
			return objects, nil
		} else if err != nil {
			return nil, fmt.Errorf("list the backups of %s: %w", c.Name, err)
		}
		objects[object.Key] = object
	}
}

// backups reads records, the freshest first, until it has found limit whole backups.
func (s *Store) backups(ctx context.Context, objects map[string]*blob.ListObject, limit int) ([]fleet.Backup, error) {
	var found []fleet.Backup
	for _, key := range slices.Backward(slices.Sorted(maps.Keys(objects))) {
		described := objects[key+recordSuffix]
		if len(found) == limit || !strings.HasSuffix(key, snapshotSuffix) || described == nil || described.Size > maxRecordBytes || objects[key+damagedSuffix] != nil {
			continue
		}
		text, err := s.bucket.ReadAll(ctx, described.Key)
		if gcerrors.Code(err) == gcerrors.NotFound { // just pruned
			continue
		} else if err != nil {
			return nil, err
		}
		var r record
		switch err := json.Unmarshal(text, &r); {
		case r.Version > formatVersion:
			return nil, fmt.Errorf("backup %s has format %d, and this program reads up to %d: upgrade it", key, r.Version, formatVersion)
		case err != nil || r.Key != key || r.Bytes != objects[key].Size:
			slog.Warn("a backup does not match its record, and is left out", "key", key)
		default:
			found = append(found, r.Backup)
		}
	}
	return found, nil
}
