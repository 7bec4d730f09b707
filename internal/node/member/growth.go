package member

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"requorum/internal/core/fleet"
	"requorum/internal/core/room"
	"requorum/internal/durable"
	"requorum/internal/node/member/peering"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

const (
	// Growth is also looked at whenever one freePart of the disk's free bytes has been written, so a burst can't outrun it.
	// leastBulk is the least that this may be, and is used while it is stopped: a tenant can end the alarm while this member is out of reach.
	freePart, leastBulk = 32, 256 << 10
)

// diskOf is replaced by tests.
var diskOf = durable.DiskOf

// growth keeps the database from filling a disk that other tenants share.
type growth struct {
	stopped atomic.Bool

	mu      sync.Mutex
	lately  room.Growth
	checked time.Time
	// logEnd is the last entry that the process began with. Any of those may raise the alarm.
	logEnd fleet.Index
}

// checkGrowth raises etcd's NOSPACE alarm if the database has taken more than its share of a short disk. watchRoom ends it.
func (m *member) checkGrowth(ctx context.Context) {
	disk := diskOf(m.dataDir())
	stopped := m.judgeGrowth(disk)
	bulk := min(m.Tuning.Quota()/quotaPart, commitBytes)
	if stopped {
		bulk = min(bulk, leastBulk)
	} else if disk.Size > 0 {
		bulk = min(bulk, max(disk.Free/freePart, leastBulk))
	}
	m.log.Load().bulk.Store(bulk)
	own := func(a *pb.AlarmMember) bool {
		return a.Alarm == pb.AlarmType_NOSPACE && a.MemberID == uint64(m.node.id())
	}
	if !stopped || slices.ContainsFunc(m.node.Alarms(), own) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	_, err := m.node.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: uint64(m.node.id()), Alarm: pb.AlarmType_NOSPACE})
	slog.Warn("the disk is short and this database has grown, so puts are refused", "free", disk.Free, "reserve", disk.Reserve(), "err", err)
}

func (m *member) judgeGrowth(disk room.Disk) (stopped bool) {
	g := &m.growth
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.logEnd == 0 {
		_, last, _ := m.log.Load().progress()
		g.logEnd = last.Index
	}
	replayed := fleet.Index(m.node.AppliedIndex()) >= g.logEnd
	db := m.room()
	self, found := m.node.membership().Find(m.node.id())
	switch {
	case !found || self.Learner: // a copy that arrives is no doing of the tenant's
		g.lately = room.GrowthFrom(db.File)
	case g.checked.IsZero() && m.node.alarmed(pb.AlarmType_NOSPACE): // a restart must not win it a new share
		g.lately = room.GrowthFrom(0)
	case g.checked.IsZero():
		g.lately = room.GrowthFrom(db.File)
	default:
		g.lately = g.lately.After(time.Since(g.checked), db.File, disk)
	}
	if found && !self.Learner && replayed {
		g.checked = time.Now()
	}
	stopped = g.lately.Stops(db.Used, disk) || g.stopped.Load() && !g.lately.Resumes(db.Used, disk)
	g.stopped.Store(stopped)
	return stopped
}

func (m *member) cramped(bytes int64) bool { return !diskOf(m.dataDir()).Takes(bytes, room.Choice) }

var askOutOfDisk = rpc.New[peering.Ref, bool]("peer/out-of-disk", pki.Member)

// outOfDiskWait leaves a call time to commit within etcdctl's default of 5 s.
const outOfDiskWait = 3 * time.Second

func (m *member) answerOutOfDisk(_ context.Context, ref peering.Ref) (bool, error) {
	if err := m.others.Expect(ref); err != nil {
		return false, err
	}
	return m.growth.stopped.Load(), nil
}

// isOutOfDisk reports whether a member says that it keeps its alarm raised for its disk's sake.
func (m *member) isOutOfDisk(ctx context.Context, id fleet.MemberID) bool {
	peer, found := m.node.membership().Find(id)
	if !found || id == m.node.id() {
		return found && m.growth.stopped.Load()
	}
	ctx, cancel := context.WithTimeout(ctx, outOfDiskWait)
	defer cancel()
	stopped, _ := askOutOfDisk.Call(ctx, m.others.Client, peering.Address(peer), peering.RefOf(m.node.identity(), id)) // the alarm of one that is dead may be ended
	return stopped
}
