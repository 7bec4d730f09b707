package etcddb

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/coreos/go-semver/semver"
	"go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/pkg/v3/wait"
	"go.etcd.io/etcd/server/v3/auth"
	"go.etcd.io/etcd/server/v3/etcdserver/api"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3alarm"
	"go.etcd.io/etcd/server/v3/etcdserver/apply"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/adoption"
	"requorum/internal/core/fleet"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/fatal"
	"requorum/internal/node/keystore"
	"requorum/internal/node/orphans"
	"requorum/internal/node/sums"
	"requorum/internal/node/tickets"
	"requorum/internal/node/walfile"
)

// Settlement changes a private copy of a database outside any log, with etcd's own code.
type Settlement struct {
	Database string
	// Index, if set, is where the index of its keys is left, for the member that will start on it.
	Index string
	// Resum takes its rows as they are, though they fail their checksums.
	Resum bool
	// Tail is applied first, from the log in From: its comparisons depend on the old revisions.
	From walfile.Source
	Tail fleet.Log
	// UID is the cluster whose log that is, if it is a fleet's.
	UID fleet.ClusterUID
	// Until, if set, ends the tail at that revision.
	Until fleet.Revision
	// AndRest still applies the later entries that can make no revision, such as those of users and leases.
	AndRest bool
	// OlderThrough is the last entry that an older etcd, with rules of its own, may have acknowledged.
	OlderThrough fleet.Index
	// Reaches is a revision that the tail is known to lead to, at least.
	Reaches fleet.Revision
	// Committed, if set, is the last entry that is known to be. The writes after it get revisions above MinRevision.
	Committed fleet.Index
	// Kept is noted if it names a generation. Its revisions begin as the database's, and follow the tail.
	Kept fleet.KeptRevisions
	// ForgetKept drops an earlier note of that. A snapshot's may be of another cluster, whose generations have the same numbers.
	ForgetKept bool
	// ListLeases asks for those that are left.
	ListLeases bool
	// NewHistory is set unless the database carries on a history with nothing lost.
	NewHistory bool
	// Revoke, if set, follows the tail, so that its deletions are in the history that is compacted.
	Revoke fleet.Revocation
	// Shrink gives back the space of the history that a long tail has compacted.
	Shrink bool
	// Disarm ends every alarm, once the tail has been applied under them.
	Disarm bool
	// Stock is set for a database that stock etcd will run on, which gets no sums.
	Stock bool
	// For, if set, is the version of that etcd.
	For *semver.Version
	// Following, if set, makes it the copy of a cluster that is being adopted.
	Following *adoption.Copy
	// MinRevision, if set, becomes the revision, and all history before it is compacted.
	MinRevision fleet.Revision
	// Members, if any, become the voters, and the only members that the database has ever known.
	Members []*membership.Member
	// Applied becomes the consistent index, or else the entry before the first that Until leaves out.
	Applied fleet.Position

	findings
}

// findings are what a settlement reports.
type findings struct {
	// Leases answers ListLeases.
	Leases []lease.LeaseID
}

// settlerName is the name that this program is started under to carry out a settlement. On a bad
// page etcd's code panics in goroutines of its own, so it gets a process to itself.
const settlerName = "requorum-settle"

// This is an init, not a command, so that it works in every program that can call Rewrite.
func init() {
	if os.Args[0] != settlerName {
		return
	}
	var s Settlement
	err := json.NewDecoder(os.Stdin).Decode(&s)
	if err == nil {
		err = s.settle()
	}
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(s.findings)
	}
	if err != nil {
		giveUp(err)
	}
	os.Exit(0)
}

// refusalExits are the settler's statuses when the database fails its sums, and when the tail can't be decided.
var refusalExits = map[fleet.Reason]int{fleet.Damaged: 3, fleet.Mismatch: 4}

func giveUp(err error) {
	if refusal, ok := errors.AsType[*fleet.Refusal](err); ok && refusalExits[refusal.Reason] != 0 {
		fmt.Fprintln(os.Stderr, refusal.Detail)
		os.Exit(refusalExits[refusal.Reason])
	}
	fmt.Fprintln(os.Stderr, err)
	os.Exit(1)
}

