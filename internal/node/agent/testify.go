package agent

import (
	"context"
	"log/slog"
	"os"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
	"requorum/internal/node/walfile"
)

func (a *agent) testify(ctx context.Context, req message.TestifyRequest) (fleet.Testimony, error) {
	s, release, err := a.use(req.Volume)
	if err != nil {
		return fleet.Testimony{}, err
	}
	defer release()
	a.hearPromise(s, req.Promised)
	if t, frozen := a.freeze(s, req); frozen {
		return t, nil
	} else if req.Seal != 0 {
		// This needs nothing from the volume, so the member stops even if its disk hangs.
		a.fence(s, req.VolumeRef, req.Seal)
	}
	var pending bool
	t, err := inTurn(ctx, a, s, true, func() (fleet.Testimony, error) {
		pending = req.Thorough && a.scrubFirst(s, req.Seal != 0)
		if req.Seal == 0 {
			t, err := a.readUnsealed(s, req.VolumeRef, a.readerFor(s, req.Thorough, etcddir.ReadToStart))
			if t.Disk != nil {
				// It is only a lower bound, so one that a failure cut short is as true.
				t.Disk.Reached, _ = etcddir.Reached(volume.DataDir(s.dir), *t.Disk)
			}
			return t, err
		}
		return a.sealAndRead(s, req)
	})
	if err != nil {
		t.Fault = finding(err)
		if t.Fault.Reason == fleet.Mismatch {
			return fleet.Testimony{}, err
		}
	} else if pending && t.Disk != nil {
		return fleet.Testimony{}, fleet.Refuse(fleet.Busy, "the database on volume %s is being read in full", s.id)
	}
	t.Volume, t.Machine = req.Volume, a.machine
	return t, nil
}

// forbid keeps the volume's members up to a generation from starting on this machine.
func (a *agent) forbid(s *slot, ref message.VolumeRef, through fleet.Generation) {
	a.seals.add(ref, through)
	a.mu.Lock()
	defer a.mu.Unlock()
	if s.watch != nil && s.watch.Identity.UID == ref.UID && s.watch.Identity.Generation() <= through {
		s.watch = nil
	}
}

// fence keeps them from running too. It returns the process that it killed, if any, which may not have
// died yet. One that is being carried past the seal is left alone: the seal is a late one.
func (a *agent) fence(s *slot, ref message.VolumeRef, through fleet.Generation) *process {
	a.forbid(s, ref, through)
	a.mu.Lock()
	defer a.mu.Unlock()
	p := s.proc
	if p == nil || p.Identity().UID != ref.UID || max(p.Identity().Generation(), p.entering) > through {
		return nil
	}
	p.kill()
	return p
}

// stop fences the volume and waits until its member is dead.
func (a *agent) stop(s *slot, ref message.VolumeRef, through fleet.Generation) error {
	if p := a.fence(s, ref, through); p != nil {
		select {
		case <-p.ended:
		case <-a.life.Done():
			return a.life.Err()
		}
	}
	return nil
}

// sealAndRead is rule 2: no process, then a durable mark, and only then the content.
func (a *agent) sealAndRead(s *slot, req message.TestifyRequest) (fleet.Testimony, error) {
	ref, through := req.VolumeRef, req.Seal
	if err := a.stop(s, ref, through); err != nil {
		return fleet.Testimony{}, err
	}
	a.reached("seal: stopped")
	if v := a.glance(s); v.unreadable != nil || !Owns(v.manifest, ref) {
		// There is no manifest to mark. The agent's own seal stops whatever is put back here.
		if err := a.seals.save(); err != nil {
			return fleet.Testimony{}, err
		}
		return a.unowned(s, ref, v, through), nil
	} else if refusal := MaySeal(v.manifest, ref, through); refusal != nil {
		return fleet.Testimony{}, refusal // its member may be running, and holding the lock
	}
	lock, m, err := a.lockSettled(s)
	if err != nil {
		return fleet.Testimony{}, err
	}
	defer lock.Release()
	if refusal := MaySeal(m, ref, through); refusal != nil {
		return fleet.Testimony{}, refusal
	}
	if !Owns(m, ref) { // its first rewrite never took effect
		return a.unowned(s, ref, a.glance(s), through), a.seals.save()
	}
	if m.SealedThrough >= through {
		err = lock.Sync()
	} else if err = lock.Write(m.Seal(through)); err == nil {
		slog.Info("sealed", "volume", s.id, "through", through)
	}
	if err != nil {
		return fleet.Testimony{}, err
	}
	a.reached("seal: marked")
	if m, err = a.putBack(s, lock, m.Seal(through), req); err != nil {
		return fleet.Testimony{}, err
	}
	a.glance(s)
	// A recovery waits for this, and may want only the end of the log.
	return a.readLocked(s, lock, m, a.readerFor(s, req.Thorough, etcddir.ReadRecent))
}

// readerFor returns the usual reader, unless there is reason to read all of the volume's log.
func (a *agent) readerFor(s *slot, thorough bool, usual reader) reader {
	a.mu.Lock()
	defer a.mu.Unlock()
	if thorough && !s.longScrub.awaited() || s.doubted || s.view.doubted { // testimony that awaits its scrub is not used
		return etcddir.Read
	}
	return usual
}

