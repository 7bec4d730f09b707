// Package etcddir reads and rewrites an etcd data directory. It is the only code that knows etcd's
// format on disk.
//
// Reading uses pread and checks every length, because etcd's and bbolt's own readers panic, fault
// or wait for a lock, and one bad file must not take down an agent with its other members.
package etcddir

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"syscall"

	"go.etcd.io/etcd/server/v3/storage/wal"

	"requorum/internal/core/fleet"
)

const (
	// MaxLearners is for embed.Config. etcd checks it when it applies an entry, so it must be the
	// same on every member, and too large ever to reject one.
	MaxLearners = 1 << 20
	// SegmentBytes is the size of a log segment after UseSmallSegments.
	SegmentBytes = 4 << 20
)

// UseSmallSegments lowers the space that etcd preallocates for its log, from 128 MB a member. Call
// it once, before the process starts an etcd or rewrites a directory.
func UseSmallSegments() { wal.SegmentSizeBytes = SegmentBytes }

// IDs say whose log a directory holds.
type IDs struct {
	Cluster fleet.EtcdClusterID
	Member  fleet.MemberID
}

// IDsOf returns those of a fleet's member.
func IDsOf(id fleet.Identity) IDs { return IDs{id.EtcdCluster(), id.Member} }

// memberDir is the directory, inside a data directory, that holds all of etcd's files.
type memberDir string

const (
	memberName = "member"
	// sealedName is where Seal moves the member directory.
	sealedName = "member.sealed"
)

// locate finds the member directory, sealed or not.
func locate(dataDir string) memberDir {
	if IsSealed(dataDir) {
		return memberDir(filepath.Join(dataDir, sealedName))
	}
	return memberDir(filepath.Join(dataDir, memberName))
}

// IsSealed reports whether Seal has put a file in place of the member directory.
func IsSealed(dataDir string) bool {
	info, err := os.Stat(filepath.Join(dataDir, memberName))
	return err == nil && info.Mode().IsRegular()
}

func (m memberDir) wal() string  { return filepath.Join(string(m), "wal") }
func (m memberDir) snap() string { return filepath.Join(string(m), "snap") }
func (m memberDir) db() string   { return filepath.Join(m.snap(), "db") }

// incoming is a database that a leader sent, and that etcd has yet to move into place.
func (m memberDir) incoming(at fleet.Index) string {
	return filepath.Join(m.snap(), fmt.Sprintf("%016x.snap.db", uint64(at)))
}

// segmentName is a log file's name: its number, and the index that was next when it was begun.
type segmentName struct {
	seq   uint64
	first fleet.Index
}

const segmentFormat = "%016x-%016x.wal"

func (n segmentName) String() string { return fmt.Sprintf(segmentFormat, n.seq, uint64(n.first)) }

// LogFile is one file of a log. The next begins at entry Next, which is as high as can be for the last.
type LogFile struct {
	Path string
	Next fleet.Index
}

// LogFiles lists a data directory's, oldest first.
func LogFiles(dataDir string) (files []LogFile, _ error) {
	m := locate(dataDir)
	names, err := m.segments()
	for i, name := range names {
		if i > 0 {
			files[i-1].Next = name.first
		}
		files = append(files, LogFile{filepath.Join(m.wal(), name.String()), math.MaxUint64})
	}
	return files, err
}

// segments lists the log's files, oldest first.
func (m memberDir) segments() ([]segmentName, error) {
	files, err := os.ReadDir(m.wal())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var names []segmentName
	for _, f := range files {
		var n segmentName
		if _, err := fmt.Sscanf(f.Name(), segmentFormat, &n.seq, &n.first); err == nil && n.String() == f.Name() && f.Name() != logSealName {
			names = append(names, n)
		}
	}
	return names, nil
}

// openRegular opens a file to read. A pipe or device in its place would block or never end.
func openRegular(path string) (*os.File, int64, error) {
	f, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, 0, err
	}
	info, err := f.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("%s is not a regular file", path)
	}
	if err != nil {
		return nil, 0, errors.Join(err, f.Close())
	}
	return f, info.Size(), nil
}

// release closes a file that was only read, which can lose nothing.
func release(f *os.File) { _ = f.Close() }

func damaged(format string, args ...any) error { return fleet.Refuse(fleet.Damaged, format, args...) }

func isDamage(err error) bool { return fleet.ReasonOf(err) == fleet.Damaged }

func ignore(err, expected error) error {
	if errors.Is(err, expected) {
		return nil
	}
	return err
}
