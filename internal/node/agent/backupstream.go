package agent

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/node/backup"
	"requorum/internal/wire/api"
)

// errNoStream says that a copy on the machine's own disk may still do. The member may
// have found the store too slow for the rate of its writes.
var errNoStream = errors.New("the member did not stream its backup")

// streamBackup uploads a database as its member reads it, which takes no room and writes to no disk.
func (a *agent) streamBackup(ctx context.Context, p *process, store *backup.Store, to backup.Cluster, bytesPerSecond int64) (none fleet.Backup, _ error) {
	addCores(2) // its mirrors' saves must not wait for the hashing
	defer addCores(-2)
	stream, err := api.StreamBackup.Open(ctx, a.snapshots, p.Address.Control, p.Identity())
	if err != nil {
		return none, errors.Join(errNoStream, err)
	}
	defer stream.Close()
	at, source := time.Now(), &watchedReader{Reader: stream}
	file := bufio.NewReader(source)
	var heading api.BackupHeading
	line, err := file.ReadBytes('\n')
	if err != nil || json.Unmarshal(line, &heading) != nil {
		return none, errors.Join(errNoStream, err)
	}
	vouchers, err := a.vouchers(ctx, p)
	if err != nil {
		return none, err
	}
	of := fleet.Backup{At: at.UTC(), Applied: heading.Applied, Revision: heading.Revision, Bytes: heading.DatabaseBytes + sha256.Size}
	taken, err := store.PutStream(ctx, to, of, heading.History, vouchers, file, bytesPerSecond)
	if err != nil && source.failed.Load() {
		return none, errors.Join(errNoStream, err)
	}
	return taken, err
}

type watchedReader struct {
	io.Reader
	failed atomic.Bool
}

func (r *watchedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		r.failed.Store(true)
		err = errors.New(err.Error()) // a reader of whole blocks takes io.ErrUnexpectedEOF for the end
	}
	return n, err
}
