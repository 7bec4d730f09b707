package etcddir

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"requorum/internal/core/fleet"
	"requorum/internal/node/walfile"
)

// newLog is everything that a rewritten log will hold.
type newLog struct {
	walfile.Metadata
	// kept are the entries to copy, and its base is the new log's snapshot.
	kept fleet.Log
	from walfile.Source
	// members go into the snapshot record.
	members  fleet.Membership
	appended []*raftpb.Entry
	term     fleet.Term
	commit   fleet.Index
}

// logWriter writes records with one sync at the end, where etcd's own writer would make five and
// decode every entry. Its first error stays in the buffer until the flush.
type logWriter struct {
	out  *bufio.Writer
	crc  uint32
	head [walfile.WordBytes + walfile.MaxHeadBytes]byte
}

func newLogWriter(w io.Writer) *logWriter {
	return &logWriter{out: bufio.NewWriterSize(w, walfile.ScanBuffer)}
}

func (w *logWriter) write(kind int64, data []byte) {
	w.crc = crc32.Update(w.crc, walfile.Castagnoli, data)
	h := w.head[:walfile.WordBytes]
	h = protowire.AppendVarint(append(h, walfile.TypeTag), uint64(kind))
	h = protowire.AppendVarint(append(h, walfile.CrcTag), uint64(w.crc))
	if kind != wal.CrcType {
		h = protowire.AppendVarint(append(h, walfile.DataTag), uint64(len(data)))
	}
	word, padding := walfile.LengthWord(int64(len(h) - walfile.WordBytes + len(data)))
	binary.LittleEndian.PutUint64(h, word)
	for _, b := range [][]byte{h, data, walfile.Zeros[:padding]} {
		_, _ = w.out.Write(b)
	}
}

// writeLog writes the log as one durable segment, copying the kept entries from another directory.
func writeLog(m walfile.Dir, l newLog) (err error) {
	f, err := os.OpenFile(filepath.Join(m.WAL(), walfile.SegmentName{}.String()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileutil.PrivateFileMode)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	if err := fileutil.Preallocate(f, wal.SegmentSizeBytes, true); err != nil {
		return err
	}
	w := newLogWriter(f)
	w.write(wal.CrcType, nil)
	w.write(wal.MetadataType, l.Marshal())
	w.write(wal.SnapshotType, pbutil.MustMarshalMessage(&walpb.Snapshot{Index: new(uint64), Term: new(uint64)}))
	if base := l.kept.Base; base.Index != 0 {
		w.write(wal.SnapshotType, pbutil.MustMarshalMessage(&walpb.Snapshot{
			Index: new(uint64(base.Index)), Term: new(uint64(base.Term)), ConfState: confState(l.members),
		}))
	}
	if err := l.from.Entries(l.kept, func(_ walfile.Entry, raw []byte) error { w.write(wal.EntryType, raw); return nil }); err != nil {
		return err
	}
	for _, e := range l.appended {
		w.write(wal.EntryType, pbutil.MustMarshalMessage(e))
	}
	w.write(wal.StateType, pbutil.MustMarshalMessage(&raftpb.HardState{Term: new(uint64(l.term)), Vote: new(uint64), Commit: new(uint64(l.commit))}))
	if err := w.out.Flush(); err != nil {
		return err
	}
	return f.Sync()
}

func confState(members fleet.Membership) *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, p := range members {
		if p.Learner {
			state.Learners = append(state.Learners, uint64(p.ID))
		} else {
			state.Voters = append(state.Voters, uint64(p.ID))
		}
	}
	return state
}

func newMember(id fleet.MemberID, name, peerURL string) *membership.Member {
	return &membership.Member{
		ID: types.ID(id), RaftAttributes: membership.RaftAttributes{PeerURLs: []string{peerURL}},
		Attributes: membership.Attributes{Name: name},
	}
}

// change appends a committed membership entry. A removal has no member to describe.
func (l *newLog) change(kind raftpb.ConfChangeType, id fleet.MemberID, member *membership.Member) {
	cc := &raftpb.ConfChange{Type: kind.Enum(), NodeId: new(uint64(id))}
	if member != nil {
		cc.Context, _ = json.Marshal(member) // it has only strings and numbers
	}
	l.add(raftpb.EntryConfChange, pbutil.MustMarshalMessage(cc))
}

// dropCheckpoints appends the entries that do to another copy what the function of that name did to this one.
func (l *newLog) dropCheckpoints(leases []lease.LeaseID) {
	const batch = 1000 // as etcd's own
	for ids := range slices.Chunk(leases, batch) {
		r := &pb.LeaseCheckpointRequest{}
		for _, id := range ids {
			r.Checkpoints = append(r.Checkpoints, &pb.LeaseCheckpoint{ID: int64(id)})
		}
		l.ask(&pb.InternalRaftRequest{Header: &pb.RequestHeader{}, LeaseCheckpoint: r})
	}
}

func (l *newLog) ask(r *pb.InternalRaftRequest) {
	l.add(raftpb.EntryNormal, pbutil.MustMarshalMessage(r))
}

func (l *newLog) add(kind raftpb.EntryType, data []byte) {
	l.commit = l.kept.Last.Index + fleet.Index(len(l.appended)) + 1
	l.appended = append(l.appended, &raftpb.Entry{Type: kind.Enum(), Term: new(uint64(l.term)), Index: new(uint64(l.commit)), Data: data})
}
