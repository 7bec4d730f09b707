package member

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/diskshare"
	"requorum/internal/core/fleet"
	"requorum/internal/node/etcdhooks"
	"requorum/internal/node/member/peering"
	"requorum/internal/node/sums"
	"requorum/internal/node/threads"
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
	// sendCopy asks a voter to copy its database to a joiner, by takeCopy, or a joiner to pass its own copy on.
	// It returns when that has begun, or names the joiner that the member is busy with.
	sendCopy = rpc.New[copyRequest, *fleet.Peer]("peer/send-copy", pki.Member).Version(2)
	takeCopy = rpc.New[rpc.None, rpc.None]("peer/take-copy", pki.Member).Version(2)
)

type copyRequest struct {
	peering.Ref
	To      fleet.MemberID `json:"to"`
	Address string         `json:"address"`
	Urgent  bool           `json:"urgent,omitempty"`
	// Small and AnyOrder are as in message.FillRequest.
	Small    bool `json:"small,omitzero"`
	AnyOrder bool `json:"anyOrder,omitzero"`
}

// outgoing is a copy that is ready to be sent. end must be called.
type outgoing struct {
	heading copyHeading
	send    func(io.Writer, diskshare.Class) error
	end     func(error)
}

// orderOfCopy is replaced by tests, which can't evict the pages that a member has mapped.
var orderOfCopy = sums.Copy.BestOrder

var errSourcesBusy = fleet.Refuse(fleet.Busy, "the machine of each source is sending another copy")

func (m *member) sendCopy(ctx context.Context, req copyRequest) (busyWith *fleet.Peer, err error) {
	if err := m.others.Expect(req.Ref); err != nil {
		return nil, err
	}
	begin := func() (outgoing, error) { return m.node.committedSnapshot(ctx, req.To, req.AnyOrder) }
	if arriving := m.filling.arriving.Load(); arriving != nil {
		begin = arriving.passOn
	} else if !m.node.Voter() || !m.node.compared.Load() || m.node.Barred() {
		return nil, fleet.Refuse(fleet.Mismatch, "member %s is no voter whose copy is known to be like the others", m.node.id())
	}
	turn, taken := m.tryTurn(turns.Out.For(req.Small), req.Urgent)
	if to := m.filling.sendsTo.Load(); !taken && to != nil && to.ID != req.To {
		return to, nil
	} else if !taken {
		return nil, errSourcesBusy
	}
	made, err := begin()
	if err != nil {
		turn.End()
		return nil, err
	}
	go m.upload(context.WithoutCancel(ctx), req, made, turn) // the peer port would close a call that waited in silence
	return busyWith, nil
}

func (m *member) upload(ctx context.Context, req copyRequest, made outgoing, turn turns.Turn) {
	defer turn.End()
	defer endTurnIfSlow(turn, made.heading.State.Bytes())()
	to := &fleet.Peer{ID: req.To, URLs: []string{fleet.Address{Peer: req.Address}.PeerURL()}}
	m.filling.sendsTo.Store(to)
	defer m.filling.sendsTo.CompareAndSwap(to, nil)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer threads.Toil(2)()
	stuck := time.AfterFunc(copySilence, cancel)
	defer stuck.Stop()
	stream := convey(ctx, func() {
		rest(turn.GivesWay)
		stuck.Reset(copySilence)
	}, func(w io.Writer) error {
		err := writeCopy(w, peering.RefOf(m.node.identity(), req.To), made, classOfCopy(req.Urgent))
		made.end(err)
		stuck.Reset(copySilence + 2*conveyorParts*longestRest) // for what is still on its way
		return err
	})
	client := rpc.NewLinkClient(m.creds, pki.Member) // a connection of its own, so that no call waits behind it
	defer client.CloseIdleConnections()
	if _, err := takeCopy.Upload(ctx, client, req.Address, stream); err != nil {
		slog.Warn("a copy was not sent", "to", req.To, "err", err)
	}
}

// committedSnapshot has etcd make the snapshot that it would send a follower. The barrier after it shows that
// the member is in touch with a majority, and has mistaken no entry for committed (rule 8).
func (n *node) committedSnapshot(ctx context.Context, to fleet.MemberID, anyOrder bool) (outgoing, error) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	order, made := &raftpb.Message{Type: raftpb.MsgSnap.Enum(), To: new(uint64(to))}, make(chan outgoing)
	n.port.ordered.Store(order, func(m *snap.Message) {
		_ = m.ReadCloser.Close() // etcd's own stream is not sent, which is all that this error says
		m.ReadCloser = http.NoBody
		text, _ := proto.Marshal(m.Message) // it has no field that can fail
		database := n.sums.Backend().Copy()
		go func() {
			heading := copyHeading{Message: text, State: database.State()}
			if anyOrder {
				heading.Order = orderOfCopy(database)
			}
			o := outgoing{heading, func(w io.Writer, class diskshare.Class) error { return database.Send(w, heading.Order, class) }, func(err error) {
				database.Close()
				m.CloseWithError(err)
			}}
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
	s.port.matcher.member.sendOnceMatched(m, s.Transporter.SendSnapshot)
}
