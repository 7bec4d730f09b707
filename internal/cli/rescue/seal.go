package rescue

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/user"
	"slices"
	"strings"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
)

const noteVersion = 1

// Successor is where the data of sealed directories goes.
type Successor struct {
	// Name is an absolute path, or a cluster of a fleet.
	Name string
	// Attempt tells a rerun of an unfinished rescue or import from a second one to the same name.
	Attempt string
}

// Note records a rescue or an import. It is the seal of each old directory, and a rescue leaves a
// copy in the new one.
type Note struct {
	Version int    `json:"version"`
	Help    string `json:"help"`
	// Successor is where the data went: an absolute path, or a cluster of a fleet.
	Successor string `json:"successor"`
	// Attempt is the only one that may carry on with this seal.
	Attempt string    `json:"attempt,omitempty"`
	By      string    `json:"by"`
	At      time.Time `json:"at"`
	// LossAccepted is the reason that was given for going on while blocked.
	LossAccepted string `json:"lossAccepted,omitempty"`
	// WALDir is where this directory's log is, if it is kept apart.
	WALDir string `json:"walDir,omitempty"`
	Report Report `json:"report"`
}

func (e *Evidence) note(lossAccepted, walDir string) []byte {
	n := Note{
		Version: noteVersion, Successor: e.successor.Name, Attempt: e.successor.Attempt,
		By: fmt.Sprint("uid ", os.Getuid()), At: time.Now().UTC(), WALDir: walDir, Report: e.Report,
		Help: "Written by requorum. This keeps etcd from starting here; `requorum unseal DIR` undoes that.",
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
func readNote(p etcddir.Place) (*Note, error) {
	text, err := p.Note()
	if text == nil || err != nil {
		return nil, err
	}
	return parseNote(text, p.Root())
}

func parseNote(text []byte, dir string) (*Note, error) {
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
func Hold(in Input, successor Successor) (*Evidence, error) {
	e, err := gather(in, true)
	if err != nil {
		return nil, err
	}
	e.successor = successor
	for _, f := range e.findings {
		if f.info == nil {
			continue
		}
		note, err := readNote(f.place)
		switch {
		case f.inUse:
			err = fleet.Refuse(fleet.Busy, "%s is in use: stop its etcd first", f.path)
		case note != nil && (Successor{note.Successor, note.Attempt}) != successor:
			err = fleet.Refuse(fleet.Sealed, "%s was sealed at %s, and its data went to %s. To give that up, with any writes since, run `requorum unseal` on the directories",
				f.path, note.At.Format(time.RFC3339), note.Successor)
		case err == nil && e.ours(f) && e.source != nil:
			if denied := f.place.CanSeal(); denied != nil && !errors.Is(denied, etcddir.ErrReadOnly) {
				err = fleet.Refuse(fleet.Invalid, "%v", denied)
			}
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
	why := r.Why
	for _, v := range r.Volumes {
		if !v.Counts {
			why += fmt.Sprintf("; %s does not count (%s)", v.Path, v.Reason)
		}
	}
	return fleet.Refuse(fleet.OutOfReach, "a recovery could lose acknowledged writes: %s", why)
}

// Seal seals every directory of the cluster that can be written to, or none. That includes empty
// ones, where etcd would start a new cluster under the old ID. The report then says what it left.
func (e *Evidence) Seal(lossAccepted string) error {
	var sealed, left []string
	for _, f := range e.findings {
		switch {
		case f.is(fleet.Duplicate) && f.info == nil:
		case f.info == nil, !e.ours(f):
			left = append(left, fmt.Sprintf("%s: %s", f.path, f.problem.Detail))
		case f.place.CanSeal() != nil:
			left = append(left, f.path+": it is read-only")
		default:
			if before, _ := f.place.Note(); before == nil { // Hold has read it
				e.sealed = append(e.sealed, f.place)
			}
			if err := f.seal(e.note(lossAccepted, f.place.WAL)); err != nil {
				return errors.Join(fmt.Errorf("seal %s: %w", f.path, err), e.UndoSeal())
			}
			sealed = append(sealed, f.path)
			if f.NoLog {
				left = append(left, fmt.Sprintf("the log of %s, if it is kept elsewhere", f.path))
			}
		}
	}
	for _, m := range e.members {
		line := fmt.Sprintf("member %s at %s: no directory with its data was given", m.ID, strings.Join(m.URLs, ","))
		if !slices.Contains(left, line) && !slices.ContainsFunc(e.readable(), func(f *finding) bool { return f.Disk.Member == m.ID }) {
			left = append(left, line)
		}
	}
	e.Sealed, e.NotSealed = sealed, left
	return nil
}

// seal refuses if an etcd has begun in a directory that was empty, and so had no database to lock.
func (f *finding) seal(note []byte) error {
	if err := f.place.Seal(note); err != nil || !f.is(fleet.Empty) {
		return err
	}
	again, err := f.place.Open(false)
	again.Close()
	if fleet.ReasonOf(err) != fleet.Empty {
		return fleet.Refuse(fleet.Busy, "it is no longer empty: stop its etcd first")
	}
	return nil
}

// Finish ends the attempt, so that nothing can carry on with its seals. It is for a successor that does
// not keep the attempt itself.
func (e *Evidence) Finish() (err error) {
	e.successor.Attempt = ""
	for _, f := range e.findings {
		if slices.Contains(e.Sealed, f.path) && f.info != nil {
			err = errors.Join(err, f.place.ReplaceNote(e.note("", f.place.WAL)))
		}
	}
	return err
}

// UndoSeal unseals what Seal sealed. It is for when the successor certainly does not exist.
func (e *Evidence) UndoSeal() (err error) {
	for _, place := range slices.Backward(e.sealed) {
		if note, _ := place.Note(); note != nil {
			err = errors.Join(err, place.Unseal())
		}
	}
	return err
}

// WriteSnapshot writes a snapshot file with the source's whole log applied.
func (e *Evidence) WriteSnapshot(path string) error {
	if err := e.Refusal(); err != nil {
		return err
	}
	return e.material.WriteSnapshot(path)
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
	var places []etcddir.Place
	for _, path := range paths {
		place, err := etcddir.Find(path, "")
		if fleet.ReasonOf(err) == fleet.Empty {
			return nil, fleet.Refuse(fleet.NotFound, "%s: %s", path, asProblem(err).Detail)
		} else if err != nil {
			return nil, err
		}
		note, err := readNote(place)
		if err != nil {
			return nil, err
		}
		done, places = append(done, Unsealed{Path: path}), append(places, place)
		if note == nil {
			continue
		}
		done[len(done)-1].Successor = note.Successor
		if !place.OnlyLog() {
			places[len(places)-1].WAL = note.WALDir
		}
		if running := runningSuccessor(note); running != "" {
			return nil, fleet.Refuse(fleet.Busy, "the data of %s went to %s, which is running: stop it first, or both would take writes", path, running)
		}
	}
	for _, place := range places {
		if err := place.Unseal(); err != nil {
			return nil, err
		}
	}
	return done, nil
}

// runningSuccessor follows the data from rescue to rescue, and returns a directory that is in use.
func runningSuccessor(note *Note) string {
	for seen := map[string]bool{}; note != nil && !seen[note.Successor]; {
		dir := note.Successor
		if unlock, err := etcddir.LockToRead(dir); err == nil {
			unlock()
		} else if fleet.ReasonOf(err) == fleet.Busy {
			return dir
		}
		seen[dir] = true
		note, _ = readNote(etcddir.Place{Dir: dir}) // a successor elsewhere can't be followed
	}
	return ""
}
