package ledger

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"sync"

	"github.com/gofrs/flock"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
)

// directory is a replica's own: a manifest, a lock and etcd's data.
type directory string

func (d directory) path(name string) string { return filepath.Join(string(d), name) }
func (d directory) data() string            { return d.path("etcd") }
func (d directory) manifest() string        { return d.path("replica.json") }

// staging is where the next data directory is made, and replaced is where the last one is kept.
func (d directory) staging() string  { return d.path("etcd.new") }
func (d directory) replaced() string { return d.path("etcd.old") }

// lock keeps every other operator and rescue out of the directory.
func (d directory) lock() (*flock.Flock, error) {
	lock := flock.New(d.path("lock"))
	held, err := lock.TryLock()
	if err == nil && !held {
		err = fleet.Refuse(fleet.Unsealed, "%s is in use: stop its operator first", d)
	}
	return lock, err
}

// install puts the staged data in place. Until the manifest names its member, it does not run.
func (d directory) install() error {
	if _, err := os.Stat(d.data()); err == nil {
		if err := errors.Join(os.RemoveAll(d.replaced()), os.Rename(d.data(), d.replaced())); err != nil {
			return err
		}
	}
	if err := os.Rename(d.staging(), d.data()); err != nil {
		return err
	}
	return durable.Sync(string(d))
}

func (d directory) read() (manifest, error) {
	text, err := os.ReadFile(d.manifest())
	if errors.Is(err, fs.ErrNotExist) {
		return manifest{}, fleet.Refuse(fleet.Empty, "%s holds no replica of the ledger", d)
	} else if err != nil {
		return manifest{}, err
	}
	return decodeFile[manifest](d.manifest(), text)
}

func (d directory) write(m manifest) error {
	text, err := encodeFile(m)
	if err != nil {
		return err
	}
	return durable.WriteFile(d.manifest(), text, 0o600)
}

// manifest is what a replica knows about itself and the others, apart from the ledger's log.
type manifest struct {
	// Fleet is empty until a version that knows of it has started the replica.
	Fleet    fleet.ID         `json:"fleet,omitempty"`
	Operator fleet.OperatorID `json:"operator"`
	Address  string           `json:"address"`
	Member   fleet.MemberID   `json:"member"`
	Starts   fleet.Starts     `json:"starts"`
	// Out is why this member must never run again.
	Out  *fleet.Refusal `json:"out,omitempty"`
	Seal seal           `json:"seal,omitzero"`
	// Heard has the floor that each other replica last gave of itself.
	Heard map[fleet.OperatorID]floor `json:"heard,omitempty"`
	// Unchecked has, for each replica that was absent at a start, the disk as it was at the first
	// such start. That replica's floor is checked against it when it is back.
	Unchecked map[fleet.OperatorID]claim `json:"unchecked,omitempty"`
	// Begins is set from just before a takeover or rebuild makes the data that generation's, until its epoch is on record.
	Begins fleet.Generation `json:"begins,omitzero"`
	// Inherits is the floor that such a takeover goes on from. The data must have it before the epoch begins.
	Inherits fleet.LedgerFloor `json:"inherits,omitzero"`
	// Founded is the version that a new fleet begins at. The first start of its ledger puts that on record.
	Founded fleet.Version `json:"founded,omitzero"`
	// Rescue is left by a rescue that used this disk. Unlike a seal, it is not passed on.
	Rescue *rescueNote `json:"rescue,omitempty"`
}

func (m manifest) sealed() bool { return m.Seal.Through >= m.Member.Generation() }

func (m manifest) clone() manifest {
	heard, unchecked := map[fleet.OperatorID]floor{}, map[fleet.OperatorID]claim{}
	maps.Copy(heard, m.Heard)
	maps.Copy(unchecked, m.Unchecked)
	m.Heard, m.Unchecked = heard, unchecked
	return m
}

// succeed returns the manifest of a new member in the same place.
func (m manifest) succeed(member fleet.MemberID) manifest {
	m.Member, m.Starts, m.Out, m.Unchecked, m.Rescue, m.Begins = member, 0, nil, nil, nil, 0
	m.Inherits = fleet.LedgerFloor{}
	m.Seal = m.Seal.merge(seal{Through: member.Generation() - 1})
	return m
}

// seal ends the ledger's generations up to Through. Replicas pass it on to each other.
type seal struct {
	Through fleet.Generation `json:"through"`
	// Distrust, if set, is why that generation may lack decisions, so that no rescue can revive it.
	Distrust string `json:"distrust,omitempty"`
}

func (s seal) merge(other seal) seal {
	if other.Through > s.Through || other.Through == s.Through && s.Distrust == "" {
		return other
	}
	return s
}

// notebook is a running replica's manifest, shared by its goroutines.
type notebook struct {
	dir    directory
	mu     sync.Mutex
	m      manifest
	closed bool
	// unsaved is set while m has a change that could not be written.
	unsaved bool
	// savedUnchecked is m.Unchecked as this run last wrote it. It does so before it has any floor to give.
	savedUnchecked map[fleet.OperatorID]claim
}

// close keeps a call that outlives the replica from writing to a directory that is no longer locked.
func (n *notebook) close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.closed = true
}

func (n *notebook) get() manifest {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.m.clone()
}

// checked reports whether the disk, too, has nothing left to check against a replica's floor. Until then
// that floor must not rise: the next start would check the old claim against it, and see a fork.
func (n *notebook) checked(peer fleet.OperatorID) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	_, inMemory := n.m.Unchecked[peer]
	_, onDisk := n.savedUnchecked[peer]
	return !inMemory && !onDisk
}

// update changes the manifest, and returns when that is durable. If the write fails the change still
// holds in memory, since most changes only take rights away. A replica that is no member writes
// nothing: the file that it could not use may be another's evidence.
func (n *notebook) update(change func(*manifest)) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.closed {
		return errClosed
	}
	before, next := n.m.clone(), n.m.clone()
	change(&next)
	n.m = next
	if next.Member == 0 || !n.unsaved && reflect.DeepEqual(before, next) {
		return nil
	}
	err := n.dir.write(next)
	n.unsaved = err != nil
	if err == nil {
		n.savedUnchecked = next.Unchecked
	}
	return err
}
