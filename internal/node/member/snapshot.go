package member

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"net/http"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"requorum/internal/core/diskshare"
	"requorum/internal/core/fleet"
	"requorum/internal/core/room"
	"requorum/internal/core/standby"
	"requorum/internal/durable/budget"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/pace"
	"requorum/internal/node/turns"
)

// snapshot sends the agent a snapshot file, for a backup.
func (m *member) snapshot(ctx context.Context, id fleet.Identity, w http.ResponseWriter) error {
	snapshot, err := m.currentExport(ctx, id)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	return sendSnapshot(awaitedWriter(w), snapshot)
}

// currentExport passes the gate, as a read does.
func (m *member) currentExport(ctx context.Context, id fleet.Identity) (backend.Snapshot, error) {
	if err := m.expectBooted(id); err != nil {
		return nil, err
	}
	enter, leave := m.gate.Enter, m.gate.Leave
	if errors.Is(m.gate.Shut(), standby.ErrReplaced) { // it is shut for good, and its last writes are still wanted
		enter, leave = m.node.Barrier, m.node.Barrier
	}
	if err := enter(ctx); err != nil {
		return nil, fleet.Refuse(fleet.Busy, "%v", err)
	}
	snapshot := m.export()
	if err := leave(ctx); err != nil {
		_ = snapshot.Close() // it only read
		return nil, fleet.Refuse(fleet.Busy, "%v", err)
	}
	return snapshot, nil
}

// exportUnopened passes no gate, since the copy is not said to be current. Only this machine's agent can ask, and it has the disk.
func (m *member) exportUnopened(_ context.Context, id fleet.Identity, w http.ResponseWriter) error {
	if err := m.expectBooted(id); err != nil {
		return err
	}
	snapshot := m.export()
	defer snapshot.Close()
	if m.gate.Opened() { // the copy would be dated at the opening, and may have later writes
		return fleet.Refuse(fleet.Mismatch, "generation %d has opened", id.Generation())
	}
	return sendSnapshot(awaitedWriter(w), snapshot)
}

func sendSnapshot(out io.Writer, snapshot backend.Snapshot) error {
	sum := sha256.New()
	_, err := snapshot.WriteTo(io.MultiWriter(out, sum))
	if err == nil {
		_, err = out.Write(sum.Sum(nil))
	}
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}

func (m *member) export() backend.Snapshot { return m.node.sums.Backend().Export() }

// A download keeps its pages from being used again, or a whole file that a defragmentation has replaced.

// impatientWriter ends the agent's download if it stalls.
type impatientWriter struct{ http.ResponseWriter }

func (w impatientWriter) Write(p []byte) (int, error) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(bodyTimeout)) // both protocols support it
	return w.ResponseWriter.Write(p)
}

// pacedWriter holds the reading of what is written to its share of the disk.
type pacedWriter struct {
	io.Writer
	reading *budget.Reading
}

func awaitedWriter(w http.ResponseWriter) io.Writer {
	return pacedWriter{impatientWriter{w}, budget.Read(diskshare.Awaited)}
}

func (w pacedWriter) Write(p []byte) (int, error) {
	w.reading.Pass(len(p))
	return w.Writer.Write(p)
}

var errStalledDownload = status.Error(codes.DeadlineExceeded, "requorum: the client has stopped reading its snapshot")

// download runs a tenant's, and ends it if it stalls.
func (m *member) download(handler grpc.StreamHandler) grpc.StreamHandler {
	return func(_ any, s grpc.ServerStream) error {
		return handler(etcdhooks.SnapshotServer(m.node.EtcdServer, m.export), impatientStream{s, budget.Read(diskshare.Awaited)})
	}
}

type impatientStream struct {
	grpc.ServerStream
	reading *budget.Reading
}

// SendMsg leaves a send that is stuck behind. Only the handler's return ends that.
func (s impatientStream) SendMsg(m any) error {
	if part, ok := m.(*pb.SnapshotResponse); ok {
		s.reading.Pass(len(part.GetBlob()))
	}
	sent := make(chan error, 1)
	go func() { sent <- s.ServerStream.SendMsg(m) }()
	select {
	case err := <-sent:
		return err
	case <-time.After(bodyTimeout):
		return errStalledDownload
	}
}

// downloadWait is how long a tenant's defragmentation waits for room. A download that is read slowly may never end.
const downloadWait = 3 * time.Second

var errNoRoomToDefragment = status.Error(codes.ResourceExhausted, "requorum: the disk has too little room for the copy that a defragmentation makes")

var errOldFile = status.Error(codes.ResourceExhausted,
	"requorum: a snapshot that is being downloaded keeps the file of the last defragmentation, and the volume has too little room for another: end that download, or try again after it")

// withRoom waits only if a download keeps the file of an earlier defragmentation, and the volume could not
// spare another such copy. It holds up no call meanwhile, nor another defragmentation.
func (m *member) withRoom(ctx context.Context, limit time.Duration, defragment func() error) error {
	began := time.Now()
	err := pace.Poll(ctx, func() (bool, error) {
		if !m.upkeep.rewriting.TryLock() {
			return false, nil
		}
		if db := m.node.sums.Backend(); !db.KeepsOldFile() || m.spareBytes() >= db.Size() {
			return true, nil
		}
		m.upkeep.rewriting.Unlock()
		if time.Since(began) > limit {
			return false, errOldFile
		}
		return false, nil
	})
	if err != nil {
		return err
	}
	defer m.upkeep.rewriting.Unlock()
	if !m.copyFits() {
		return errNoRoomToDefragment
	}
	return defragment()
}

func (m *member) copyFits() bool { return diskOf(m.dataDir()).Takes(m.room().Used, room.Recovery) }

// mostNeighbours is more members than one machine defragments at once.
const mostNeighbours = 128

// tryDefragmentTurn must come before the look at the disk's room, or all of a machine's members could count on the same bytes.
// One so small that all could do that waits for nobody.
func (m *member) tryDefragmentTurn() (turns.Turn, bool) {
	if diskOf(m.dataDir()).Takes(mostNeighbours*m.room().Used, room.Choice) {
		return turns.Turn{}, true
	}
	return m.tryTurn(turns.Within, false)
}

// withTurnAndRoom is for a defragmentation that the tenant has asked for.
func (m *member) withTurnAndRoom(ctx context.Context, defragment func() error) error {
	return pace.Poll(ctx, func() (bool, error) {
		turn, taken := m.tryDefragmentTurn()
		if !taken {
			return false, nil
		}
		defer turn.End()
		return true, m.withRoom(ctx, downloadWait, defragment)
	})
}

func (m *member) defragmentFor(service any, handler grpc.UnaryHandler) grpc.UnaryHandler {
	return func(ctx context.Context, req any) (reply any, err error) {
		err = m.withTurnAndRoom(ctx, func() (err error) {
			etcdhooks.DefragmentBy(service, m.node.defragment)
			reply, err = handler(ctx, req)
			return err
		})
		return reply, err
	}
}
