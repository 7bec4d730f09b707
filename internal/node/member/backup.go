package member

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"requorum/internal/core/diskshare"
	"requorum/internal/core/fleet"
	"requorum/internal/durable/budget"
	"requorum/internal/node/etcddb"
	"requorum/internal/node/pace"
	"requorum/internal/node/sums"
	"requorum/internal/wire/api"
)

// backUp is snapshot for an agent that passes the file straight on to the store, and so may read it for minutes.
func (m *member) backUp(ctx context.Context, id fleet.Identity, w http.ResponseWriter) error {
	snapshot, err := m.currentExport(ctx, id)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	db, err := etcddb.ReadCommit(datadir.ToBackendFileName(m.dataDir()), sums.FileOf(snapshot))
	if err != nil {
		return err
	}
	heading := api.BackupHeading{Applied: db.Applied, Revision: db.Revision, History: db.History, DatabaseBytes: snapshot.Size()}
	if json.NewEncoder(w).Encode(heading) != nil || http.NewResponseController(w).Flush() != nil {
		panic(http.ErrAbortHandler)
	}
	out := backupWriter{impatientWriter{w}, m, budget.Read(diskshare.Standing), m.room()}
	defer interruptWhen(ctx, w, out.outgrown)()
	return sendSnapshot(out, snapshot)
}

// backupWriter is standing work. It fails before the pages that it keeps from being used again cost the tenant its quota or its disk.
type backupWriter struct {
	impatientWriter
	m     *member
	paced *budget.Reading
	began fleet.Room
}

var errOutgrown = errors.New("the database has grown too much during its backup")

func (w backupWriter) Write(p []byte) (int, error) {
	w.paced.Pass(len(p))
	if w.outgrown() {
		return 0, errOutgrown
	}
	return w.impatientWriter.Write(p)
}

func (w backupWriter) outgrown() bool {
	grown := w.m.room().File - w.began.File
	return grown > mostGrowth(w.began) || grown > leastBulk && w.m.growth.stopped.Load()
}

func mostGrowth(began fleet.Room) int64 {
	if began.File > began.Quota { // its puts are refused already
		return began.Quota / quotaPart
	}
	return (began.Quota - began.File) / 2
}

// interruptWhen fails a write that is waiting for the store when the condition comes true. The handler must call stop.
func interruptWhen(ctx context.Context, w http.ResponseWriter, condition func() bool) (stop func()) {
	const lookEvery = 50 * time.Millisecond
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for pace.Sleep(ctx, lookEvery) {
			if condition() {
				_ = http.NewResponseController(w).SetWriteDeadline(time.Now()) // both protocols support it
			}
		}
	})
	return func() {
		cancel()
		watching.Wait()
	}
}
