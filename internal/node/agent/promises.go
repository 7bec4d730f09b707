package agent

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/promised"
	"requorum/internal/node/volume"
)

const promisesName = "promises"

func (a *agent) promisesDir() string { return filepath.Join(a.Machine.State(), promisesName) }

func (a *agent) promisePath(id fleet.VolumeID) string {
	return filepath.Join(a.promisesDir(), string(id))
}

// owedPath is where a volume that was found to lack a promise keeps it, for the machines that it goes to next.
func owedPath(s *slot) string { return filepath.Join(s.dir, "owed.json") }

// lastPromise must be read before the volume, whose member may be running.
func (a *agent) lastPromise(s *slot, id fleet.Identity) fleet.Promise {
	noted := promised.Read(id, a.promisePath(s.id), owedPath(s))
	a.mu.Lock()
	defer a.mu.Unlock()
	return s.promised.Merge(message.PromisedBy(id, noted)).Promise
}

func (a *agent) hearPromise(s *slot, p message.Promised) {
	a.mu.Lock()
	defer a.mu.Unlock()
	s.promised = s.promised.Merge(p)
}

func (a *agent) tellPromise(_ context.Context, id fleet.Identity) (fleet.Promise, error) {
	s, release, err := a.use(id.Volume)
	if err != nil {
		return fleet.Promise{}, err
	}
	defer release()
	return promised.Read(id, a.promisePath(s.id)), nil
}

// undone says how a log falls short of its member's promise, or is empty.
func undone(s *slot, disk *fleet.Disk, promise fleet.Promise) (string, error) {
	if fleet.PromiseOf(0, 0, disk.Written).Keeps(promise) {
		return "", nil // as nearly always, so the log is not read again for its term and vote
	}
	held, err := etcddir.Promised(volume.DataDir(s.dir))
	if err != nil || held.Keeps(promise) {
		return "", err
	}
	return fmt.Sprintf("its log ends at %v, and its member had synced %v", held, promise), nil
}

// markOwed needs the volume's lock.
func (a *agent) markOwed(s *slot, id fleet.Identity) {
	if promise := a.lastPromise(s, id); promise != promised.Read(id, owedPath(s)) {
		if err := promised.Write(owedPath(s), id, promise); err != nil {
			slog.Warn("can't mark a volume that was rolled back", "volume", s.id, "err", err)
		}
	}
}
