package member

import (
	"context"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"requorum/internal/node/etcddir"
)

// stamping writes the time into each request as it enters Raft, so that any copy of the log can be
// restored to a time. One that is forwarded gets the leader's time in the end.
type stamping struct{ raft.Node }

func (n stamping) Step(ctx context.Context, m *raftpb.Message) error {
	return n.Node.Step(ctx, stamped(m))
}

func stamped(m *raftpb.Message) *raftpb.Message {
	if m.GetType() == raftpb.MsgProp {
		for _, e := range m.Entries {
			if e.GetType() == raftpb.EntryNormal && len(e.Data) > 0 {
				e.Data = etcddir.Stamp(e.Data, time.Now())
			}
		}
	}
	return m
}
