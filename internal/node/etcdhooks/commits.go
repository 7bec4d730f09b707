package etcdhooks

import (
	"io"
	"os"

	"go.etcd.io/etcd/server/v3/storage/backend"
)

// WritePagesWith is for a commit hook. bbolt then writes the commit's pages through what is made for its file, and syncs the file itself.
func WritePagesWith(b backend.Backend, writer func(*os.File) io.WriterAt) {
	tx, file := OpenBatch(b)
	*field[func([]byte, int64) (int, error)](tx.DB(), "ops", "writeAt") = writer(file).WriteAt
}
