// Package volume is what Requorum adds to an etcd data directory: a manifest that says whose data
// it is, a lock that shows who may write, and a seal.
//
// Every write goes through the volume's path, and nothing here creates that path, so a volume that
// is detached in the middle of a step takes no more writes from this machine.
package volume

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"requorum/internal/core/fleet"
)

const (
	maxManifestBytes = 4 << 10
	// paddedBytes is the size of a manifest that release ddde32ba may have overwritten in place.
	paddedBytes = 512
	// rereads is more than the writes that a member makes in a row: notes, a freeze and a carry.
	rereads = 4

	manifestName = "manifest.json"
	spareName    = ".manifest.spare"
	proofName    = ".proof"
	dataName     = "etcd"
)

// Manifest says whose data a volume holds. The zero value is a volume that has none.
// A new field needs no new format. Tag it omitzero, since an older program refuses a manifest that has it.
type Manifest struct {
	Identity fleet.Identity `json:"identity,omitzero"`
	Starts   fleet.Starts   `json:"starts"`
	// SealedThrough is the last generation that the volume must never run in again.
	SealedThrough fleet.Generation `json:"sealedThrough"`
	// Becoming is set during a rewrite. The IDs in the log say whether that took effect.
	Becoming fleet.Identity `json:"becoming,omitzero"`
	// Mirrors are Identity's. A start waits for each that is not released.
	Mirrors fleet.MirrorNotes `json:"mirrors,omitzero"`
}

// Equal reports whether two manifests say the same.
func (m Manifest) Equal(other Manifest) bool {
	return m.Identity == other.Identity && m.Starts == other.Starts && m.SealedThrough == other.SealedThrough &&
		m.Becoming == other.Becoming && m.Mirrors.Equal(other.Mirrors)
}

// DataDir is etcd's data directory inside a volume.
func DataDir(dir string) string { return filepath.Join(dir, dataName) }

// ManifestPath is the manifest's file inside a volume.
func ManifestPath(dir string) string { return filepath.Join(dir, manifestName) }

// Sealed reports whether the member on the volume may never run again.
func (m Manifest) Sealed() bool {
	return m.SealedThrough > 0 && m.SealedThrough >= m.Identity.Generation()
}

// Seal returns the manifest sealed through a generation. A seal never moves back.
func (m Manifest) Seal(through fleet.Generation) Manifest {
	m.SealedThrough = max(m.SealedThrough, through)
	return m
}

// Settle ends a rewrite, finished or not, given the member that the log names (zero for no log).
func (m Manifest) Settle(logOwner fleet.MemberID) Manifest {
	if logOwner != 0 && logOwner == m.Becoming.Member {
		m.Identity, m.Mirrors = m.Becoming, fleet.MirrorNotes{}
	}
	m.Becoming = fleet.Identity{}
	return m
}

// Admits returns why the member may not run on this volume, or nil if it may.
func (m Manifest) Admits(id fleet.Identity) *fleet.Refusal {
	switch {
	case m.Becoming != fleet.Identity{}:
		return fleet.Refuse(fleet.Busy, "volume %s is being rewritten", id.Volume)
	case m.Identity == fleet.Identity{}:
		return fleet.Refuse(fleet.Empty, "volume %s holds no member", id.Volume)
	case CarriesTo(id, m.Identity) || CarriesTo(m.Identity, id):
		return fleet.Refuse(fleet.Foreign, "volume %s holds member %s in generation %d, not %d", id.Volume, id.Member, m.Identity.Generation(), id.Generation())
	case m.Identity != id:
		return fleet.Refuse(fleet.Foreign, "volume %s should hold member %s of cluster %s, but holds member %s of cluster %s from volume %s",
			id.Volume, id.Member, id.UID, m.Identity.Member, m.Identity.UID, m.Identity.Volume)
	case m.Sealed():
		return fleet.Refuse(fleet.Sealed, "volume %s is sealed through generation %d", id.Volume, m.SealedThrough)
	}
	return nil
}

// Read returns a volume's manifest without its lock. It is refused as Empty if there is none, as
// Damaged if it is wrong, and as Unchecked if it could not be read.
func Read(dir string) (Manifest, *fleet.Refusal) {
	m, fault := readOnce(dir)
	// The file that was opened may be half overwritten, in its sector or as the spare.
	for n := 0; n < rereads && fault != nil && fault.Reason == fleet.Damaged; n++ {
		m, fault = readOnce(dir)
	}
	return m, fault
}

func readOnce(dir string) (Manifest, *fleet.Refusal) {
	f, err := os.Open(ManifestPath(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return Manifest{}, fleet.Refuse(fleet.Empty, "volume %s has no manifest", filepath.Base(dir))
	} else if err != nil {
		return Manifest{}, fleet.Refuse(fleet.Unchecked, "%v", err)
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, maxManifestBytes+1))
	if err != nil {
		return Manifest{}, fleet.Refuse(fleet.Unchecked, "%v", err)
	}
	return Parse(text)
}
