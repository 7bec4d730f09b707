package etcdhooks

import (
	_ "unsafe" // for linkname

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
)

// etcd boots from the last snapshot that its log has a mark of, and looks for that from the log's first file on.
// This is how it opens the files for that search, and for nothing else.
//
//go:linkname openForMarks go.etcd.io/etcd/server/v3/storage/wal.openWALFilesFn
var openForMarks func(lg *zap.Logger, dir string, names []string, first int, write bool) ([]fileutil.FileReader, []*fileutil.LockedFile, func() error, error)

// SkipOldLog has the search begin after so many of a log's files, if the others have a mark. Call it before NewServer,
// and only for a process with one server.
func SkipOldLog(dir string, files int) (undo func()) {
	was := openForMarks
	undo = func() { openForMarks = was }
	openForMarks = func(lg *zap.Logger, dir string, names []string, _ int, write bool) ([]fileutil.FileReader, []*fileutil.LockedFile, func() error, error) {
		return was(lg, dir, names, min(files, len(names)-1), write)
	}
	if marks, err := wal.ValidSnapshotEntries(zap.NewNop(), dir); err != nil || len(marks) == 0 {
		undo()
	}
	return undo
}
