package backup

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"requorum/internal/core/fleet"
)

// A new fleet marks an empty place as its store. A mount point with nothing on it looks just like one, and may hide a
// lost fleet's clusters. Two things give it away: the host's own list of mounts, and that no other host sees it.

// ErrUnmounted comes with ErrUnmarked if the host means to mount something there, and has not.
var ErrUnmounted = errors.New("it is not mounted")

// The files that list what a host should mount, and what it has.
var wantedMounts, presentMounts = "/etc/fstab", "/proc/self/mounts"

// checkMounts refuses a directory that lies under a mount point with nothing on it.
func checkMounts(dir string) error {
	present := mountPoints(presentMounts)
	for _, point := range mountPoints(wantedMounts) {
		isUnder := func(path string) bool { return strings.HasPrefix(path+"/", point+"/") }
		if len(present) > 0 && (isUnder(dir) || isUnder(resolved(dir))) && !slices.Contains(present, resolved(point)) {
			return fmt.Errorf("%s names %s, and %w", wantedMounts, point, ErrUnmounted)
		}
	}
	return nil
}

func mountPoints(table string) (points []string) {
	text, _ := os.ReadFile(table) // without it, nothing is known
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 1 && !strings.HasPrefix(fields[0], "#") {
			points = append(points, filepath.Clean(strings.ReplaceAll(fields[1], `\040`, " ")))
		}
	}
	return points
}

// resolved follows the links in as much of a path as exists.
func resolved(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		return target
	} else if parent := filepath.Dir(path); parent != path {
		return filepath.Join(resolved(parent), filepath.Base(path))
	}
	return path
}

// Found marks the first store of a fleet, unless it may be a missing mount. An operator that has peers on other hosts
// gives its name as witness. It then marks a directory only once it sees there what one of those has written.
func (s *Store) Found(ctx context.Context, id fleet.ID, witness fleet.OperatorID) error {
	if err := s.marked(ctx); !errors.Is(err, ErrUnmarked) || errors.Is(err, ErrUnmounted) {
		return err
	}
	if s.dir == "" || witness == "" {
		return s.Mark(ctx)
	}
	prefix := operatorsPrefix(id) + "seen-by-"
	if err := s.write(founding(ctx), prefix+url.PathEscape(string(witness)), nil); err != nil {
		return err
	}
	witnesses, err := s.objects(ctx, prefix)
	if err != nil {
		return err
	} else if len(witnesses) < 2 {
		return fmt.Errorf("no other operator has written to %s, so it may not be mounted: it has %w", s.name, ErrUnmarked)
	}
	return s.Mark(ctx)
}
