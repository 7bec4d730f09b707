package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"gocloud.dev/blob"
	"gocloud.dev/gcerrors"

	"requorum/internal/core/fleet"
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
	// maxUnread bounds the records that a listing passes over. Each may have taken stallLimit to fail.
	maxUnread = 3
)

var recordName = regexp.MustCompile(`\.v(\d+)\.json$`)

// snapshotSuffix ends a snapshot's key with its size, so that a listing shows one that was cut short.
func snapshotSuffix(size int64) string { return fmt.Sprintf("-%d.db", size) }

// appliedIn reads a snapshot's key. It is zero for another cluster's.
func (c Cluster) appliedIn(key string) (at fleet.Position) {
	if name, own := strings.CutPrefix(key, c.prefix()); own {
		_, _ = fmt.Sscanf(name, "%x-%x-", &at.Term, &at.Index) // a key of another form leaves zero
	}
	return at
}

// listing is a cluster's objects, by key.
type listing map[string]*blob.ListObject

// ErrSomeUnread comes with the other backups, if the records of some can't be read.
var ErrSomeUnread = errors.New("a backup's record can't be read")

// ErrNewestUnread is how Newest fails if the store is listed, and the record that it needs can't be read.
var ErrNewestUnread = errors.New("the newest backup's record can't be read")

// newestUnreadError is ErrNewestUnread, with what the listing showed.
type newestUnreadError struct {
	error
	cluster Cluster
	// standing are the keys of the snapshots that may still be offered.
	standing []string
}

func (e newestUnreadError) Unwrap() error { return e.error }

// RulesOut reports whether a failure of Newest still shows that a backup was pruned or found damaged, or may have been withdrawn.
func RulesOut(failure error, b fleet.Backup) bool {
	var e newestUnreadError
	return errors.As(failure, &e) && strings.HasPrefix(b.Key, e.cluster.prefix()) && !slices.Contains(e.standing, b.Key)
}

// List returns a cluster's backups, the freshest first. It leaves out those known to be damaged, and those that a dispute withdrew.
// With ErrSomeUnread it returns the rest.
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

// pruneSnapshots deletes the backups that are staler than one, and what failed uploads left.
func (s *Store) pruneSnapshots(ctx context.Context, c Cluster, oldest fleet.Backup, spare func(fleet.Position) bool) error {
	isStale := func(key string) bool {
		at := c.appliedIn(key)
		return key < oldest.Key && at != (fleet.Position{}) && !spare(at)
	}
	s.pruneVersions(ctx, span{prefix: c.prefix()}, isStale)
	if _, err := s.abortUploads(ctx, c.prefix(), abandonedAfter); err != nil {
		slog.Warn("failed backups may still take room in the bucket", "error", err)
	}
	objects, err := s.list(ctx, c)
	if err != nil {
		return err
	}
	var doomed []string
	for _, key := range objects.snapshots() {
		if isStale(key) {
			doomed = append(doomed, key+recordSuffix, key)
		}
		delete(objects, key)
		delete(objects, key+recordSuffix)
	}
	for _, key := range slices.Sorted(maps.Keys(objects)) {
		_, isDoubt := parseDoubt(c, key)
		_, isFork := parseFork(c.prefix(), key)
		isBridge := objects[strings.TrimSuffix(key, recordSuffix)] != nil && objects.isWhole(strings.TrimSuffix(key, recordSuffix), wholeSuffix)
		if !isDoubt && !isFork && !isBridge && time.Since(objects[key].ModTime) > abandonedAfter || strings.Contains(path.Base(key), wholeSuffix) && isStale(key) {
			doomed = append(doomed, key)
		}
	}
	return s.remove(ctx, doomed...)
}

// Delete removes one backup, if it is there.
func (s *Store) Delete(ctx context.Context, b fleet.Backup) error {
	err := s.remove(ctx, b.Key+recordSuffix, b.Key)
	s.pruneVersions(ctx, span{prefix: b.Key}, func(key string) bool { return key == b.Key || key == b.Key+recordSuffix })
	return err
}

