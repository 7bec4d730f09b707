package agent

import (
	"errors"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
	"requorum/internal/node/walfile"
)

const (
	// lockPatience is how long to wait for a lock that some other process holds, such as a member
	// that the last agent killed just before it died itself.
	lockPatience = time.Second
	lockRetry    = 10 * time.Millisecond
)

// lockSettled takes the volume's lock and returns its manifest, after ending any rewrite that was
// interrupted.
func (a *agent) lockSettled(s *slot) (*volume.Lock, volume.Manifest, error) {
	lock, err := volume.TryLock(s.dir)
	for began := time.Now(); fleet.ReasonOf(err) == fleet.Busy; lock, err = volume.TryLock(s.dir) {
		if time.Since(began) > lockPatience {
			return nil, volume.Manifest{}, fleet.Refuse(fleet.Unchecked, "a process that this agent does not watch holds the lock of volume %s", s.id)
		}
		time.Sleep(lockRetry)
	}
	if err != nil {
		return nil, volume.Manifest{}, err
	}
	m, err := settleDurably(s.dir, lock)
	if err != nil {
		lock.Release()
		return nil, m, err
	}
	return lock, m, nil
}

func settleDurably(dir string, lock *volume.Lock) (volume.Manifest, error) {
	found, refusal := readManifest(dir)
	if refusal != nil {
		return found, refusal
	}
	m, err := settle(dir, found)
	if err != nil || m.Equal(found) {
		return m, errors.Join(err, lock.Attached())
	}
	// The rewrite may have died between its swap and its sync, and the manifest must not get ahead.
	if err := etcddir.EndRewrite(volume.DataDir(dir)); err != nil {
		return m, err
	}
	return m, lock.Write(m)
}

// settle asks the log whether a pending rewrite took effect.
func settle(dir string, m volume.Manifest) (volume.Manifest, error) {
	if m.Becoming == (fleet.Identity{}) {
		return m, nil
	}
	owner, err := walfile.Owner(volume.DataDir(dir))
	if err != nil && fleet.ReasonOf(err) == "" {
		return m, err
	}
	if owner != walfile.IDsOf(m.Becoming) {
		return m.Settle(0), nil
	}
	return m.Settle(owner.Member), nil
}