// Run carries the settlement out in a process of its own.
func (s *Settlement) Run() error {
	job, err := json.Marshal(s)
	if err != nil {
		return err
	}
	// The child dies with the thread that started it, so that it can't outlive a killed agent.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var result bytes.Buffer
	var complaint strings.Builder
	cmd := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{settlerName}, Stdin: bytes.NewReader(job), Stdout: &result, Stderr: &complaint,
		SysProcAttr: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL},
	}
	if err := cmd.Run(); err != nil {
		first, _, _ := strings.Cut(complaint.String(), "\n")
		for reason, code := range refusalExits {
			if cmd.ProcessState.ExitCode() == code {
				return fleet.Refuse(reason, "%s", first)
			}
		}
		return fmt.Errorf("etcd could not open and update a copy of the database: %s: %w", first, err)
	}
	return json.Unmarshal(result.Bytes(), &s.findings)
}

func (s *Settlement) open(lg *zap.Logger, indexDir string) (*sums.Backend, error) {
	if s.Resum {
		if err := sums.Resum(s.Database); err != nil {
			return nil, err
		}
	}
	table, err := sums.ScanIndexed(s.Database, indexDir)
	if err != nil {
		return nil, err
	}
	sums.HideFreePages(s.Database)
	etcdhooks.MapLazily()
	config := backend.DefaultBackendConfig(lg)
	config.Path, config.UnsafeNoFsync, config.BackendFreelistType = s.Database, true, bbolt.FreelistMapType // the caller syncs it once
	return sums.Wrap(backend.New(config), table, giveUp), nil
}

func (s *Settlement) settle() error {
	lg, indexDir := zap.NewNop(), s.Index
	if indexDir == "" { // a large index still needs room for its scratch files
		indexDir = s.Database + ".index"
		defer os.RemoveAll(indexDir)
	}
	be, err := s.open(lg, indexDir)
	if err != nil {
		return err
	}
	tx := be.BatchTx()
	tx.LockOutsideApply()
	for _, bucket := range schema.AllBuckets {
		tx.UnsafeCreateBucket(bucket)
	}
	tx.Unlock()
	if err := s.changeKeys(lg, be); err != nil {
		return err
	}
	if s.For != nil {
		setVersion(be, *s.For)
	}
	if s.Following != nil {
		noteFollowing(be, s.Following)
	}
	if s.NewHistory {
		beginLeaseWait(be, s.Revoke.Bound)
	}
	if s.ListLeases {
		for _, l := range AllLeases(be) {
			s.Leases = append(s.Leases, lease.LeaseID(l.ID))
		}
	}
	if s.Shrink {
		shrink(be)
	}
	tx.LockOutsideApply()
	schema.UnsafeUpdateConsistentIndexForce(tx, uint64(s.Applied.Index), uint64(s.Applied.Term))
	tx.Unlock()
	if s.ForgetKept {
		forgetKept(be)
	}
	if s.Kept.Of != 0 {
		if err := noteKept(be, s.Database, s.Kept); err != nil {
			return err
		}
	}
	if k := s.Kept; k.Doubtful > k.Certain {
		if err := renumber(be, k.Certain, max(s.MinRevision, k.Doubtful)); err != nil {
			return err
		}
	}
	if s.Disarm {
		if err := disarm(schema.NewAlarmBackend(lg, be)); err != nil {
			return err
		}
	}
	be.ForceCommit()
	db, err := Read(s.Database)
	if err != nil {
		return err
	}
	if db.Revision < s.Reaches {
		return fleet.Damage("the log leads to revision %d, and the cluster had reached %d", db.Revision, s.Reaches)
	}
	var voters []uint64
	if len(s.Members) > 0 {
		// Removed IDs go too: a snapshot may come from a cluster that used the IDs that this one will.
		members := schema.NewMembershipBackend(lg, be)
		if err := members.TrimMembershipFromBackend(); err != nil {
			return err
		}
		for _, m := range s.Members {
			members.MustSaveMemberToBackend(m)
			voters = append(voters, uint64(m.ID))
		}
	}
	tx.LockOutsideApply()
	if len(voters) > 0 {
		schema.MustUnsafeSaveConfStateToBackend(lg, tx, &raftpb.ConfState{Voters: voters})
	}
	if s.MinRevision != 0 {
		// etcd boots at no less than its last compaction. A member sweeps the old revisions while it serves.
		revision := int64(max(s.MinRevision, db.Revision+1))
		mvcc.UnsafeSetScheduledCompact(tx, revision)
		if !s.Stock {
			unsafeSetHistory(tx, uint64(revision))
		}
	}
	// Stock etcd's sweep may drop a current value. It is told that the last has ended, and keeps the old revisions until the next.
	if begun, found := mvcc.UnsafeReadScheduledCompact(tx); found && s.Stock {
		mvcc.UnsafeSetFinishedCompact(tx, begun)
	}
	tx.Unlock()
	if s.Stock {
		be.DropDigest()
	}
	return be.Close()
}

