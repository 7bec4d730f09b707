package rescue

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/user"
	"slices"
	"time"

	"requorum/internal/etcddir"
	"requorum/internal/fleet"
)

const noteVersion = 1

// Note records a rescue or an import. It is the seal of each old directory, and a rescue leaves a
// copy in the new one.
type Note struct {
	Version int    `json:"version"`
	Help    string `json:"help"`
	// Successor is where the data went: an absolute path, or a cluster of a fleet.
	Successor string    `json:"successor"`
	By        string    `json:"by"`
	At        time.Time `json:"at"`
	// LossAccepted is the reason that was given for going on while blocked.
	LossAccepted string `json:"lossAccepted,omitempty"`
	Report       Report `json:"report"`
}

func (e *Evidence) note(successor, lossAccepted string) []byte {
	n := Note{
		Version: noteVersion, Successor: successor, By: fmt.Sprint("uid ", os.Getuid()), At: time.Now().UTC(), Report: e.Report,
		Help: "Written by requorum. A file named `member` keeps etcd from starting here; `requorum unseal DIR` undoes that.",
	}
	if u, err := user.Current(); err == nil {
		n.By = u.Username
	}
	if e.Verdict != Safe {
		n.LossAccepted = lossAccepted
	}
	text, _ := json.MarshalIndent(n, "", "  ") // it has only strings, numbers and a time
	return append(text, '\n')
}

// readNote returns nil for a directory that is not sealed.
func readNote(dir string) (*Note, error) {
	if !etcddir.IsSealed(dir) {
		return nil, nil
	}
	text, err := etcddir.SealNote(dir)
	if err != nil {
		return nil, err
	}
	var n Note
	if json.Unmarshal(text, &n) != nil || n.Version == 0 {
		return nil, fleet.Refuse(fleet.Invalid, "%s has a file named member that requorum did not write", dir)
	}
	if n.Version > noteVersion {
		return nil, fleet.Refuse(fleet.Invalid, "the seal of %s has format %d, and this requorum reads format %d", dir, n.Version, noteVersion)
	}
	return &n, nil
}

// Hold reads the directories and keeps etcd and other rescues out of them until Release. It refuses
// if one is in use, or has a successor other than this one: a second would take writes beside the first.
func Hold(paths []string, successor string) (*Evidence, error) {
	e, err := gather(paths, etcddir.Lock)
	if err != nil {
		return nil, err
	}
	for _, f := range e.findings {
		note, err := readNote(f.path)
		switch {
		case f.inUse:
			err = fleet.Refuse(fleet.Busy, "%s is in use: stop its etcd first", f.path)
		case note != nil && note.Successor != successor:
			err = fleet.Refuse(fleet.Sealed, "%s was sealed at %s, and its data went to %s. To give that up, with any writes since, run `requorum unseal` on the directories",
				f.path, note.At.Format(time.RFC3339), note.Successor)
		}
		if err != nil {
			e.Release()
			return nil, err
		}
	}
	return e, nil
}

// Refusal is nil for a safe verdict.
func (r Report) Refusal() error {
	if r.Verdict == Safe {
		return nil
	}
	return fleet.Refuse(fleet.OutOfReach, "a recovery could lose acknowledged writes: %s", r.Why)
}

// Seal seals every directory of the cluster, or none. That includes empty ones, where etcd would
// start a new cluster under the old ID.
func (e *Evidence) Seal(successor, lossAccepted string) error {
	note := e.note(successor, lossAccepted)
	for _, f := range e.findings {
		if f.info == nil || !e.ours(f) || !etcddir.IsDataDir(f.path) {
			continue
		}
		if !etcddir.IsSealed(f.path) {
			e.sealed = append(e.sealed, f.path)
		}
		if err := etcddir.Seal(f.path, note); err != nil {
			return errors.Join(fmt.Errorf("seal %s: %w", f.path, err), e.UndoSeal())
		}
	}
	return nil
}

// UndoSeal unseals what Seal sealed. It is for when the successor certainly does not exist.
func (e *Evidence) UndoSeal() (err error) {
	for _, dir := range slices.Backward(e.sealed) {
		if etcddir.IsSealed(dir) {
			err = errors.Join(err, etcddir.Unseal(dir))
		}
	}
	return err
}

// WriteSnapshot writes a snapshot file with the source's whole log applied.
func (e *Evidence) WriteSnapshot(path string) error {
	if err := e.Refusal(); err != nil {
		return err
	}
	return etcddir.WriteSnapshot(e.Source, e.source.disk.Log.Last, path)
}

// Unsealed is a directory that etcd can start on again.
type Unsealed struct {
	Path string `json:"path"`
	// Successor is empty if it was not sealed.
	Successor string `json:"successor"`
}

// Unseal puts directories back as they were. It refuses while their successor is running here.
func Unseal(paths []string) ([]Unsealed, error) {
	var done []Unsealed
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || !info.IsDir() {
			return nil, fleet.Refuse(fleet.NotFound, "%s is not a directory", path)
		}
		note, err := readNote(path)
		if err != nil {
			return nil, err
		}
		if done = append(done, Unsealed{Path: path}); note == nil {
			continue
		}
		done[len(done)-1].Successor = note.Successor
		if unlock, err := etcddir.LockToRead(note.Successor); err == nil {
			unlock()
		} else if fleet.ReasonOf(err) == fleet.Busy {
			return nil, fleet.Refuse(fleet.Busy, "the data of %s went to %s, which is running: stop it first, or both would take writes", path, note.Successor)
		}
	}
	for _, d := range done {
		if err := etcddir.Unseal(d.Path); err != nil {
			return nil, err
		}
	}
	return done, nil
}
