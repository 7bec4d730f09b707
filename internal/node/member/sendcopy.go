package member

import (
	"context"
	"io"
	"log/slog"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/core/fleet"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/sums"
	"requorum/internal/node/turns"
	"requorum/internal/wire/pki"
	"requorum/internal/wire/rpc"
)

// slowestCopy is in bytes a second. A copy that is slower goes on, but no longer keeps others from their turns.
const slowestCopy = 20 << 20

// copySilence is how long a source waits for a part of a copy to be taken.
const copySilence = 30 * time.Second

// endTurnIfSlow returns what calls that off.
func endTurnIfSlow(turn turns.Turn, bytes int64) (stop func() bool) {
	return time.AfterFunc(copySilence+time.Duration(bytes/slowestCopy)*time.Second, turn.End).Stop
}

var (
	// sendCopy asks a voter to copy its database to a joiner, by takeCopy. It returns when that has begun.
	sendCopy = rpc.New[copyRequest, rpc.None]("peer/send-copy", pki.Member)
	takeCopy = rpc.New[rpc.None, rpc.None]("peer/take-copy", pki.Member)
)

type copyRequest struct {
	peerRef
	To      fleet.MemberID `json:"to"`
	Address string         `json:"address"`
	Urgent  bool           `json:"urgent,omitempty"`
}

// outgoing is a snapshot that etcd has made, and the keys that it has.
type outgoing struct {
	*snap.Message
	keys sums.KeyRows
}

func (o outgoing) end(err error) {
	o.keys.Close()
	o.CloseWithError(err)
}

func (m *member) sendCopy(ctx context.Context, req copyRequest) (none rpc.None, err error) {
	if err := m.expectPeer(req.peerRef); err != nil {
		return none, err
	}
	if !m.node.Voter() || !m.node.compared.Load() || m.node.Barred() {
		return none, fleet.Refuse(fleet.Mismatch, "member %s is no voter whose copy is known to be like the others", m.node.id())
	}
	turn, taken := m.tryTurn(turns.Out, req.Urgent)
	if !taken {
		return none, fleet.Refuse(fleet.Busy, "the machine of each source is sending another copy")
	}
	made, err := m.node.committedSnapshot(ctx, req.To)
	if err != nil {
		turn.End()
		return none, err
	}
	go m.upload(context.WithoutCancel(ctx), req, made, turn) // the peer port would close a call that waited in silence
	return none, nil
}

func (m *member) upload(ctx context.Context, req copyRequest, made outgoing, turn turns.Turn) {
	defer turn.End()
	defer endTurnIfSlow(turn, made.TotalSize)()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, pipe := io.Pipe()
	defer stream.Close()
	go func() {
		err := writeCopy(watchedWriter{pipe, cancel}, peerOf(m.node.identity(), req.To), made, turn)
		made.end(err)
		pipe.CloseWithError(err)
	}()
	client := rpc.NewLinkClient(m.creds, pki.Member) // a connection of its own, so that no call waits behind it
	defer client.CloseIdleConnections()
	if _, err := takeCopy.Upload(ctx, client, req.Address, stream); err != nil {
		slog.Warn("a copy was not sent", "to", req.To, "err", err)
	}
}

// watchedWriter gives up if a write hangs.
type watchedWriter struct {
	io.Writer
	giveUp func()
}

func (w watchedWriter) Write(p []byte) (int, error) {
	defer time.AfterFunc(copySilence, w.giveUp).Stop()
	return w.Writer.Write(p)
}

// committedSnapshot has etcd make the snapshot that it would send a follower. The barrier after it shows that
// the member is in touch with a majority, and has mistaken no entry for committed (rule 8).
func (n *node) committedSnapshot(ctx context.Context, to fleet.MemberID) (outgoing, error) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	order, made := &raftpb.Message{Type: raftpb.MsgSnap.Enum(), To: new(uint64(to))}, make(chan outgoing)
	n.port.ordered.Store(order, func(m *snap.Message) {
		o := outgoing{m, n.sums.Backend().KeyRows()}
		go func() {
			select {
			case made <- o:
			case <-ctx.Done():
				o.end(ctx.Err())
			}
		}()
	})
	if !etcdhooks.OrderSnapshot(n.EtcdServer, order) {
		n.port.ordered.Delete(order)
		return outgoing{}, fleet.Refuse(fleet.Slow, "member %s has yet to make the snapshots that it was asked for", n.id())
	}
	if err := n.CommitNothing(ctx); err != nil { // etcd looks for the order after it applies an entry
		return outgoing{}, err
	}
	select {
	case o := <-made:
		err := n.Barrier(ctx)
		if err != nil {
			o.end(err)
		}
		return o, err
	case <-ctx.Done():
		return outgoing{}, ctx.Err()
	}
}

// SendSnapshot is called by the applier, so the database is still as the snapshot has it.
func (s portSender) SendSnapshot(m *snap.Message) {
	if deliver, ordered := s.port.ordered.LoadAndDelete(m.Message); ordered {
		deliver.(func(*snap.Message))(m)
		return
	}
	s.Transporter.SendSnapshot(m)
}