func disarm(stored schema.AlarmBackend) error {
	stored.ForceCommit()
	alarms, err := stored.GetAllAlarms()
	for _, alarm := range alarms {
		stored.MustDeleteAlarm(alarm)
	}
	return err
}

// shrink defragments if a tenth of the file is free. A replay outruns the sweeps, so its file has held far more history
// than the cluster ever did, and the quota counts that.
func shrink(be *sums.Backend) {
	for range 3 { // bbolt counts pages as free only some commits later
		be.ForceCommit()
	}
	if be.Size()-be.SizeInUse() > be.Size()/10 {
		_ = be.Defrag() // with no room for a second file it changes nothing, and the members try later
	}
}

// changeKeys applies the tail and the revocation.
func (s *Settlement) changeKeys(lg *zap.Logger, be *sums.Backend) error {
	cluster := membership.NewCluster(lg)
	cluster.SetBackend(schema.NewMembershipBackend(lg, be))
	cluster.Recover(api.UpdateCapability)
	lessor := lease.NewLessor(lg, be, cluster, lease.LessorConfig{})
	defer lessor.Stop()
	missing, pace := new(orphans.Leases), keystore.Pace{Rows: 64 << 10, Bytes: math.MaxInt64, SaveAbove: sums.QuickStartAbove}
	if s.Index == "" {
		pace.SaveAbove = math.MaxInt64
	}
	kv, err := keystore.New(keystore.Config{Leases: lessor, Orphaned: missing.Note, Fail: giveUp, Pace: pace}, be)
	if err != nil {
		return err
	}
	if s.Tail.Last != s.Tail.Base {
		if err := s.applyTail(lg, be, cluster, lessor, kv, missing); err != nil {
			return err
		}
	}
	if err := revoke(be, lessor, s.Revoke); err != nil {
		return err
	}
	if s.Shrink {
		<-kv.Swept()
	}
	_ = kv.Checkpoint(context.Background()) // without it, the member's start reads every row
	return kv.Close()
}

