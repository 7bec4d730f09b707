package ledger

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"requorum/internal/durable"
	"requorum/internal/node/etcddir"
)

// Replicas that run on after a takeover commit entries which nobody is shown, and which their successor lacks. To go on
// from its log when it has died, they must undo those. So each notes a point that every successor has (rule 19).

const (
	noteSettledEvery = 5 * time.Second
	// history is how long replaced values are kept at least. Floors replace themselves all the time.
	history = time.Minute
)

func (d directory) settled() string { return d.path("settled.json") }

func (d directory) readSettled() (etcddir.Point, error) {
	text, err := os.ReadFile(d.settled())
	if err != nil {
		return etcddir.Point{}, err
	}
	return decodeFile[etcddir.Point](d.settled(), text)
}

// keepSettling notes such points, and has the leader compact behind them. etcd's own compaction would pass the last one
// while the replicas are cut off.
func (c *confirmation) keepSettling(ctx context.Context) {
	var noted, old etcddir.Point
	for ok, aged := true, time.Now(); ok; ok = pause(ctx, min(noteSettledEvery, c.store.history)) {
		var err error
		noted, err = c.noteSettled(ctx, noted)
		if err == nil && (old.Revision == 0 || time.Since(aged) >= c.store.history) {
			err = c.compact(ctx, old)
			old, aged = noted, time.Now()
		}
		if err != nil && ctx.Err() == nil {
			slog.Debug("the ledger's history is kept for now", "error", err)
		}
	}
}

// noteSettled returns the point that the disk then has.
func (c *confirmation) noteSettled(ctx context.Context, last etcddir.Point) (etcddir.Point, error) {
	dir := c.store.replica.dir
	point, err := etcddir.ReadPoint(dir.data())
	if err != nil || point == last {
		return last, err
	}
	if err := c.store.held.awaitAnswer(ctx, c.server, int64(point.Revision), 0); err != nil {
		return last, err
	}
	text, err := encodeFile(point)
	if err == nil {
		err = durable.WriteFile(dir.settled(), text, 0o600)
	}
	if err != nil {
		return last, err
	}
	return point, nil
}

func (c *confirmation) compact(ctx context.Context, to etcddir.Point) error {
	if !leads(c.server) || int64(to.Revision) <= max(c.server.KV().FirstRev(), 0) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := c.server.Compact(ctx, &pb.CompactionRequest{Revision: int64(to.Revision)})
	if errors.Is(err, mvcc.ErrCompacted) { // by an earlier leader
		return nil
	}
	return err
}
