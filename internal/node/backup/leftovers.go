package backup

import (
	"context"
	"errors"
	"log/slog"
	"path"
	"regexp"
	"strings"
	"time"

	"requorum/internal/core/fleet"
)

// idleUpload is how long the file of an upload may go unwritten before its writer is taken for dead.
const idleUpload = 10 * time.Minute

var snapshotName = regexp.MustCompile(`^[0-9a-f]{16}-[0-9a-f]{16}-[^-]+-\d+\.db$`)

// dropLeftovers removes a backup that failed, and the useless parts of the cluster's earlier ones. Pruning
// comes only after a success, and they may hold the room that every cluster needs for one.
func (s *Store) dropLeftovers(ctx context.Context, c Cluster, failed fleet.Backup) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortGrace)
	defer cancel()
	deleting := s.Delete(ctx, failed)
	objects, err := s.list(ctx, c)
	var useless []string
	for key, object := range objects {
		cutShort := snapshotName.MatchString(path.Base(key)) && !strings.HasSuffix(key, snapshotSuffix(object.Size)) && objects[key+recordSuffix] == nil
		unnamed := strings.HasPrefix(path.Base(key), ".") || strings.HasSuffix(key, ".tmp")
		if cutShort || unnamed && time.Since(object.ModTime) > idleUpload {
			useless = append(useless, key)
		}
	}
	if err = errors.Join(deleting, err, s.remove(ctx, useless...)); err != nil {
		slog.Warn("what a failed backup left could not be deleted", "cluster", c.Name, "err", err)
	}
}