// Clusters returns every cluster that has a backup or a record in the store, deleted ones too, and those of
// other names that have only an archive.
func (s *Store) Clusters(ctx context.Context) ([]Cluster, error) {
	objects, err := s.objects(ctx, "")
	if err != nil {
		return nil, fmt.Errorf("list the backup store: %w", err)
	}
	var clusters, archived []Cluster
	for _, key := range slices.Sorted(maps.Keys(objects)) {
		if parts := strings.Split(key, "/"); len(parts) > 2 && recordName.MatchString(key) {
			clusters = append(clusters, Cluster{fleet.ClusterName(parts[0]), fleet.ClusterUID(parts[1])})
		} else if uid, isCopy := cutCopySuffix(parts[len(parts)-1]); len(parts) == 2 && isCopy {
			clusters = append(clusters, Cluster{fleet.ClusterName(parts[0]), fleet.ClusterUID(uid)})
		}
	}
	clusters = slices.DeleteFunc(clusters, func(c Cluster) bool { return !isPlain(string(c.Name)) || !isPlain(string(c.UID)) })
	// Segments show nothing, since a bucket takes some before its agents notice that the mark is gone.
	if len(clusters) == 0 {
		if err := s.marked(ctx); err != nil {
			return nil, err
		}
	}
	names, err := s.folders(ctx, archiveTop)
	for _, name := range names {
		// Holdings finds the namesakes of those that are listed already.
		if _, listed := slices.BinarySearchFunc(clusters, name+"/", func(c Cluster, folder string) int { return strings.Compare(string(c.Name)+"/", folder) }); !listed && isPlain(name) && err == nil {
			var more []Cluster
			more, err = s.onlyArchived(ctx, fleet.ClusterName(name), nil)
			archived = append(archived, more...)
		}
	}
	if clusters = append(clusters, archived...); err != nil {
		return nil, fmt.Errorf("list the backup store: %w", err)
	}
	return slices.Compact(clusters), nil
}

// list returns a cluster's objects. It believes that there are none only of a marked store.
func (s *Store) list(ctx context.Context, c Cluster) (listing, error) {
	objects, err := s.objects(ctx, c.prefix())
	if err == nil && len(objects) == 0 {
		// It is listed again, since it may have been mounted just now.
		if err = s.marked(ctx); err == nil {
			objects, err = s.objects(ctx, c.prefix())
		}
	}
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

// untilCurrent repeats a reading that went out of date while it was made.
func untilCurrent[T any](read func() (found T, outdated bool, _ error)) (none T, _ error) {
	for range maxListings {
		if found, outdated, err := read(); err != nil || !outdated {
			return found, err
		}
	}
	return none, errors.New("the store keeps listing objects that it can't give")
}

// isWhole reports whether a database, whose key may have a further suffix, has its size, a record and no mark of damage.
func (l listing) isWhole(key, suffix string) bool {
	return strings.HasSuffix(key, snapshotSuffix(l[key].Size)+suffix) && l[key+recordSuffix] != nil && l[key+damagedSuffix] == nil
}

// snapshots returns the keys of those that are whole, the freshest first.
func (l listing) snapshots() []string {
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(l)), func(key string) bool { return !l.isWhole(key, "") })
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
	objects.dropLeftBehind(c.prefix())
	doubts := objects.doubts(c)
	var unread []error
	for _, key := range objects.snapshots() {
		if len(unread) == maxUnread {
			break
		}
		switch b, err := s.readRecord(ctx, objects[key], objects[key+recordSuffix]); {
		case gcerrors.Code(err) == gcerrors.NotFound:
			outdated = true // just pruned
		case err != nil && ctx.Err() != nil:
			return nil, false, err
		case err != nil && limit == 1: // no other can stand for the newest
			standing := objects.snapshots()
			if len(doubts) > 0 { // only a record says whether they withdraw its backup
				standing = []string{key}
			}
			return nil, false, newestUnreadError{fmt.Errorf("%w: %s: %w", ErrNewestUnread, key+recordSuffix, err), c, standing}
		case err != nil:
			unread = append(unread, fmt.Errorf("%s: %w", key+recordSuffix, err))
		case b == nil:
			slog.Warn("a backup does not match its record, and is left out", "key", key)
		case slices.ContainsFunc(doubts, b.withdrawnBy):
		default:
			if found = append(found, b.Backup); len(found) == limit {
				return found, outdated, nil
			}
		}
	}
	if outdated || unread == nil {
		return found, outdated, nil
	}
	return found, false, fmt.Errorf("%w, so it is left out: %w", ErrSomeUnread, unread[0])
}

// readRecord returns nil for a record that is bad in the store, and an error if it may only have
// been bad on the way here.
func (s *Store) readRecord(ctx context.Context, snapshot, listed *blob.ListObject) (*record, error) {
	if listed.Size > maxRecordBytes {
		return nil, nil
	}
	var before []byte
	for try := range maxDownloads {
		text, err := s.readAll(ctx, listed.Key)
		if err != nil {
			return nil, err
		}
		var b record
		if json.Unmarshal(text, &b) == nil && b.Key == snapshot.Key && b.Bytes == snapshot.Size {
			return &b, nil
		}
		if try > 0 && int64(len(text)) == listed.Size && bytes.Equal(text, before) {
			return nil, nil
		}
		before = text
	}
	return nil, fmt.Errorf("the store's answer for %s is not the object that it lists", listed.Key)
}
