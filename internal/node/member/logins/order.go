package logins

import (
	"cmp"
	"context"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/auth"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/node/member/proposing"
	"requorum/internal/node/pace"
)

// Order keeps a change out of the log if an earlier entry ends its token. etcd sees to that only for keys, and
// its way of applying an entry can't change. So the token goes to the leader beside the entry, and is never logged.
type Order struct {
	Log
	ended func(token string) bool

	// turn is held from an entry's judgement until Raft has it.
	turn chan struct{}
	// unsettled is set if an entry since the last barrier may begin or end a login.
	unsettled bool
}

// Log is what an Order needs of its member's Raft log.
type Log struct {
	// Barrier returns when all that went to Raft before the call has been applied, or never will be.
	Barrier func(context.Context) error
	// LeadsIn is this member's term as leader, once it has applied every earlier one. Otherwise it is zero.
	LeadsIn func() fleet.Term
	// Elected reports whether this member leads in that term, whatever it has applied.
	Elected func(fleet.Term) bool
	// Forward sends a message to the leader, if that is another.
	Forward func(*raftpb.Message) (sent bool)
}

// Order returns the order of this member's proposals.
func (l *Logins) Order(log Log) Order {
	ended := func(text string) bool { return errors.Is(l.stillSigned(parseToken(text)), auth.ErrInvalidAuthToken) }
	return Order{Log: log, ended: ended, turn: make(chan struct{}, 1)}
}

type leaderJudges struct{}

// JudgedByLeader names the token that a change must still be good for at its place in the log. The empty one asks for no check.
func JudgedByLeader(ctx context.Context, token string) context.Context {
	return context.WithValue(ctx, leaderJudges{}, token)
}

// TokenForLeader returns the token that JudgedByLeader named, if any.
func TokenForLeader(ctx context.Context) string {
	token, _ := ctx.Value(leaderJudges{}).(string)
	return token
}

// AttachToken puts the token beside a proposal's entry, in a field that Raft does not read there.
func AttachToken(m *raftpb.Message, token string) {
	if token != "" {
		m.Snapshot = &raftpb.Snapshot{Data: []byte(token)}
	}
}

// InTurn calls step, which gives Raft a proposal. Raft does not forward one with a token, since this member might lead by then.
// A follower of release 0.1 that has yet to hear a heartbeat names no term, and puts the token in the context.
func (o *Order) InTurn(ctx context.Context, m *raftpb.Message, step func(context.Context, *raftpb.Message) error) error {
	token, named := cmp.Or(string(m.Context), string(m.GetSnapshot().GetData())), fleet.Term(m.GetTerm())
	if token == "" && !slices.ContainsFunc(m.Entries, func(e *raftpb.Entry) bool { return changesLogins(e.Data) }) {
		return step(ctx, m)
	}
	return pace.Poll(ctx, func() (done bool, _ error) {
		term := o.LeadsIn()
		if token != "" && named != 0 && term != named {
			return !o.Elected(named), nil
		} else if token != "" && term == 0 {
			return o.Forward(m), nil
		}
		select {
		case o.turn <- struct{}{}:
			defer func() { <-o.turn }()
		case <-ctx.Done():
			return false, ctx.Err()
		}
		if token != "" {
			if o.unsettled {
				if err := proposing.AwaitBarrier(ctx, o.Barrier); err != nil {
					return false, err
				}
			}
			if o.LeadsIn() != term {
				return false, nil
			}
			o.unsettled = false
			m.Term, m.Context, m.Snapshot = new(uint64(term)), nil, nil // so that no other leader takes it
			if o.ended(token) && len(m.Entries) > 0 {
				m.Entries = []*raftpb.Entry{refusalOf(m.Entries[len(m.Entries)-1])}
			}
		}
		o.unsettled = o.unsettled || slices.ContainsFunc(m.Entries, func(e *raftpb.Entry) bool { return changesLogins(e.Data) })
		return true, step(ctx, m)
	})
}

func changesLogins(entry []byte) bool {
	const enable, disable, add, remove, changePassword = 1000, 1011, 1100, 1101, 1103 // fields of InternalRaftRequest
	return proposing.HasField(entry, enable, disable, add, remove, changePassword)
}

// refusalOf returns an entry that changes nothing in any etcd, and fails the other's proposer with "user name is empty".
func refusalOf(entry *raftpb.Entry) *raftpb.Entry {
	var r pb.InternalRaftRequest
	_ = proto.Unmarshal(entry.Data, &r) // or else nobody hears of it
	// It has no field that can fail.
	data, _ := proto.Marshal(&pb.InternalRaftRequest{Header: &pb.RequestHeader{ID: r.GetHeader().GetID()}, AuthUserDelete: &pb.AuthUserDeleteRequest{}})
	return &raftpb.Entry{Data: data}
}
