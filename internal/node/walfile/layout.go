// Package walfile reads etcd's log files, and knows where each file lies in a data directory.
//
// It uses pread and checks every length, because etcd's own readers panic or wait for a lock, and one
// bad file must not take down an agent with its other members.
package walfile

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
// it before the process starts an etcd or rewrites a directory. Later calls write nothing.
func UseSmallSegments() {
	if wal.SegmentSizeBytes != SegmentBytes {
		wal.SegmentSizeBytes = SegmentBytes
	}
}

// IDs say whose log a directory holds.
type IDs struct {
	Cluster fleet.EtcdClusterID
	Member  fleet.MemberID
}

// IDsOf returns those of a fleet's member.
func IDsOf(id fleet.Identity) IDs { return IDs{id.EtcdCluster(), id.Member} }

// Dir is the directory, inside a data directory, that holds all of etcd's files.
type Dir string

const (
	MemberName = "member"
	// SealedName is where Seal moves the member directory.
	SealedName = "member.sealed"
)

// Locate finds the member directory, sealed or not.
func Locate(dataDir string) Dir {
	if IsSealed(dataDir) {
		return Dir(filepath.Join(dataDir, SealedName))
	}
	return Dir(filepath.Join(dataDir, MemberName))
}

// IsSealed reports whether Seal has put a file in place of the member directory.
func IsSealed(dataDir string) bool {
	info, err := os.Stat(filepath.Join(dataDir, MemberName))
	return err == nil && info.Mode().IsRegular()
}

// WAL is the log's directory, Snap that of the snapshots, and DB the database.
func (m Dir) WAL() string  { return filepath.Join(string(m), "wal") }
func (m Dir) Snap() string { return filepath.Join(string(m), "snap") }
func (m Dir) DB() string   { return filepath.Join(m.Snap(), "db") }

// Index is the directory of the database's index of keys. It is only a cache, and etcd does not look there.
func (m Dir) Index() string { return filepath.Join(string(m), "index") }

// Incoming is a database that a leader sent, and that etcd has yet to move into place.
func (m Dir) Incoming(at fleet.Index) string {
	return filepath.Join(m.Snap(), fmt.Sprintf("%016x.snap.db", uint64(at)))
}

// SegmentName is a log file's name: its number, and the index that was next when it was begun.
type SegmentName struct {
	seq   uint64
	First fleet.Index
}

const segmentFormat = "%016x-%016x.wal"

func (n SegmentName) String() string { return fmt.Sprintf(segmentFormat, n.seq, uint64(n.First)) }

// LogFile is one file of a log. The next begins at entry Next, which is as high as can be for the last.
type LogFile struct {
	Path string
	Next fleet.Index
}

// LogFiles lists a data directory's, oldest first.
func LogFiles(dataDir string) (files []LogFile, _ error) {
	m := Locate(dataDir)
	names, err := m.Segments()
	for i, name := range names {
		if i > 0 {
			files[i-1].Next = name.First
		}
		files = append(files, LogFile{filepath.Join(m.WAL(), name.String()), math.MaxUint64})
	}
	return files, err
}

// Segments lists the log's files, oldest first.
func (m Dir) Segments() ([]SegmentName, error) {
	files, err := os.ReadDir(m.WAL())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var names []SegmentName
	for _, f := range files {
		var n SegmentName
		if _, err := fmt.Sscanf(f.Name(), segmentFormat, &n.seq, &n.First); err == nil && n.String() == f.Name() && f.Name() != LogSealName {
			names = append(names, n)
		}
	}
	return names, nil
}

// OpenRegular opens a file to read. A pipe or device in its place would block or never end.
func OpenRegular(path string) (*os.File, int64, error) {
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

// Release closes a file that was only read, which can lose nothing.
func Release(f *os.File) { _ = f.Close() }

// LogSealName is a directory among a log's files. etcd takes it for the newest of them, and can't
// open it. It works wherever the log is, even at a mount point or behind a link.
const LogSealName = "ffffffffffffffff-ffffffffffffffff.wal"
