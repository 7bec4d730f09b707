package member

import (
	"context"
	"log/slog"
	"os"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/membershippb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
	"requorum/internal/node/etcddir"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/pace"
	"requorum/internal/node/volume"
	"requorum/internal/node/walfile"
	"requorum/internal/wire/api"
)

// prepareToRejoin must be called before the server starts.
func (n *node) prepareToRejoin() {
	n.raft = etcdhooks.ReplaceableRaft(n.EtcdServer)
	n.sums.CheckSnapshots() // in front of it, so that every later node is guarded too
	runningRaft = n.raft
	etcdhooks.DropMessages(n.EtcdServer, n.hasLeft)
}

// rejoin carries the member into a later generation as a joiner with a new ID (rule 14). Its volume ends as
// a rewrite and a start would leave it. Its clients stay, and their calls wait until it has caught up.
func (m *member) rejoin(ctx context.Context, req message.RewriteRequest) (none message.MemberState, _ error) {
	from, g := m.node.identity(), req.To.Generation()
	if from.Member != req.From || !volume.RejoinsAs(from, req.To) || m.notes.barred() {
		return none, fleet.Refuse(fleet.Mismatch, "member %s of generation %d can't become %s while it runs", from.Member, from.Generation(), req.To.Member)
	}
	disk, err := m.freeze(ctx, api.FreezeRequest{Identity: from, Through: g - 1})
	if err != nil {
		return none, err
	}
	// The volume may show an earlier commit, since etcd syncs none for its own sake.
	if refusal := req.Admits(disk.Commit); refusal != nil {
		return none, refusal
	}
	if err := m.node.awaitApplied(ctx, disk.Commit.Index); err != nil {
		return none, err
	}
	if _, err := awaitSaved(ctx, uint64(disk.Commit.Index)); err != nil {
		return none, err
	}
	if err := m.becomeJoiner(ctx, from, req); err != nil {
		return none, err
	}
	go m.node.publish(req.To.Member)
	go m.compareAfresh(context.Background())
	if err := etcddir.Discard(m.dataDir()); err != nil {
		slog.Warn("the old log could not be removed", "err", err)
	}
	return m.stateOf(req.To)
}

// becomeJoiner takes a rewrite's steps. After a crash between them, the IDs in the log say which member the volume is.
func (m *member) becomeJoiner(ctx context.Context, from fleet.Identity, req message.RewriteRequest) error {
	m.changing.Lock()
	defer m.changing.Unlock()
	to, g := req.To, req.To.Generation()
	staged, err := etcddir.StageLog(m.dataDir(), etcddir.Target{
		Kind: fleet.AsWarm, IDs: walfile.IDsOf(to), Generation: g, Name: string(to.Volume), Origin: req.Origin, KeepFrom: req.KeepFrom, Shared: req.Shared,
	})
	if err != nil {
		return err
	}
	if _, err := m.updateManifest(func(was volume.Manifest) (volume.Manifest, *fleet.Refusal) { return was.Rejoin(from, to) }); err != nil {
		return err
	}
	err = m.exchangeLog(staged, to)
	if err == nil {
		_, err = m.updateManifest(func(was volume.Manifest) (volume.Manifest, *fleet.Refusal) {
			now := was.Settle(to.Member)
			return now, now.Admits(to)
		})
	}
	if err == nil {
		err = m.node.raft.Renumber(context.WithoutCancel(ctx), types.ID(to.Member), uint64(g.FirstTerm()), m.log.Load().memory.Log)
	}
	if err != nil {
		m.node.Logger().Fatal("the member is neither what it was, nor what it was to become", zap.Error(err))
	}
	m.notes.enter(to)
	m.standAsJoiner(to)
	m.node.port.thaw(g)
	m.seeStanding()
	return nil
}

// exchangeLog goes on with a log that has the same entries, and names the new member.
func (m *member) exchangeLog(staged etcddir.StagedLog, to fleet.Identity) error {
	m.disk.purging.Lock()
	defer m.disk.purging.Unlock()
	log := m.log.Load()
	if err := log.held.releaseDue(logNow(), 0); err != nil {
		return err
	}
	log.memory.Forget(staged.Base.Index)
	mark := &walpb.Snapshot{Term: new(uint64(staged.Base.Term)), Index: new(uint64(staged.Base.Index))}
	if err := etcdhooks.ReopenLog(m.node.EtcdServer, log.Storage, mark, func() error { return m.moveLog(staged.Exchange) }); err != nil {
		return err
	}
	log.self = to.Member
	log.note.Become(to)
	log.set.Enter(to)
	log.mu.Lock()
	defer log.mu.Unlock()
	log.promise = fleet.Promise{}
	return nil
}

// moveLog lets the log's directory be exchanged, which the member would otherwise take for the loss of its volume.
func (m *member) moveLog(exchange func() error) (err error) {
	m.disk.moving.Lock()
	defer m.disk.moving.Unlock()
	if err := exchange(); err != nil {
		return err
	}
	m.logDir, err = os.Stat(m.node.Cfg.WALDir())
	return err
}

// publish logs the member's name and address once it has been added, as etcd does after a boot.
func (n *node) publish(id fleet.MemberID) {
	request := &membershippb.ClusterMemberAttrSetRequest{
		Member_ID: uint64(id), MemberAttributes: &membershippb.Attributes{Name: n.Cfg.Name, ClientUrls: n.Cfg.ClientURLs.StringSlice()},
	}
	entry, _ := proto.Marshal(&pb.InternalRaftRequest{Header: &pb.RequestHeader{}, ClusterMemberAttrSet: request}) // it has no field that can fail
	var proposed time.Time
	for n.id() == id {
		ctx, cancel := context.WithTimeout(context.Background(), peering.TellWait)
		next := fleet.Index(n.AppliedIndex() + 1)
		self := n.Cluster().Member(types.ID(id))
		if self != nil && self.Name != "" {
			cancel()
			return
		} else if self != nil && time.Since(proposed) >= peering.TellWait {
			proposed = time.Now()
			_ = n.port.Propose(ctx, entry) // or it is proposed again
		}
		_ = n.awaitApplied(ctx, next)   // with no entry it only looks again
		pace.Sleep(ctx, pace.FirstPoll) // after a snapshot the applied index lags, and the wait ends at once
		cancel()
	}
}