// readUnsealed reads a volume and changes nothing.
func (a *agent) readUnsealed(s *slot, ref message.VolumeRef, read reader) (fleet.Testimony, error) {
	v := a.glance(s)
	if v.unreadable != nil || !Owns(v.manifest, ref) {
		return a.unowned(s, ref, v, a.seals.through(ref)), nil
	}
	m, err := settle(s.dir, v.manifest)
	if err != nil {
		return fleet.Testimony{}, err
	}
	var alive, frozen bool
	a.locked(func() { alive, frozen = s.proc != nil, s.proc != nil && (s.proc.frozen || s.proc.state.Frozen) })
	if alive && m.Sealed() && !frozen {
		// The mark comes first in a freeze, so it does not show that the log has stopped.
		return fleet.Testimony{}, fleet.Refuse(fleet.Unchecked, "the member on volume %s is being frozen", s.id)
	}
	t := a.read(s, m, read)
	t.Running = alive && m.Sealed()
	if t.Running && a.glance(s).manifest.Identity != m.Identity {
		return fleet.Testimony{}, fleet.Refuse(fleet.Unchecked, "the member on volume %s was carried while it was read", s.id)
	}
	if now, err := os.Stat(s.dir); err != nil || !os.SameFile(now, v.dir) {
		return fleet.Testimony{}, fleet.Refuse(fleet.Unchecked, "volume %s was detached while it was read", s.id)
	}
	return t, nil
}

// unowned is the testimony of a volume with no manifest of its own.
func (a *agent) unowned(s *slot, ref message.VolumeRef, v view, sealed fleet.Generation) fleet.Testimony {
	t := fleet.Testimony{Identity: v.manifest.Identity, Starts: v.manifest.Starts, SealedThrough: sealed}
	switch {
	case v.unreadable != nil:
		t.Fault = v.unreadable
	case v.dir == nil:
		t.Fault = fleet.Refuse(fleet.OutOfReach, "volume %s is not mounted on %s", s.id, a.machine)
	case t.Identity != fleet.Identity{}:
		t.Fault = foreign(v.manifest, ref)
	default:
		if has, err := hasData(s.dir); err != nil {
			t.Fault = unchecked(err)
		} else if has {
			t.Fault = fleet.Refuse(fleet.Damaged, "volume %s has data, but no manifest to say whose", s.id)
		} else {
			t.Fault = fleet.Refuse(fleet.Empty, "volume %s has no manifest and no data", s.id)
		}
	}
	if t.Fault.Reason == fleet.Unchecked {
		// It may be a sound volume without a mark, which could run on another machine.
		t.SealedThrough = 0
	}
	return t
}

// reader is etcddir.Read, or one that reads less.
type reader = func(dataDir string) (*fleet.Disk, error)

// readLocked reads a volume, and makes sure that what it read was the locked one throughout.
func (a *agent) readLocked(s *slot, lock *volume.Lock, m volume.Manifest, read reader) (fleet.Testimony, error) {
	t := a.read(s, m, read)
	if err := lock.Attached(); err != nil {
		return fleet.Testimony{}, err
	}
	if t.Undone != "" {
		a.markOwed(s, m.Identity)
	}
	return t, nil
}

// read reads the data, and checks that it is the data that the manifest speaks of.
func (a *agent) read(s *slot, m volume.Manifest, read reader) fleet.Testimony {
	began, promise := time.Now(), a.lastPromise(s, m.Identity)
	disk, err := read(volume.DataDir(s.dir))
	a.locked(func() { s.readTook = time.Since(began) })
	t := fleet.Testimony{
		Volume: s.id, Machine: a.machine, Identity: m.Identity, Starts: m.Starts, SealedThrough: m.SealedThrough,
		Disk: disk, Fault: finding(err), Certificate: volume.ReadCertificate(s.dir, m.Identity),
	}
	// A log that is damaged from its first byte names nobody.
	if disk != nil && (err == nil || disk.Member != 0) {
		if refusal := sameOwner(m.Identity, walfile.IDs{Cluster: disk.EtcdCluster, Member: disk.Member}); refusal != nil {
			t.Disk, t.Fault = nil, refusal
		}
	}
	if t.Fault == nil {
		if t.Undone, err = undone(s, disk, promise); err != nil {
			t.Disk, t.Fault = nil, unchecked(err)
		}
	}
	if t.Disk == nil {
		return t
	}
	return withRows(t, a.scrub(s))
}

// withRows adds to a testimony what a reading of every row has found.
func withRows(t fleet.Testimony, found scrubbed) fleet.Testimony {
	if found.damage == nil {
		return t
	}
	unread := *t.Disk
	if t.Fault == nil && found.damage.Reason == fleet.Damaged {
		t.LogOnly = &unread
	}
	if t.Disk.Altered, t.Fault = true, found.damage; !found.altered {
		t.Disk = nil
	}
	return t
}

func sameOwner(id fleet.Identity, log walfile.IDs) *fleet.Refusal {
	if want := walfile.IDsOf(id); log != want {
		return fleet.Refuse(fleet.Foreign, "the log on volume %s is that of member %s of etcd cluster %x, and its manifest says %s of %x",
			id.Volume, log.Member, log.Cluster, want.Member, want.Cluster)
	}
	return nil
}

// hasData reports false only for a data directory that is known to hold nothing.
func hasData(dir string) (bool, error) {
	_, err := walfile.Owner(volume.DataDir(dir))
	if fleet.ReasonOf(err) == fleet.Empty { // no log, but there may be a database
		_, err = etcddir.Read(volume.DataDir(dir))
	}
	if reason := fleet.ReasonOf(err); err == nil || reason == fleet.Empty || reason == fleet.Damaged {
		return reason != fleet.Empty, nil
	}
	return true, err
}
