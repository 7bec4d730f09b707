package rescue

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/durable"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/walfile"
)

// recordName is the copy of the note in a rescued directory.
const recordName = "rescue.json"

// unfinished returns the note of a rescue that began to write to out, and did not publish it. Only
// that shows that no etcd has run on the result: a path that is empty or gone may have been a live member.
func unfinished(out string) *Note {
	var note *Note
	if etcddir.IsReserved(out) {
		note, _ = readNote(etcddir.Place{Dir: out}) // what can't be read is not carried on
	} else if etcddir.IsUnpublished(out) {
		note = readRecord(out)
	}
	if note == nil || note.Successor != out {
		return nil
	}
	return note
}

// readRecord returns nil if out has none that can be read.
func readRecord(out string) *Note {
	text, _ := os.ReadFile(filepath.Join(out, recordName))
	note, _ := parseNote(text, out)
	return note
}

func checkEmpty(out string) error {
	if etcddir.IsEmpty(out) {
		return nil
	}
	if record := readRecord(out); record != nil && !walfile.IsSealed(out) {
		return fleet.Refuse(fleet.Invalid, "%s is not an empty directory: it has the complete result of the rescue at %s, for etcd to start on", out, record.At.Format(time.RFC3339))
	}
	return fleet.Refuse(fleet.Invalid, "%s exists, and is not an empty directory", out)
}

// reserve keeps etcd and other rescues out of the new directory. Either may have come there while the
// old ones were read.
func (e *Evidence) reserve(dir *os.File, note []byte) error {
	out := dir.Name()
	// Some network file systems lock no directory. The check below still holds there.
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return fleet.Refuse(fleet.Busy, "another rescue is writing to %s", out)
	}
	if earlier := unfinished(out); earlier == nil || earlier.Attempt != e.successor.Attempt {
		if !etcddir.IsEmpty(out) || e.resumes() {
			return fleet.Refuse(fleet.Busy, "an etcd or another rescue has used %s since this one began: stop it, and empty that directory or choose another", out)
		}
	}
	return etcddir.Reserve(out, note)
}

// resumes reports whether an old directory has a seal, which Hold found to be this attempt's.
func (e *Evidence) resumes() bool {
	for _, f := range e.findings {
		if f.info == nil {
			continue
		}
		if note, err := f.place.Note(); note != nil || err != nil {
			return true
		}
	}
	return false
}

// build does the part that may run out of space before it touches the old directories.
func (e *Evidence) build(target etcddir.Target, lossAccepted string) error {
	out := e.successor.Name
	_, err := os.Stat(out)
	made, note, record := err != nil, e.note(lossAccepted, ""), filepath.Join(out, recordName)
	if err := os.MkdirAll(out, 0o700); err != nil {
		return err
	}
	dir, err := os.Open(out)
	if err != nil {
		return err
	}
	defer func() { _, _ = unix.Flock(int(dir.Fd()), unix.LOCK_UN), dir.Close() }()
	if err := e.reserve(dir, note); err != nil {
		return err
	}
	for _, step := range []func() error{
		func() error { return e.material.Stage(out, target, e.GuaranteedIndex) },
		func() error { return durable.WriteFile(record, note, 0o600) },
		func() error { return e.Seal(lossAccepted) },
	} {
		if err := step(); err != nil {
			// The next try needs the seal of out to carry on with old directories that are sealed already.
			_, _ = etcddir.Discard(out), os.Remove(record)
			if !e.resumes() && etcddir.Unseal(out) == nil && made {
				_ = os.Remove(out)
			}
			return err
		}
	}
	return etcddir.Publish(out)
}
