package member

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"requorum/internal/core/fleet"
	"requorum/internal/node/member/proposing"
	"requorum/internal/wire/rpc"
)

// etcd's CORRUPT alarm is how a cluster whose copies differ is shut. It goes through the log and is kept
// in the database, so it reaches every member before any later read does, and outlasts restarts,
// recoveries and the ledger. etcd applies no write under it, and the gate refuses the rest.

func (n *node) alarmed(kind pb.AlarmType) bool {
	return slices.ContainsFunc(n.Alarms(), func(a *pb.AlarmMember) bool { return a.Alarm == kind })
}

// endsAlarmed reports whether the CORRUPT alarm will be up once a database that has applied up to an index has the rest of its log.
func (n *node) endsAlarmed(applied uint64, entries []*raftpb.Entry) bool {
	const alarm = 10 // a field of InternalRaftRequest
	up := n.alarmed(pb.AlarmType_CORRUPT)
	for _, e := range entries {
		if e.GetIndex() <= applied || e.GetType() != raftpb.EntryNormal || !proposing.HasField(e.Data, alarm) {
			continue
		}
		if r := new(pb.InternalRaftRequest); proto.Unmarshal(e.Data, r) == nil && r.Alarm.GetAlarm() == pb.AlarmType_CORRUPT && r.Alarm.GetAction() != pb.AlarmRequest_GET {
			up = r.Alarm.GetAction() == pb.AlarmRequest_ACTIVATE
		}
	}
	return up
}

// Barred reports whether the member must answer no client, because its cluster's copies differ.
func (n *node) Barred() bool { return n.barredByNotes || n.alarmed(pb.AlarmType_CORRUPT) }

// raiseCorrupt shuts the cluster until a person chooses a copy.
func (n *node) raiseCorrupt(ctx context.Context) error {
	_, err := n.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: uint64(n.id()), Alarm: pb.AlarmType_CORRUPT})
	return err
}

func (m *member) raiseAlarm(ctx context.Context, id fleet.Identity) (none rpc.None, _ error) {
	if err := m.expectBooted(id); err != nil {
		return none, err
	}
	defer m.gate.Wake()
	return none, m.node.raiseCorrupt(ctx)
}

func (m *member) clearAlarm(ctx context.Context, id fleet.Identity) (none rpc.None, _ error) {
	if err := m.expectBooted(id); err != nil {
		return none, err
	}
	// Listed first, so that a request that is held up here can't clear an alarm of the open generation.
	alarms := m.node.Alarms()
	if m.notes.lease() != 0 {
		return none, fleet.Refuse(fleet.Mismatch, "generation %d has opened, and its alarm is cleared only by a choice of one copy", id.Generation())
	}
	for _, a := range alarms {
		if a.Alarm != pb.AlarmType_CORRUPT {
			continue
		}
		if _, err := m.node.Alarm(ctx, &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: a.MemberID, Alarm: a.Alarm}); err != nil {
			return none, err
		}
	}
	return none, nil
}