// applyTail runs entries through the same chain of appliers as a server, so that permissions,
// alarms and leases decide each one as they did, or would have, on the lost leader.
func (s *Settlement) applyTail(lg *zap.Logger, be *sums.Backend, cluster *membership.RaftCluster, lessor lease.Lessor, kv *keystore.Store, missing *orphans.Leases) error {
	tokens, err := auth.NewTokenProvider(lg, "", nil, 0)
	if err != nil {
		return err
	}
	alarms, err := v3alarm.NewAlarmStore(lg, schema.NewAlarmBackend(lg, be))
	if err != nil {
		return err
	}
	const bcryptCost = 10 // etcd's default. Entries carry passwords hashed already.
	users := auth.NewAuthStore(lg, schema.NewAuthBackend(lg, be), tokens, bcryptCost)
	keys := &heldKeys{KV: kv}
	applier := apply.NewUberApplier(apply.ApplierOptions{
		Logger: lg, KV: keys, AlarmStore: alarms, Lessor: lessor, Cluster: cluster, Backend: be,
		AuthStore: users, RaftStatus: noRaft{}, ConsistentIndex: cindex.NewFakeConsistentIndex(0), WarningApplyDuration: time.Hour,
		// A write over the quota is applied all the same. Only the alarm's own entry stops later ones.
		QuotaBackendBytesCfg: -1,
	})
	applier = (&tickets.Table{Database: func() *sums.Backend { return be }, History: History}).Before(applier)
	nobody := wait.New()
	// The doubtful rows will get other revisions, so the saved index must end before them.
	endIndex := sync.OnceFunc(func() { _ = kv.LastCheckpoint(context.Background()) }) // without it, the member's start reads every row
	s.Kept.AllRequests = s.doubts(s.Tail.Last.Index)
	return s.From.Entries(s.Tail, func(e walfile.Entry, _ []byte) error {
		reached := s.Until != 0 && kv.Rev() >= int64(s.Until)
		r := Request(e)
		if r == nil {
			return nil
		}
		if s.doubts(e.Index) {
			endIndex()
		}
		leaveOut := func() { s.Applied, _ = s.Tail.At(min(s.Applied.Index, e.Index-1)) }
		switch keys.held = reached; {
		case reached && !s.AndRest:
			leaveOut()
			return walfile.ErrEnough
		case OwnUpkeep(r) && Follows(be, s.UID):
			return nil
		case errors.Is(TakeFed(be, r, e.Index), ErrOutOfOrder): // one that is left out below is still a link to the next
			return nil
		case reached && r.Compaction != nil:
			return nil
		case reached && revokesKeys(r, lessor):
			leaveOut()
			return nil
		}
		if e.Index <= s.OlderThrough {
			if err := checkOlderRules(e.Index, r, users, lessor); err != nil {
				return err
			}
		}
		NoteAuthSince(be, users, r)
		ReadyReplacement(be, r)
		if fatal.Entry(r, kv, lessor) == nil {
			result, _ := apply.Apply(lg, &raftpb.Entry{Data: e.Payload}, applier, nobody, membership.ApplyBoth)
			NoteLongestGrant(be, lessor, r)
			if s.doubts(e.Index) {
				listKept(&s.Kept, r, result)
			}
			if keys.dropped {
				leaveOut()
			}
		}
		if e.Term.Generation() != 0 { // stock etcd gave that lease no keys, and its revisions must stand
			if err := missing.Adopt(r, kv, lessor); err != nil {
				return err
			}
		}
		s.Kept.Doubtful = fleet.Revision(kv.Rev())
		if !s.doubts(e.Index) {
			s.Kept.Certain = s.Kept.Doubtful
		}
		return nil
	})
}

// doubts reports whether an entry may never have committed.
func (s *Settlement) doubts(i fleet.Index) bool { return s.Committed != 0 && i > s.Committed }

// Request returns what a client asked for in an entry, or nil if it concerns only the members.
func Request(e walfile.Entry) *pb.InternalRaftRequest {
	r := &pb.InternalRaftRequest{}
	if e.Kind != raftpb.EntryNormal || len(e.Payload) == 0 || proto.Unmarshal(e.Payload, r) != nil ||
		r.ClusterMemberAttrSet != nil || r.ClusterVersionSet != nil || r.DowngradeInfoSet != nil {
		return nil
	}
	if proto.Size(r) == proto.Size(&pb.InternalRaftRequest{ID: r.ID})+len(r.ProtoReflect().GetUnknown()) {
		return nil // a request of the v2 API, which shares only the ID field
	}
	return r
}

// noRaft fills the headers of replies that nobody reads.
type noRaft struct{}

func (noRaft) MemberID() types.ID     { return 0 }
func (noRaft) Leader() types.ID       { return 0 }
func (noRaft) CommittedIndex() uint64 { return 0 }
func (noRaft) AppliedIndex() uint64   { return 0 }
func (noRaft) Term() uint64           { return 0 }
