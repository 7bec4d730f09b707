package agent

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
	"requorum/internal/wire/rpc"
)

const (
	// A member's log is cut back to its last keptLogBytes when it passes maxLogBytes.
	maxLogBytes, keptLogBytes = 16 << 20, 1 << 20
	maxLineBytes              = 1 << 10
	// leftoverLife is how long the log, certificate and last promise of a departed member are kept.
	leftoverLife = 24 * time.Hour
	// supersededLife is how long people have to examine the damaged data that an override replaced.
	supersededLife, supersededEvery = 7 * 24 * time.Hour, time.Hour
)

func (a *agent) logDir() string { return filepath.Join(a.Machine.State(), "logs") }

func (a *agent) logPath(id fleet.VolumeID) string {
	return filepath.Join(a.logDir(), string(id)+".log")
}

// sweep keeps the agent's own directory from growing without bound.
func (a *agent) sweep() {
	a.tidyGroups()
	used := map[string]bool{}
	a.locked(func() {
		for id := range a.slots {
			used[a.logPath(id)], used[string(a.credentialsOf(id))], used[a.promisePath(id)] = true, true, true
		}
	})
	for _, dir := range []string{a.logDir(), a.credentialsDir(), a.promisesDir()} {
		entries, _ := os.ReadDir(dir) // one that does not exist yet needs no sweeping
		for _, entry := range entries {
			path := filepath.Join(dir, entry.Name())
			info, err := entry.Info()
			switch {
			case err != nil:
			case !used[path] && time.Since(info.ModTime()) > leftoverLife:
				err = os.RemoveAll(path)
			case info.Size() > maxLogBytes:
				err = cutLog(path)
			}
			if err != nil {
				slog.Warn("can't tidy the agent's directory", "err", err)
			}
		}
	}
}

func sweepVolume(s *slot) {
	if err := etcddir.RemoveSuperseded(volume.DataDir(s.dir), time.Now().Add(-supersededLife)); err != nil {
		slog.Warn("can't tidy a volume", "volume", s.id, "err", err)
	}
}

// dropHalfCopies does what a member's start would, since a retired one never starts again.
func (a *agent) dropHalfCopies(ctx context.Context, s *slot) {
	copies := etcddir.HalfCopies(volume.DataDir(s.dir))
	if len(copies) == 0 {
		return
	}
	_, err := inTurn(ctx, a, s, false, func() (none rpc.None, _ error) {
		lock, err := volume.TryLock(s.dir)
		if err != nil {
			return none, err
		}
		defer lock.Release()
		return none, copies.Drop()
	})
	if err != nil && fleet.ReasonOf(err) != fleet.Busy { // a member has started
		slog.Warn("can't tidy a volume", "volume", s.id, "err", err)
	}
}

// cutLog shortens a log in place, since its member appends to it and can't be told to reopen it.
func cutLog(path string) error {
	kept, err := tail(path, keptLogBytes)
	if err != nil {
		return err
	}
	return os.WriteFile(path, kept, 0o600)
}

func tail(path string, n int64) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Seek(0, io.SeekEnd)
	text, readErr := io.ReadAll(io.NewSectionReader(f, max(size-n, 0), n))
	return text, errors.Join(err, readErr)
}

// lastLine is a member's last words, for an error message.
func lastLine(path string) string {
	text, err := tail(path, maxLineBytes)
	if err != nil {
		return err.Error()
	}
	text = bytes.TrimSpace(text)
	return strings.ToValidUTF8(string(text[bytes.LastIndexByte(text, '\n')+1:]), "") + " (see " + path + ")"
}
