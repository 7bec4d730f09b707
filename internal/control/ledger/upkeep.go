package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"golang.org/x/sys/unix"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/sums"
	"requorum/internal/node/walfile"
)

// A replica's care of its own database and disk.

const (
	upkeepEvery = time.Second
	// The records are read once and cached, so only a scrub finds damage while the other replicas can mend it.
	scrubEvery = time.Hour
	// leastFree is what etcd needs to start: it ends the process if it can't make its log's next file.
	leastFree = 4 * walfile.SegmentBytes
)

// giveUp ends the process from inside the read that met damage, so that nothing is done on the strength
// of it. The next start reads the whole database, and has the replica replaced if the damage is there.
func giveUp(damage error) {
	slog.Error("the ledger's replica can't trust its database", "why", damage)
	os.Exit(1)
}

// writable says why the replica can't write to its disk, or is nil.
func (r *replica) writable() error {
	var disk unix.Statfs_t
	if err := unix.Statfs(string(r.dir), &disk); err != nil {
		return fmt.Errorf("can't write to its disk: %w", err)
	}
	if free := disk.Bavail * uint64(disk.Bsize); free < leastFree {
		return fmt.Errorf("does not run because its disk is full: %s has %d MiB free, and needs %d", r.dir, free>>20, leastFree>>20)
	}
	if err := r.notes.update(func(*manifest) {}); err != nil { // which writes any change that is unsaved
		return fmt.Errorf("can't write to its disk: %w", err)
	}
	return nil
}

func (r *replica) keepUp(ctx context.Context, server *etcdserver.EtcdServer, db *sums.Guard) {
	// etcd is about to record its version, which fails in a new database that has had no commit.
	select {
	case <-server.ReadyNotify():
		server.Backend().ForceCommit()
	case <-ctx.Done():
	}
	for scrubbed := time.Now(); pause(ctx, upkeepEvery); {
		if err := r.makeRoom(ctx, server, db); err != nil && ctx.Err() == nil {
			slog.Error("the ledger is at its quota, and could not make room", "operator", r.self, "error", err)
			pause(ctx, callTimeout)
		}
		if time.Since(scrubbed) > scrubEvery {
			scrubbed = time.Now()
			_ = db.Backend().Scrub(ctx) // it fails only if ctx ends, and gives up on damage
		}
	}
}

// makeRoom lets writes go on after the quota was reached, if replaced values are what filled it. A replica
// that still lacks room raises the alarm again at its next write.
func (r *replica) makeRoom(ctx context.Context, server *etcdserver.EtcdServer, db *sums.Guard) error {
	room := func() fleet.Room {
		return fleet.Room{File: db.Backend().Size(), Used: db.Backend().SizeInUse(), Quota: r.quota}
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if !room().Ample() {
		// Another replica may have asked first.
		if _, err := server.Compact(ctx, &pb.CompactionRequest{Revision: server.KV().Rev(), Physical: true}); err != nil && !errors.Is(err, mvcc.ErrCompacted) {
			return err
		}
		if err := server.Defragment(); err != nil {
			return err
		}
		slog.Warn("the ledger came near its quota, and was compacted", "operator", r.self, "bytes", room().File, "quota", r.quota)
	}
	if now := room(); !now.Ample() {
		return fmt.Errorf("it holds %d of %d bytes", now.File, now.Quota)
	}
	for _, alarm := range overQuota(server) {
		if _, err := server.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, Alarm: alarm.Alarm, MemberID: alarm.MemberID}); err != nil {
			return err
		}
	}
	return nil
}

func overQuota(server *etcdserver.EtcdServer) (alarms []*pb.AlarmMember) {
	for _, alarm := range server.Alarms() {
		if alarm.Alarm == pb.AlarmType_NOSPACE {
			alarms = append(alarms, alarm)
		}
	}
	return alarms
}

// trouble says what is wrong with a replica that runs, or is empty.
func (r *replica) trouble(server *etcdserver.EtcdServer) string {
	if len(overQuota(server)) > 0 {
		return fmt.Sprintf("takes no write: the ledger is at its quota of %d MiB", r.quota>>20)
	}
	if wait := r.waiting(); wait != nil {
		return wait.String()
	}
	return ""
}

// remains returns what a rebuild can use of the replica's disk, or nil. Even an old disk, or the part of
// its log before the damage, has specs and certificates that no volume has. Another fleet's are of no
// use, and in a database that fails its sums nobody can say which record is wrong.
func (r *replica) remains(scrub bool) (*fleet.Disk, error) {
	disk, err := etcddir.Read(r.dir.data())
	if disk == nil || disk.Log.Last.Index == 0 || r.holdsAnotherFleet() {
		return nil, unlessFinding(err)
	}
	if scrub {
		if err := etcddir.Scrub(r.dir.data()); err != nil {
			return nil, unlessFinding(err)
		}
	}
	return disk, nil
}

// unlessFinding drops an error that says what is wrong with the data, and keeps a failure to read it.
func unlessFinding(err error) error {
	if fleet.ReasonOf(err) != "" {
		return nil
	}
	return err
}
