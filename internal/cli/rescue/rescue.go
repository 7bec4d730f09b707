package rescue

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"requorum/internal/core/evidence"
	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/walfile"
)

// Request asks for a single-member data directory made from stopped ones.
type Request struct {
	Input
	// Out must not exist, or be empty.
	Out           string
	Name, PeerURL string
	// LossAccepted, if set, is a person's reason for going on even if blocked.
	LossAccepted string
}

// Rescue seals the directories and writes the new one, which the version of stock etcd that wrote
// them can start. After a refusal nothing has changed. After a kill it can be run again: Out is
// sealed until everything else is done. Once it has finished, it can't.
//
// The report is set whenever the directories were read.
func Rescue(r Request) (Report, error) {
	target := etcddir.Target{
		Kind: fleet.AsSource, Name: r.Name, PeerURL: r.PeerURL, Generation: 1,
		IDs: walfile.IDs{Cluster: fleet.EtcdClusterID(randomID()), Member: fleet.MemberID(randomID())},
	}
	out, err := r.check(target)
	if err != nil {
		return Report{}, err
	}
	successor := Successor{out, rand.Text()}
	if earlier := unfinished(out); earlier != nil {
		successor.Attempt = earlier.Attempt
	}
	e, err := Hold(r.Input, successor)
	if err != nil {
		return Report{}, err
	}
	defer e.Release()
	if e.Verdict != Safe {
		if err := e.mayLose(r.LossAccepted); err != nil {
			return e.Report, err
		}
		target.Origin.MinRevision = e.highest + evidence.RevisionLeap
		target.Origin.Committed, _ = e.material.Disk.Log.At(e.GuaranteedIndex)
	}
	target.Origin.Log = e.material.Disk.Log
	target.Generation = target.Origin.Log.Last.Term.Generation() + 1
	err = e.build(target, r.LossAccepted)
	return e.Report, err
}

func randomID() uint64 {
	var b [8]byte
	_, _ = rand.Read(b[:]) // it never fails
	return binary.BigEndian.Uint64(b[:]) | 1
}

// check returns the absolute path of the new directory.
func (r Request) check(target etcddir.Target) (string, error) {
	if strings.TrimSpace(r.Name) == "" || r.Out == "" {
		return "", fleet.Refuse(fleet.Invalid, "the new member needs a name and a directory")
	}
	if err := target.Check(); err != nil {
		return "", err
	}
	out, err := filepath.Abs(r.Out)
	if err != nil {
		return "", err
	}
	info, err := os.Stat(out)
	if errors.Is(err, fs.ErrNotExist) {
		return out, nil
	} else if err != nil {
		return "", err
	}
	if slices.ContainsFunc(r.Dirs, func(dir string) bool {
		place, _ := etcddir.Find(dir, "") // a path that leads nowhere is reported later
		other, _ := os.Stat(place.Root())
		return os.SameFile(info, other)
	}) {
		return "", fleet.Refuse(fleet.Invalid, "%s is one of the directories to rescue: the new one goes elsewhere", r.Out)
	}
	if unfinished(out) != nil {
		return out, nil
	}
	return out, checkEmpty(out)
}

// mayLose refuses to go on while blocked, unless a person has accepted it knowing all there is to know.
func (e *Evidence) mayLose(accepted string) error {
	if strings.TrimSpace(accepted) == "" || e.source == nil {
		return e.Refusal()
	}
	return e.overlooked()
}
