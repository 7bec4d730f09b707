package backup

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"gocloud.dev/blob"

	"requorum/internal/core/fleet"
)

// onlyArchived returns the clusters of a name that have an archive, and are not among the known. A young
// cluster has one before its first snapshot, and it may be all that shows a rebuilt ledger that it exists.
func (s *Store) onlyArchived(ctx context.Context, name fleet.ClusterName, known map[fleet.ClusterUID]bool) (found []Cluster, _ error) {
	uids, err := s.folders(ctx, archiveTop+string(name)+"/")
	if err != nil {
		return nil, err
	}
	for _, uid := range uids {
		c := Cluster{name, fleet.ClusterUID(uid)}
		if known[c.UID] || !isPlain(uid) {
			continue
		}
		// A directory may outlast all that was in it.
		if objects, err := s.objects(ctx, c.archivePrefix()); err != nil {
			return nil, err
		} else if len(objects) > 0 {
			found = append(found, c)
		}
	}
	return found, nil
}

// folders returns the names of those just under a prefix that ends in a slash, without listing what they hold.
func (s *Store) folders(ctx context.Context, prefix string) ([]string, error) {
	return watched(ctx, s, func(ctx context.Context, _ *progress) ([]string, error) { return s.listFolders(ctx, prefix) })
}

func (s *Store) listFolders(ctx context.Context, prefix string) (names []string, _ error) {
	if s.dir != "" {
		entries, err := os.ReadDir(filepath.Join(s.dir, prefix))
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
		for _, entry := range entries {
			if entry.IsDir() {
				names = append(names, entry.Name())
			}
		}
		return names, err
	}
	for list := s.bucket.List(&blob.ListOptions{Prefix: prefix, Delimiter: "/", BeforeList: checkPages}); ; {
		object, err := list.Next(ctx)
		if err == io.EOF { //nolint:errorlint // An error that wraps it is a page that was cut short.
			return slices.Compact(names), nil
		} else if err != nil {
			return nil, err
		}
		if name, _, isFolder := strings.Cut(strings.TrimPrefix(object.Key, prefix), "/"); isFolder {
			names = append(names, name)
		}
	}
}
