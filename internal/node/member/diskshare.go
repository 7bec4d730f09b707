package member

import (
	"context"
	"io"
	"os"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/diskshare"
	"requorum/internal/durable"
	"requorum/internal/durable/budget"
)

// A tenant's write reaches the disk of every member and keeper, and any of those may be short. A member can't simply save
// more slowly, since its Raft loop would stand still and its batches would only grow. So every save goes at once, and the
// writes are held back where they enter the log. Each keeper tells its member what share it has, each follower tells
// the leader the smallest that it knows, and the leader lets proposals pass at the smallest of all.

const (
	// A member writes each entry twice, to its log and to its database. A keeper writes it once.
	timesWritten = 2
	// The database is committed after commitBytes of entries. Smaller commits would cost the disk more, since each writes
	// the last leaf again, and that holds up to four rows however large they are.
	commitBytes = 8 << 20
)

// diskShare is the tenant's part of the disks that its writes reach.
type diskShare struct {
	account   *budget.Account
	turnstile budget.Turnstile
}

// open must be called before the member boots.
func (s *diskShare) open() {
	s.account = budget.Open(diskshare.Tenant)
	s.turnstile.Own = s.account
}

// admit holds a proposal at the leader.
func (s *diskShare) admit(ctx context.Context, data []byte) error {
	return s.turnstile.Pass(ctx, diskshare.Cost(timesWritten*len(data)))
}

func (s *diskShare) hearKeeper(share diskshare.Rate) { s.turnstile.Hear(timesWritten * share) }

// tellLeader puts the share in a field that neither Raft nor an earlier release reads in an acknowledgement.
func (s *diskShare) tellLeader(messages []*raftpb.Message) {
	for _, m := range messages {
		if m.GetType() == raftpb.MsgAppResp {
			if share := s.turnstile.Share(); share > 0 {
				m.Vote = new(uint64(share))
			}
		}
	}
}

func (s *diskShare) hearFollower(m *raftpb.Message) {
	if m.GetType() == raftpb.MsgAppResp {
		s.turnstile.Hear(diskshare.Rate(m.GetVote()))
	}
}

// writePages is for one commit of the database. A frozen member's does not wait for its share, since a recovery waits for that commit.
func (p *raftPort) writePages(f *os.File) io.WriterAt {
	return durable.NewPages(f, func(c diskshare.Cost) {
		if p.frozen() {
			p.share.account.Charge(c)
		} else {
			p.share.account.Commit(c)
		}
	})
}

// metric shows why a bulk writer is being slowed.
func (s *diskShare) metric() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "requorum_member_disk_share_bytes_per_second", Help: "The tenant's smallest share of any disk that this member knows of, or 0 if none has a limit.",
	}, func() float64 { return float64(s.turnstile.Share()) })
}

// counted makes the small synced write that a read needs count in the machine's budget.
func (s *diskShare) counted(touch func() error) func() error {
	return func() error { return s.account.Sync(0, touch) }
}

// save runs a save of the log, and counts it in the machine's budget.
func (s *diskShare) save(entries []*raftpb.Entry, write func() error) error {
	if len(entries) == 0 { // which is synced only in an election
		return write()
	}
	return s.account.Sync(dataBytes(entries), write)
}

func dataBytes(entries []*raftpb.Entry) (sum int64) {
	for _, e := range entries {
		sum += int64(len(e.GetData()))
	}
	return sum
}

func classOfCopy(urgent bool) diskshare.Class {
	if urgent {
		return diskshare.Urgent
	}
	return diskshare.Awaited
}

// paceSweeps returns the pace of compactions. They are standing work, unless the tenant is waiting for the room that they make.
func (m *member) paceSweeps() func(diskshare.Cost) {
	standing, awaited := budget.Open(diskshare.Standing), budget.Open(diskshare.Awaited)
	return func(c diskshare.Cost) {
		if m.isBooted() && (m.upkeep.tight.Load() || m.node.alarmed(pb.AlarmType_NOSPACE)) {
			awaited.Spend(c)
		} else {
			standing.Spend(c)
		}
	}
}
