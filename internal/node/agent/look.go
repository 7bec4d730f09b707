package agent

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/backup"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/volume"
	"requorum/internal/node/walfile"
	"requorum/internal/platform/orchestrator"
	"requorum/internal/wire/api"
	"requorum/internal/wire/rpc"
)

// lookPatience is how long a look waits for a manifest before it answers with the last one seen.
const lookPatience = 500 * time.Millisecond

// relayPatience is how long a look waits for the member. The operator asks a slower one itself.
const relayPatience = 30 * time.Millisecond

// view is what a glance at a volume's directory, manifest and placement showed.
type view struct {
	began time.Time
	// dir is nil if the volume is not mounted, or could not be checked.
	dir      fs.FileInfo
	manifest volume.Manifest
	// unreadable is why the manifest is not known: Damaged or Unchecked. A missing one is known.
	unreadable *fleet.Refusal
	address    fleet.Address
	stable     string
	// placementErr is set if it is not known whether the member is placed here.
	placementErr error
	copy         copyNote
	// aside is the member that an override has set aside. It is looked for only until the generation opens.
	aside fleet.Identity
	// doubted is set if its member has accused the database.
	doubted bool
	// orphaned is set if it has no manifest, and may have a database.
	orphaned bool
	// logOwner is read only if it is unnamed.
	logOwner fleet.LogOwner
}

// unnamed reports whether the volume is known to have no manifest that says whose it is.
func (v view) unnamed() bool {
	return v.orphaned || v.unreadable != nil && v.unreadable.Reason == fleet.Damaged
}

func (v view) mounted() bool { return v.dir != nil || v.unreadable != nil }

// glance reads the volume's small files, without its lock. It hangs if the disk does.
func (a *agent) glance(s *slot) view {
	v := view{began: time.Now()}
	placed, err := a.placement(s.id)
	v.address, v.stable, v.placementErr = placed.Address, placed.Stable, err
	v.dir, v.manifest, v.unreadable = readMounted(s.dir)
	if v.dir != nil && v.unreadable == nil && v.manifest.Equal(volume.Manifest{}) {
		_, err := os.Stat(etcddir.DatabasePath(volume.DataDir(s.dir)))
		v.orphaned = !errors.Is(err, fs.ErrNotExist)
	}
	if v.unnamed() {
		if ids, err := walfile.Owner(volume.DataDir(s.dir)); err == nil {
			v.logOwner = fleet.LogOwner(ids)
		}
	}
	a.locked(func() { v.copy = s.view.copy })
	v.copy, v.doubted = noteCopy(s.dir, v.copy), volume.Doubted(s.dir)
	if id := v.manifest.Identity; v.copy.of(id.UID).opened < id.Generation() {
		_, was, _ := findAside(s.dir) // one that can't be read is not offered
		v.aside = was.Identity
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	old := s.view
	if v.began.Before(old.began) {
		return v
	}
	s.view = v
	if old.mounted() != v.mounted() || !old.manifest.Equal(v.manifest) {
		a.announce()
	}
	return v
}

// readMounted returns a volume's directory, which is nil if there is none, and its manifest.
func readMounted(path string) (dir fs.FileInfo, m volume.Manifest, _ *fleet.Refusal) {
	dir, err := os.Stat(path)
	if err == nil {
		var refusal *fleet.Refusal
		m, refusal = readManifest(path)
		if !m.Equal(volume.Manifest{}) || refusal != nil {
			return dir, m, refusal
		}
		// A volume that was detached between those two calls must not pass for a blank one.
		var again fs.FileInfo
		if again, err = os.Stat(path); err == nil && !os.SameFile(dir, again) {
			err = fmt.Errorf("%s was replaced while it was read", path)
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, m, nil
	} else if err != nil {
		return nil, m, unchecked(err)
	}
	return dir, m, nil
}

// readManifest returns the zero manifest for a volume that has none.
func readManifest(dir string) (volume.Manifest, *fleet.Refusal) {
	m, refusal := volume.Read(dir)
	if refusal != nil && refusal.Reason == fleet.Empty {
		return m, nil
	}
	return m, refusal
}

// placement returns the member's address, which is zero if it is not placed on this machine.
func (a *agent) placement(id fleet.VolumeID) (orchestrator.Placement, error) {
	var address orchestrator.Placement
	text, err := os.ReadFile(a.Machine.Placement(id))
	if errors.Is(err, fs.ErrNotExist) {
		return address, nil
	} else if err == nil {
		err = json.Unmarshal(text, &address)
	}
	if err != nil {
		return orchestrator.Placement{}, fmt.Errorf("the placement of %s: %w", id, err)
	}
	return address, nil
}

// glanceBriefly is a glance that gives up on a disk that hangs.
func (a *agent) glanceBriefly(ctx context.Context, s *slot) view {
	patience := lookPatience
	a.locked(func() {
		// A disk that is known to hang would otherwise slow every step of its cluster's recovery.
		if s.stuck() {
			patience /= 10
		}
	})
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	seen := make(chan view, 1)
	select {
	case s.glances <- struct{}{}:
		go func() {
			seen <- a.glance(s)
			<-s.glances
		}()
	case <-ctx.Done():
	}
	select {
	case v := <-seen:
		return v
	case <-ctx.Done():
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	v := s.view
	v.unreadable = fleet.Refuse(fleet.Unchecked, "the manifest of volume %s did not answer in %s", s.id, lookPatience)
	return v
}

func (a *agent) look(ctx context.Context, ref message.VolumeRef) (message.VolumeState, error) {
	s, release, err := a.use(ref.Volume)
	if err != nil {
		return message.VolumeState{}, err
	}
	defer release()
	v := a.glanceBriefly(ctx, s) // before the fault, which a rewrite clears before it changes the manifest
	state := message.VolumeState{
		Mounted: v.mounted(), Address: v.address, Fault: v.unreadable, Floors: a.floors.of(cmp.Or(ref.UID, v.manifest.Identity.UID)),
		Identity: v.manifest.Identity, Starts: v.manifest.Starts, SealedThrough: v.manifest.SealedThrough,
		Opened: v.copy.of(v.manifest.Identity.UID).opened, Mirrors: v.manifest.Mirrors.Merge(a.notes.of(v.manifest.Identity)),
		Aside: v.aside, LogOwner: v.logOwner,
	}
	if state.Fault == nil && v.orphaned { // it must not pass for blank
		state.Fault = fleet.Refuse(fleet.Damaged, "volume %s has data, but no manifest to say whose", s.id)
	}
	a.locked(func() {
		state.Running, state.Crashes, state.Scrubbing = s.running(), s.crashes, s.longScrub.awaited()
		if s.proc != nil {
			state.Tuning, state.Tenure = a.tuningOf(s.proc), s.wills.Tenure()
		}
		if state.Fault == nil && s.fault != nil {
			state.Fault = s.fault.refusal
		}
	})
	return state, nil
}

func (a *agent) lookBoth(ctx context.Context, id fleet.Identity) (both api.BothStates, err error) {
	if both.VolumeState, err = a.look(ctx, message.VolumeRef{UID: id.UID, Volume: id.Volume}); err != nil || !both.Running || both.Identity != id {
		return both, err
	}
	ctx, cancel := context.WithTimeout(ctx, relayPatience)
	defer cancel()
	if state, err := api.LookMember.Call(ctx, a.members, both.Address.Control, api.LookRequest{Identity: id}); err == nil {
		both.Member = &state
	}
	return both, nil
}

// inventory looks at every volume at once, so that those that hang cost one wait between them.
func (a *agent) inventory(ctx context.Context, _ rpc.None) (api.Inventory, error) {
	if err := a.scan(false); err != nil {
		return api.Inventory{}, err
	}
	all := api.Inventory{Machine: a.machine, Volumes: map[fleet.VolumeID]message.VolumeState{}, BackupBytesRead: backup.BytesRead()}
	var ids []fleet.VolumeID
	a.locked(func() { ids = slices.Collect(maps.Keys(a.slots)) })
	var looks sync.WaitGroup
	for _, id := range ids {
		looks.Go(func() {
			if state, err := a.look(ctx, message.VolumeRef{Volume: id}); err == nil && state.Mounted {
				a.locked(func() { all.Volumes[id] = state })
			}
		})
	}
	looks.Wait()
	return all, nil
}

func (s *slot) running() bool { return s.proc != nil || s.watch != nil }

// unchecked is the refusal for failed I/O, which says nothing about the data.
func unchecked(err error) *fleet.Refusal { return fleet.Refuse(fleet.Unchecked, "%v", err) }

// finding returns the refusal in err, or Unchecked if it has none. It is nil for no error.
func finding(err error) *fleet.Refusal {
	if refusal, ok := errors.AsType[*fleet.Refusal](err); ok || err == nil {
		return refusal
	}
	return unchecked(err)
}
